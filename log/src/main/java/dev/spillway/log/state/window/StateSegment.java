package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.log.state.command.ResultHeader;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The committed, unfinalized groups of a span of a view's input: a pane, or the result of a {@link
 * Compaction}. Immutable.
 *
 * @param isPacked whether its chunks list several panes, each with its own time and counts.
 *     Otherwise they are those of one pane
 * @param chunksByGroup the chunks of each of the {@code keyGroups}, in order
 */
public record StateSegment(
    long startMillis,
    long endMillis,
    boolean isPacked,
    long recordCount,
    long deadLetterCount,
    KeyGroups keyGroups,
    List<List<Chunk>> chunksByGroup) {

  /** About the size of a pane's bounds and counts in a packed chunk. */
  private static final int OVERHEAD_BYTES = 32;

  public record Chunk(long chunkId, int length) {
    private static Chunk readFrom(WireReader reader) {
      return new Chunk(reader.readVarLong(), reader.readVarInt());
    }

    private void writeTo(WireWriter writer) {
      writer.writeVarLong(chunkId).writeVarInt(length);
    }
  }

  /** Takes over the results of the first stage of {@code interval}, which must be complete. */
  static StateSegment create(PendingInterval interval, boolean isPacked) {
    KeyGroups keyGroups = interval.getStages().getFirst().getKeyGroups();
    ResultHeader header = interval.getResult(0).getLast().header();
    return new StateSegment(
        interval.startMillis(),
        interval.endMillis(),
        isPacked,
        header.recordCount(),
        header.deadLetterCount(),
        keyGroups,
        IntStream.range(0, keyGroups.count())
            .mapToObj(
                group ->
                    interval.getResult(group).stream()
                        .flatMap(result -> result.chunk().stream())
                        .map(chunk -> new Chunk(chunk.chunkId(), chunk.length()))
                        .toList())
            .toList());
  }

  /** Returns the size of all key groups. It is never 0. */
  public long getByteCount() {
    return (long) OVERHEAD_BYTES * keyGroups.count()
        + chunksByGroup.stream().flatMap(List::stream).mapToLong(Chunk::length).sum();
  }

  List<Chunk> listChunks() {
    return chunksByGroup.stream().flatMap(List::stream).toList();
  }

  /** Returns a copy with the chunks whose id is selected. */
  StateSegment selectChunks(LongPredicate isSelected) {
    return new StateSegment(
        startMillis,
        endMillis,
        isPacked,
        recordCount,
        deadLetterCount,
        keyGroups,
        chunksByGroup.stream()
            .map(chunks -> chunks.stream().filter(chunk -> isSelected.test(chunk.chunkId)).toList())
            .toList());
  }

  public Stream<Long> streamChunkIds() {
    return chunksByGroup.stream().flatMap(List::stream).map(Chunk::chunkId);
  }

  static StateSegment readFrom(WireReader reader) {
    return new StateSegment(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        KeyGroups.readFrom(reader),
        reader.readList(input -> input.readList(Chunk::readFrom)));
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(startMillis).writeVarLong(endMillis).writeBoolean(isPacked);
    writer.writeVarLong(recordCount).writeVarLong(deadLetterCount);
    keyGroups.writeTo(writer);
    writer.writeList(chunksByGroup, (chunks, output) -> output.writeList(chunks, Chunk::writeTo));
  }
}
