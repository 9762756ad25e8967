package dev.spillway.server.http.ingest;

import dev.spillway.engine.batch.RecordBatchReader;
import dev.spillway.engine.vector.ByteArena;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** Compresses request bodies, and reads stored ones as an executor does. */
public final class Bodies {
  private Bodies() {}

  public static byte[] compressGzip(byte[] bytes) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
      output.write(bytes);
    }
    return compressed.toByteArray();
  }

  public static List<String> decodeEvents(ByteBuffer batch, int eventCount) {
    ByteArena arena = new ByteArena(0);
    RecordBatchReader reader = new RecordBatchReader(arena);
    reader.read(batch, eventCount, 0, eventCount);
    return IntStream.range(0, eventCount)
        .mapToObj(index -> arena.getString(reader.getValue(index)))
        .toList();
  }
}
