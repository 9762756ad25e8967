package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.PlanEncoding;
import dev.spillway.engine.plan.Window;

/**
 * Gives the {@code window_start} of each step of a view with running state.
 *
 * @param stateStartMillis when the state began. A window that would start earlier starts then, so
 *     that it holds all events between its bounds
 */
public record WindowStarts(Window window, long stateStartMillis) {
  /** Returns the start of the window whose last step contains {@code timeMillis}. */
  public long getStart(long timeMillis) {
    return Math.max(stateStartMillis, window.getStart(window.getStepEnd(timeMillis)));
  }

  public static WindowStarts readFrom(WireReader reader) {
    return new WindowStarts(
        PlanEncoding.readVersioned(reader, Window::readFrom), reader.readVarLong());
  }

  public void writeTo(WireWriter writer) {
    window.writeTo(writer.writeByte(PlanEncoding.VERSION));
    writer.writeVarLong(stateStartMillis);
  }
}
