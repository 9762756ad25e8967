package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.VirtualGroupRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The encodings that commands share with the snapshot. */
public final class FieldCodecs {
  private FieldCodecs() {}

  public static void writeEntries(Map<String, String> values, WireWriter writer) {
    writer.writeList(
        new TreeMap<>(values).entrySet(),
        (entry, target) -> target.writeString(entry.getKey()).writeString(entry.getValue()));
  }

  public static Map<String, String> readEntries(WireReader reader) {
    Map<String, String> values = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      values.put(reader.readString(), reader.readString());
    }
    return values;
  }

  public static List<VirtualGroupRange> readRanges(WireReader reader) {
    return reader.readList(input -> new VirtualGroupRange(input.readVarInt(), input.readVarInt()));
  }

  public static void writeRanges(List<VirtualGroupRange> ranges, WireWriter writer) {
    writer.writeList(
        ranges, (range, output) -> output.writeVarInt(range.first()).writeVarInt(range.end()));
  }
}
