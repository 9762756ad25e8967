package dev.spillway.server.http.ingest;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Fails unless the members cover the whole body. The JDK takes a bad header for the end. */
final class StrictGzipInputStream extends GZIPInputStream {
  private static final int BUFFER_BYTES = 8192;
  private static final int TRAILER_BYTES = 8;

  /** The bytes of the body after those that the inflater has received. */
  private int unfedBytes;

  StrictGzipInputStream(byte[] body) throws IOException {
    super(new ByteArrayInputStream(body), BUFFER_BYTES);
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    unfedBytes = in.available();
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int readCount = super.read(buffer, offset, length);
    int extraBytes = readCount < 0 ? unfedBytes + inf.getRemaining() - TRAILER_BYTES : 0;
    if (extraBytes > 0) {
      throw new ZipException("the last " + extraBytes + " bytes do not start with a gzip header");
    }
    return readCount;
  }
}
