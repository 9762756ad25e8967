package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * How a {@link Collector} assigns records to the steps of its view.
 *
 * <p>The collectors of one view divide the event time among them. A record belongs to the one whose
 * span has the greater of its event time and the watermark, so exactly one counts or rejects it.
 *
 * @param window the view's, with its event time
 * @param startMillis the start of the span. It can lie inside a step, which then begins there
 * @param endMillis the exclusive end of the span: a step boundary, or the highest long
 */
public record StepAssignment(Window window, long startMillis, long endMillis) {
  /** Returns the record expression of the event time. */
  public Expression getTime() {
    return window.eventTime().orElseThrow();
  }

  public boolean contains(long timeMillis) {
    return startMillis <= timeMillis && timeMillis < endMillis;
  }

  /** Returns the start of the step of {@code timeMillis}, which must be in the span. */
  public long getStepStart(long timeMillis) {
    return Math.max(startMillis, window.getStepStart(timeMillis));
  }

  void writeTo(WireWriter writer) {
    window.writeTo(writer);
    writer.writeVarLong(startMillis).writeVarLong(endMillis);
  }

  static StepAssignment readFrom(WireReader reader) {
    return new StepAssignment(Window.readFrom(reader), reader.readVarLong(), reader.readVarLong());
  }
}
