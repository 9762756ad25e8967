package dev.spillway.cli.client;

import com.github.luben.zstd.Zstd;
import dev.spillway.cli.client.ApiClient.Idempotency;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Batches events into requests, and sends each after the previous one has committed: a request that
 * overtook another would move a watermark past its events, or be overwritten in a keyed table. The
 * producer thread takes whatever has accumulated when it becomes idle, so a lone event leaves at
 * once, and a large file leaves in full requests.
 */
final class EventSender {
  private static final int TARGET_REQUEST_BYTES = 1 << 20;
  private static final int ZSTD_LEVEL = 1;

  /** The cluster forgets idle producers, so one that waited longer continues under a new id. */
  private static final Duration MAX_PRODUCER_IDLE_TIME = Duration.ofMinutes(1);

  @SuppressWarnings("ArrayRecordComponent") // handed to one thread and never compared
  private record Batch(byte[] lines, int eventCount) {
    List<Batch> splitInHalves() {
      int firstCount = eventCount / 2;
      int end = 0;
      for (int count = 0; count < firstCount; end++) {
        count += lines[end] == '\n' ? 1 : 0;
      }
      return List.of(
          new Batch(Arrays.copyOf(lines, end), firstCount),
          new Batch(Arrays.copyOfRange(lines, end, lines.length), eventCount - firstCount));
    }

    byte[] encodeBody() {
      if (lines[0] == '{' && lines[1] != 0) {
        return Zstd.compress(lines, ZSTD_LEVEL);
      }
      // The node refuses a body whose first two bytes look like UTF-16 or compressed data.
      byte[] padded =
          ByteBuffer.allocate(2 + lines.length).put(new byte[] {' ', ' '}).put(lines).array();
      return Zstd.compress(padded, ZSTD_LEVEL);
    }
  }

  private final ApiClient client;
  private final String path;
  private final Thread producer;
  private final AtomicLong acknowledgedCount = new AtomicLong();

  // Guarded by this.
  private final ByteArrayOutputStream pendingLines = new ByteArrayOutputStream();
  private int pendingCount;
  private boolean isFinished;
  private @Nullable CommandException failure;

  EventSender(ApiClient client, String table) {
    this.client = client;
    this.path = "/v1/tables/" + ApiClient.encodeComponent(table) + "/events";
    producer = Thread.ofPlatform().daemon().name("producer").start(this::runProducer);
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Blocks while a full request is waiting for the producer. */
  synchronized void add(ByteBuffer event) throws CommandException, InterruptedException {
    while (failure == null && pendingLines.size() >= TARGET_REQUEST_BYTES) {
      wait();
    }
    throwIfFailed();
    byte[] line = new byte[event.remaining()];
    event.get(line);
    pendingLines.writeBytes(line);
    pendingLines.write('\n');
    if (++pendingCount == 1) {
      notifyAll();
    }
  }

  /** Waits until every added event is acknowledged. */
  void finish() throws CommandException, InterruptedException {
    synchronized (this) {
      isFinished = true;
      notifyAll();
    }
    producer.join();
    throwIfFailed();
  }

  private synchronized void throwIfFailed() throws CommandException {
    if (failure != null) {
      throw failure;
    }
  }

  private void runProducer() {
    String producerId = UUID.randomUUID().toString();
    try {
      int sequence = 0;
      long lastUseNanos = System.nanoTime();
      for (Batch batch = takeBatch(); batch != null; batch = takeBatch()) {
        if (System.nanoTime() - lastUseNanos > MAX_PRODUCER_IDLE_TIME.toNanos()) {
          producerId = UUID.randomUUID().toString();
          sequence = 0;
        }
        sequence = sendInParts(batch, producerId, sequence);
        lastUseNanos = System.nanoTime();
      }
    } catch (CommandException e) {
      recordFailure(e);
    } catch (InterruptedException | RuntimeException e) {
      recordFailure(
          new CommandException(CommandException.EXIT_UNAVAILABLE, "sending failed: " + e));
    }
  }

  private synchronized void recordFailure(CommandException cause) {
    failure = cause;
    notifyAll();
  }

  private synchronized @Nullable Batch takeBatch() throws InterruptedException {
    while (pendingCount == 0 && !isFinished) {
      wait();
    }
    if (pendingCount == 0) {
      return null;
    }
    Batch batch = new Batch(pendingLines.toByteArray(), pendingCount);
    pendingLines.reset();
    pendingCount = 0;
    notifyAll();
    return batch;
  }

  /**
   * Halves {@code batch} until it is accepted, and returns the next sequence. The first part takes
   * the sequence of the whole, so that a delayed attempt of the whole cannot be stored too.
   */
  private int sendInParts(Batch batch, String producerId, int sequence)
      throws CommandException, InterruptedException {
    try {
      sendBatch(batch, producerId, sequence);
    } catch (CommandException.TooLargeException e) {
      if (batch.eventCount() == 1) {
        throw e;
      }
      int nextSequence = sequence;
      for (Batch half : batch.splitInHalves()) {
        nextSequence = sendInParts(half, producerId, nextSequence);
      }
      return nextSequence;
    }
    acknowledgedCount.addAndGet(batch.eventCount());
    return sequence + 1;
  }

  private void sendBatch(Batch batch, String producerId, int sequence)
      throws CommandException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-ndjson")
            .header("Content-Encoding", "zstd")
            .header("Producer-Id", producerId)
            .header("Producer-Sequence", Integer.toString(sequence))
            .POST(HttpRequest.BodyPublishers.ofByteArray(batch.encodeBody()));
    try (InputStream body = client.send(path, request, Idempotency.IDEMPOTENT)) {
      body.transferTo(OutputStream.nullOutputStream());
    } catch (IOException ignored) {
      // The status line was the acknowledgement; the body is read only to reuse the connection.
    }
  }
}
