package dev.spillway.server.http.ingest;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Counts the bytes that are read. */
class CountingInputStream extends FilterInputStream {
  private long byteCount;

  CountingInputStream(InputStream input) {
    super(input);
  }

  long getByteCount() {
    return byteCount;
  }

  @Override
  public int read() throws IOException {
    int value = in.read();
    countBytes(value < 0 ? 0 : 1);
    return value;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int readCount = in.read(buffer, offset, length);
    countBytes(Math.max(0, readCount));
    return readCount;
  }

  void countBytes(int count) throws IOException {
    byteCount += count;
  }
}
