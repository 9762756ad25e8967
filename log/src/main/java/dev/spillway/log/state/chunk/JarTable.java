package dev.spillway.log.state.chunk;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.log.state.command.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The UDF jars that the cluster stores as chunks, by the hash of their content. */
public final class JarTable {
  /** The interval of the checks for use. It is the time from an upload to its catalog change. */
  static final long LEASE_MILLIS = Duration.ofMinutes(1).toMillis();

  private final ChunkTable chunks;
  private final Map<String, Jar> jars = new TreeMap<>();

  /** {@code chunkIds} is shorter than {@code chunkCount} during the upload. */
  private record Jar(int chunkCount, List<Long> chunkIds, long expiryMillis) {}

  public JarTable(ChunkTable chunks) {
    this.chunks = chunks;
  }

  /** Returns the chunks of a jar, in order, if all of them are stored. */
  public Optional<List<Long>> findChunkIds(String hash) {
    return Optional.ofNullable(jars.get(hash))
        .filter(jar -> jar.chunkIds.size() == jar.chunkCount)
        .map(Jar::chunkIds);
  }

  /** Returns the index of the chunk with which the upload of a jar continues. */
  public int getStoredChunkCount(String hash) {
    return getChunkIds(hash).size();
  }

  private List<Long> getChunkIds(String hash) {
    Jar jar = jars.get(hash);
    return jar == null ? List.of() : jar.chunkIds;
  }

  public boolean containsJarsOf(FunctionDefinition function) {
    return function.jarHashes().stream().allMatch(hash -> findChunkIds(hash).isPresent());
  }

  public boolean addChunk(Command.StoreJarChunk command, long nowMillis) {
    List<Long> chunkIds = new ArrayList<>(getChunkIds(command.hash()));
    if (command.chunkIndex() != chunkIds.size()) {
      return false;
    }
    chunkIds.add(command.chunk().chunkId());
    chunks.add(command.chunk(), 1);
    jars.put(
        command.hash(),
        new Jar(command.chunkCount(), List.copyOf(chunkIds), nowMillis + LEASE_MILLIS));
    return true;
  }

  /**
   * Renews each expired lease if one of {@code usedFunctions} needs the jar, or deletes the jar.
   */
  public void deleteUnused(long nowMillis, Supplier<Stream<FunctionDefinition>> usedFunctions) {
    for (var iterator = jars.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<String, Jar> entry = iterator.next();
      Jar jar = entry.getValue();
      if (nowMillis < jar.expiryMillis) {
        continue;
      }
      if (usedFunctions.get().anyMatch(used -> used.jarHashes().contains(entry.getKey()))) {
        entry.setValue(new Jar(jar.chunkCount, jar.chunkIds, nowMillis + LEASE_MILLIS));
      } else {
        jar.chunkIds.forEach(chunks::release);
        iterator.remove();
      }
    }
  }

  public void restore(WireReader reader) {
    for (int count = reader.getVersion() == 3 ? 0 : reader.readCount(); count > 0; count--) {
      jars.put(
          reader.readString(),
          new Jar(
              reader.readVarInt(),
              List.copyOf(reader.readList(WireReader::readVarLong)),
              reader.readVarLong()));
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(jars.size());
    jars.forEach(
        (hash, jar) ->
            writer
                .writeString(hash)
                .writeVarInt(jar.chunkCount)
                .writeList(jar.chunkIds, (chunkId, target) -> target.writeVarLong(chunkId))
                .writeVarLong(jar.expiryMillis));
  }
}
