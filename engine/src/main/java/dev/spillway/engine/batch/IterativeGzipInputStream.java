package dev.spillway.engine.batch;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/** Reads gzip members in a loop. The JDK recurses for each empty one, and overflows the stack. */
public class IterativeGzipInputStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 8192;

  private boolean isReading;

  public IterativeGzipInputStream(InputStream input) throws IOException {
    super(input, BUFFER_BYTES);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (isReading) {
      // The superclass has reached the next member.
      return 0;
    }
    isReading = true;
    try {
      int readCount;
      do {
        readCount = super.read(buffer, offset, length);
      } while (readCount == 0 && length > 0);
      return readCount;
    } finally {
      isReading = false;
    }
  }
}
