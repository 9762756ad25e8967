package dev.spillway.testkit.generator;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The delays of a set of events, in microseconds.
 *
 * @param delay from the scheduled send to the window's last row, without the wait for the window to
 *     end
 * @param raw from the scheduled send to the window's last row
 * @param ack from the scheduled send to the acknowledgement
 */
public record DelayHistograms(Histogram delay, Histogram raw, Histogram ack) {
  public static DelayHistograms createEmpty() {
    return new DelayHistograms(new Histogram(3), new Histogram(3), new Histogram(3));
  }

  public void recordEvent(long scheduledMicros, long ackMicros, WindowTiming window) {
    long ingestMicros = window.computeIngestMicros(scheduledMicros, ackMicros);
    delay.recordValue(Math.max(0, window.computeResultDelayMicros() + ingestMicros));
    raw.recordValue(Math.max(0, window.lastRowMicros() - scheduledMicros));
    ack.recordValue(Math.max(0, ackMicros - scheduledMicros));
  }

  void recordLowerBound(long micros, long eventCount) {
    delay.recordValueWithCount(micros, eventCount);
    raw.recordValueWithCount(micros, eventCount);
    ack.recordValueWithCount(micros, eventCount);
  }

  public DelayHistograms addAll(DelayHistograms other) {
    delay.add(other.delay);
    raw.add(other.raw);
    ack.add(other.ack);
    return this;
  }

  void writeTo(DataOutput output) throws IOException {
    for (Histogram histogram : List.of(delay, raw, ack)) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      output.writeInt(histogram.encodeIntoCompressedByteBuffer(buffer));
      output.write(buffer.array(), 0, buffer.position());
    }
  }

  /** Adds histograms that {@link #writeTo} wrote. */
  void addFrom(DataInput input) throws IOException {
    for (Histogram histogram : List.of(delay, raw, ack)) {
      try {
        ByteBuffer buffer = ByteBuffer.wrap(ShardChannel.readBytes(input));
        histogram.add(Histogram.decodeFromCompressedByteBuffer(buffer, 0));
      } catch (DataFormatException e) {
        throw new IOException("invalid histogram from a generator", e);
      }
    }
  }
}
