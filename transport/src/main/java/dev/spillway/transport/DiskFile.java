package dev.spillway.transport;

import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. One thread may write while others read what was written earlier. */
public interface DiskFile extends AutoCloseable {
  long getSize() throws IOException;

  /** Writes all of {@code source}, whose position does not change. Durable after {@link #sync}. */
  void write(long position, ByteBuffer source) throws IOException;

  /** Returns exactly {@code length} bytes in a new heap buffer, or throws. */
  ByteBuffer read(long position, int length) throws IOException;

  void sync() throws IOException;

  @Override
  void close() throws IOException;
}
