package dev.spillway.server.http.ingest;

import dev.spillway.engine.batch.IterativeGzipInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;

/**
 * Fails unless the members cover the whole input. The JDK takes a bad header for the end. Shared by
 * the endpoint and {@code spillway produce}.
 */
public final class StrictGzipInputStream extends IterativeGzipInputStream {

  private static final int TRAILER_BYTES = 8;

  /** The bytes of the input up to the last one that the inflater has received. */
  private long fedBytes;

  public StrictGzipInputStream(InputStream input) throws IOException {
    super(new CountingInputStream(input));
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    fedBytes = getConsumedBytes();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int readCount = super.read(buffer, offset, length);
    if (readCount < 0) {
      // The JDK has tried to read another header, so it has consumed a further byte if there is
      // one.
      long memberEnd = fedBytes - inf.getRemaining() + TRAILER_BYTES;
      if (getConsumedBytes() > memberEnd) {
        throw new ZipException(
            "the bytes from offset " + memberEnd + " do not start with a gzip header");
      }
    }
    return readCount;
  }

  private long getConsumedBytes() {
    return ((CountingInputStream) in).getByteCount();
  }
}
