package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.CommandCodec;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Records that are known to crash or hang an executor. Tasks dead-letter them unevaluated. */
public final class PoisonedRecords {
  private record Mark(Command.MarkPoisonRecord record, long timeMillis) {}

  private final Deque<Mark> marks = new ArrayDeque<>();
  private final Map<List<Integer>, NavigableMap<Long, Map<Integer, String>>> reasonsByPartition =
      new HashMap<>();

  public boolean isEmpty() {
    return marks.isEmpty();
  }

  /** Returns the reasons of a partition's marks, by offset and output id. */
  public NavigableMap<Long, Map<Integer, String>> getReasons(int tableId, int partition) {
    NavigableMap<Long, Map<Integer, String>> reasons =
        reasonsByPartition.get(List.of(tableId, partition));
    return reasons == null
        ? Collections.emptyNavigableMap()
        : Collections.unmodifiableNavigableMap(reasons);
  }

  public void add(Command.MarkPoisonRecord record, long timeMillis) {
    NavigableMap<Long, Map<Integer, String>> reasons =
        reasonsByPartition.computeIfAbsent(getKey(record), _ -> new TreeMap<>());
    Map<Integer, String> reasonByOutputId =
        reasons.computeIfAbsent(record.offset(), _ -> new TreeMap<>());
    if (!reasonByOutputId.keySet().containsAll(record.outputIds())) {
      record.outputIds().forEach(id -> reasonByOutputId.putIfAbsent(id, record.reason()));
      marks.add(new Mark(record, timeMillis));
    }
  }

  /** Forgets the marks made before {@code timeMillis}, when no older input remains. */
  public void removeBefore(long timeMillis) {
    while (!marks.isEmpty() && marks.getFirst().timeMillis() < timeMillis) {
      Command.MarkPoisonRecord record = marks.removeFirst().record();
      reasonsByPartition.computeIfPresent(
          getKey(record),
          (_, reasons) -> {
            reasons.remove(record.offset());
            return reasons.isEmpty() ? null : reasons;
          });
    }
  }

  private static List<Integer> getKey(Command.MarkPoisonRecord record) {
    return List.of(record.tableId(), record.partition());
  }

  public void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      add((Command.MarkPoisonRecord) CommandCodec.read(reader), reader.readVarLong());
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(marks.size());
    for (Mark mark : marks) {
      CommandCodec.write(mark.record(), writer);
      writer.writeVarLong(mark.timeMillis());
    }
  }
}
