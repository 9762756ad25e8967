package dev.spillway.dataflow.runtime;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * The steps so far on one path from a window's end to its result. A merge continues the trace of
 * its last contribution, so the trace of a result follows the critical path.
 *
 * @param windowEndMillis the sequencer time at which the trace starts
 * @param timeMillis the sequencer time at which the latest step ended
 * @param spans the steps that took at least a millisecond, in their order
 */
public record DelayTrace(long windowEndMillis, long timeMillis, List<Span> spans) {
  public static final int UNKNOWN_NODE_ID = -1;

  private static final Step[] STEPS = Step.values();

  /** The steps, in their usual order. */
  public enum Step {
    CLOSING_ENTRY,
    /** Waiting until a late or failed node's work was started elsewhere. */
    FAILOVER,
    LAST_TASKS,
    SPLIT,
    EXCHANGE,
    MERGE,
    RESULT_COMMIT;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The duration of one step, and the node that is responsible for it. */
  public record Span(Step step, int nodeId, long millis) {}

  public static DelayTrace startAt(long windowEndMillis) {
    return new DelayTrace(windowEndMillis, windowEndMillis, List.of());
  }

  /** Returns the trace after {@code step} has ended on {@code nodeId} at {@code nowMillis}. */
  public DelayTrace append(Step step, int nodeId, long nowMillis) {
    if (nowMillis <= timeMillis) {
      return this;
    }
    List<Span> extended = new ArrayList<>(spans);
    extended.add(new Span(step, nodeId, nowMillis - timeMillis));
    return new DelayTrace(windowEndMillis, nowMillis, List.copyOf(extended));
  }

  public long getDelayMillis() {
    return timeMillis - windowEndMillis;
  }

  /** Returns the longest step. The delay must be positive. */
  public Span getLongestSpan() {
    return spans.stream().max(Comparator.comparingLong(Span::millis)).orElseThrow();
  }

  public static DelayTrace readFrom(WireReader reader) {
    long windowEndMillis = reader.readVarLong();
    List<Span> spans =
        reader.readList(
            span -> new Span(span.readEnum(STEPS), span.readVarInt(), span.readVarLong()));
    return new DelayTrace(
        windowEndMillis, windowEndMillis + spans.stream().mapToLong(Span::millis).sum(), spans);
  }

  public void writeTo(WireWriter writer) {
    writer
        .writeVarLong(windowEndMillis)
        .writeList(
            spans,
            (span, output) ->
                output.writeEnum(span.step).writeVarInt(span.nodeId).writeVarLong(span.millis));
  }
}
