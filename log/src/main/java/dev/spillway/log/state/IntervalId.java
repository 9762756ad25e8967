package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;

/** Names a {@link PendingInterval}. */
public sealed interface IntervalId {
  /** The window of {@code outputId} that begins at {@code startMillis}. */
  record Window(OutputId outputId, long startMillis) implements IntervalId {
    @Override
    public Window window() {
      return this;
    }
  }

  /** The pane of {@code window} that ends at {@code endMillis}. */
  record Pane(Window window, long endMillis) implements IntervalId {}

  /** Returns the window itself, or the one that contains the pane. */
  Window window();

  default OutputId outputId() {
    return window().outputId();
  }

  /** The last number is the end of a pane, or 0 for a window. Version 3 had no panes. */
  static IntervalId readFrom(WireReader reader) {
    Window window = new Window(OutputId.decode(reader.readVarInt()), reader.readVarLong());
    long paneEndMillis = reader.getVersion() == 3 ? 0 : reader.readVarLong();
    return paneEndMillis == 0 ? window : new Pane(window, paneEndMillis);
  }

  default void writeTo(WireWriter writer) {
    writer.writeVarInt(outputId().encode()).writeVarLong(window().startMillis());
    writer.writeVarLong(this instanceof Pane pane ? pane.endMillis : 0);
  }
}
