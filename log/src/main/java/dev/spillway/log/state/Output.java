package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The window progress of one view, or of one table's dead letters. */
final class Output {
  private final int id;
  private final String name;
  private final int tableId;
  private final long windowMillis;
  private final int groupCount;
  private final long firstWindowStart;
  private final NavigableMap<Long, PendingWindow> pendingWindows = new TreeMap<>();
  private long nextWindowStart;

  Output(
      int id, String name, int tableId, long windowMillis, int groupCount, long firstWindowStart) {
    this.id = id;
    this.name = name;
    this.tableId = tableId;
    this.windowMillis = windowMillis;
    this.groupCount = groupCount;
    this.firstWindowStart = firstWindowStart;
    nextWindowStart = firstWindowStart;
  }

  int getId() {
    return id;
  }

  String getName() {
    return name;
  }

  int getTableId() {
    return tableId;
  }

  long getWindowMillis() {
    return windowMillis;
  }

  long getFirstWindowStart() {
    return firstWindowStart;
  }

  /** Returns the start of the first window that is not published. */
  long getNextWindowStart() {
    return nextWindowStart;
  }

  NavigableMap<Long, PendingWindow> getPendingWindows() {
    return pendingWindows;
  }

  long getWindowStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, windowMillis);
  }

  PendingWindow getOrCreateWindow(long timeMillis) {
    return pendingWindows.computeIfAbsent(
        getWindowStart(timeMillis),
        start -> new PendingWindow(id, start, start + windowMillis, groupCount));
  }

  void advance(long windowCount) {
    pendingWindows.remove(nextWindowStart);
    nextWindowStart += windowCount * windowMillis;
  }

  static Output readFrom(WireReader reader) {
    Output output =
        new Output(
            reader.readVarInt(),
            reader.readString(),
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readVarInt(),
            reader.readVarLong());
    output.nextWindowStart = reader.readVarLong();
    return output;
  }

  /** Writes all but the pending windows, which follow from the slices. */
  void writeTo(WireWriter writer) {
    writer.writeVarInt(id).writeString(name).writeVarInt(tableId).writeVarLong(windowMillis);
    writer.writeVarInt(groupCount).writeVarLong(firstWindowStart).writeVarLong(nextWindowStart);
  }
}
