package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.CommandCodec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One second of a table's dead letters, and those of its views in the same second. */
public final class DeadLetterWindow extends PendingWindow {
  public static final long LENGTH_MILLIS = StageGraph.PANE_MILLIS;

  private final String tableName;
  private final List<Command.CommitResult> viewDeadLetters = new ArrayList<>();
  private final Map<Long, List<String>> joinedTableNamesByChunkId = new TreeMap<>();

  DeadLetterWindow(int tableId, String tableName, long startMillis, KeyGroups keyGroups) {
    super(
        new OutputId.DeadLetters(tableId),
        startMillis,
        startMillis + LENGTH_MILLIS,
        keyGroups,
        StageGraph.forDeadLetters(tableId));
    this.tableName = tableName;
  }

  @Override
  public String getName() {
    return "dead letters of " + tableName;
  }

  @Override
  public int tableId() {
    return outputId().definitionId();
  }

  @Override
  public boolean isPublishable() {
    return (isComplete() || getSlices().isEmpty())
        && getSlices().stream().noneMatch(Slice::awaitsViewDeadLetters);
  }

  /** The rows can contain values of {@code sourceTableNames}, which may include its own table. */
  public void addViewDeadLetters(List<Command.CommitResult> chunks, List<String> sourceTableNames) {
    viewDeadLetters.addAll(chunks);
    List<String> names = sourceTableNames.stream().filter(name -> !name.equals(tableName)).toList();
    if (!names.isEmpty()) {
      chunks.stream()
          .flatMap(result -> result.chunk().stream())
          .forEach(chunk -> joinedTableNamesByChunkId.put(chunk.chunkId(), names));
    }
  }

  /** Returns the other tables whose values the rows of a chunk can contain. */
  public List<String> getJoinedTableNames(long chunkId) {
    return joinedTableNamesByChunkId.getOrDefault(chunkId, List.of());
  }

  @Override
  public List<Command.CommitResult> listResultChunks() {
    return Stream.concat(super.listResultChunks().stream(), viewDeadLetters.stream()).toList();
  }

  /** Each chunk of a view's dead letters follows as a result that covers no input. */
  @Override
  public List<List<Command.CommitResult>> listPublishedResults() {
    return Stream.concat(
            super.listPublishedResults().stream(),
            viewDeadLetters.stream()
                .sorted(
                    Comparator.comparingInt(
                        chunk -> chunk.header().intervalId().outputId().definitionId()))
                .map(
                    chunk ->
                        List.of(
                            new Command.CommitResult(
                                chunk.header().toAppendedChunk(), chunk.chunk()))))
        .toList();
  }

  @Override
  void writeProgress(WireWriter writer) {
    super.writeProgress(writer);
    writer.writeList(viewDeadLetters, CommandCodec::write);
    if (writer.getVersion() > 9) {
      writer.writeVarInt(joinedTableNamesByChunkId.size());
      joinedTableNamesByChunkId.forEach(
          (chunkId, names) ->
              writer
                  .writeVarLong(chunkId)
                  .writeList(names, (name, output) -> output.writeString(name)));
    }
  }

  @Override
  void readProgress(WireReader reader) {
    super.readProgress(reader);
    viewDeadLetters.addAll(readChunks(reader));
    for (int count = reader.getVersion() > 9 ? reader.readCount() : 0; count > 0; count--) {
      joinedTableNamesByChunkId.put(reader.readVarLong(), reader.readList(WireReader::readString));
    }
  }
}
