package dev.spillway.server.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.log.LogAccess;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.protocol.JarRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;

/** Copies UDF jars between the host's cache and the log. Every method blocks. */
record JarStore(LogAccess log, JarCache cache) implements JarCache.Source {
  /** Stores the jars of {@code catalog} that the cluster lacks. */
  void storeJars(Catalog catalog) {
    for (String hash :
        catalog.functions().stream()
            .flatMap(function -> function.jarHashes().stream())
            .distinct()
            .toList()) {
      try {
        storeJar(hash);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public ByteBuffer readChunk(JarRequest request) {
    return log.call(current -> JarServer.readChunk(current, request)).join();
  }

  /** Another node may be storing the same jar. Each chunk is accepted from whichever is first. */
  private void storeJar(String hash) throws IOException {
    Path file = cache.getFile(hash);
    while (log.read(state -> state.getJars().findChunkIds(hash)).join().isEmpty()) {
      int chunkCount = (int) Math.ceilDiv(Files.size(file), JarRequest.CHUNK_BYTES);
      int index = log.read(state -> state.getJars().getStoredChunkCount(hash)).join();
      ByteBuffer content = JarCache.readChunk(file, index);
      if (index < chunkCount) {
        Function<ChunkDescriptor, Command> command =
            chunk -> new Command.StoreJarChunk(hash, index, chunkCount, chunk);
        var _ = log.call(current -> current.commitChunk(content, command)).join();
      }
    }
  }
}
