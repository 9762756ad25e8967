package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;

/** Names a {@code PendingInterval}. */
public sealed interface IntervalId {
  /** No output has this number, so it can stand before the encoding of a {@link Compaction}. */
  int COMPACTION_TAG = 0;

  /** The window or step of {@code outputId} that begins at {@code startMillis}. */
  record Window(OutputId outputId, long startMillis) implements IntervalId {}

  /** The pane of {@code window} that ends at {@code endMillis}. */
  record Pane(Window window, long endMillis) implements IntervalId {
    @Override
    public OutputId outputId() {
      return window.outputId();
    }
  }

  /** The compaction of the segments of {@code outputId} between two times. */
  record Compaction(OutputId outputId, long startMillis, long endMillis) implements IntervalId {}

  OutputId outputId();

  /** The last number is the end of a pane, or 0 for a window. Version 3 had no panes. */
  static IntervalId readFrom(WireReader reader) {
    int first = reader.readVarInt();
    if (first == COMPACTION_TAG) {
      return new Compaction(
          OutputId.decode(reader.readVarInt()), reader.readVarLong(), reader.readVarLong());
    }
    Window window = new Window(OutputId.decode(first), reader.readVarLong());
    long paneEndMillis = reader.getVersion() == 3 ? 0 : reader.readVarLong();
    return paneEndMillis == 0 ? window : new Pane(window, paneEndMillis);
  }

  default void writeTo(WireWriter writer) {
    if (this instanceof Compaction) {
      writer.writeVarInt(COMPACTION_TAG);
    }
    writer.writeVarInt(outputId().encode());
    switch (this) {
      case Window window -> writer.writeVarLong(window.startMillis).writeVarLong(0);
      case Pane pane -> writer.writeVarLong(pane.window.startMillis).writeVarLong(pane.endMillis);
      case Compaction span -> writer.writeVarLong(span.startMillis).writeVarLong(span.endMillis);
    }
  }
}
