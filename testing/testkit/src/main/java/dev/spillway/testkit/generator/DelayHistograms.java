package dev.spillway.testkit.generator;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/**
 * The delays of a set of events, in microseconds.
 *
 * @param delay from the scheduled send to the window's last row, without the wait for the window to
 *     end
 * @param raw from the scheduled send to the window's last row
 * @param ack from the scheduled send to the acknowledgement
 * @param ingestByWindow by the window's start, the part of the delay before the window's end
 */
public record DelayHistograms(
    Histogram delay, Histogram raw, Histogram ack, Map<Long, Histogram> ingestByWindow) {
  public static DelayHistograms createEmpty() {
    return new DelayHistograms(
        new Histogram(3), new Histogram(3), new Histogram(3), new HashMap<>());
  }

  public void recordEvent(long scheduledMicros, long ackMicros, WindowTiming window) {
    long ingestMicros = window.computeIngestMicros(scheduledMicros, ackMicros);
    delay.recordValue(Math.max(0, window.computeResultDelayMicros() + ingestMicros));
    raw.recordValue(Math.max(0, window.lastRowMicros() - scheduledMicros));
    ack.recordValue(Math.max(0, ackMicros - scheduledMicros));
    getIngestDelays(window.windowStart()).recordValue(Math.max(0, ingestMicros));
  }

  private Histogram getIngestDelays(long windowStart) {
    return ingestByWindow.computeIfAbsent(windowStart, _ -> new Histogram(2));
  }

  /**
   * Adds one window's events to {@code target}, for a view whose rows took {@code resultMicros}.
   */
  public void addViewDelays(long windowStart, long resultMicros, Histogram target) {
    Histogram ingest = ingestByWindow.get(windowStart);
    if (ingest != null) {
      for (HistogramIterationValue value : ingest.recordedValues()) {
        target.recordValueWithCount(
            Math.max(0, resultMicros + value.getValueIteratedTo()),
            value.getCountAtValueIteratedTo());
      }
    }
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
    other.ingestByWindow.forEach((start, ingest) -> getIngestDelays(start).add(ingest));
    return this;
  }

  void writeTo(DataOutput output) throws IOException {
    for (Histogram histogram : List.of(delay, raw, ack)) {
      writeHistogram(histogram, output);
    }
    output.writeInt(ingestByWindow.size());
    for (Map.Entry<Long, Histogram> entry : ingestByWindow.entrySet()) {
      output.writeLong(entry.getKey());
      writeHistogram(entry.getValue(), output);
    }
  }

  /** Adds histograms that {@link #writeTo} wrote. */
  void addFrom(DataInput input) throws IOException {
    for (Histogram histogram : List.of(delay, raw, ack)) {
      histogram.add(readHistogram(input));
    }
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      getIngestDelays(input.readLong()).add(readHistogram(input));
    }
  }

  private static void writeHistogram(Histogram histogram, DataOutput output) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    output.writeInt(histogram.encodeIntoCompressedByteBuffer(buffer));
    output.write(buffer.array(), 0, buffer.position());
  }

  private static Histogram readHistogram(DataInput input) throws IOException {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(ShardChannel.readBytes(input));
      return Histogram.decodeFromCompressedByteBuffer(buffer, 0);
    } catch (DataFormatException e) {
      throw new IOException("invalid histogram from a generator", e);
    }
  }
}
