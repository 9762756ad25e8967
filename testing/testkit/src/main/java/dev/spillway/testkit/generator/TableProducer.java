package dev.spillway.testkit.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.JoinedTables;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.TableChanges;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Sends the changes of one keyed table with an unmodified, idempotent {@link KafkaProducer}, and
 * records their arrival times. Each has its key as the record key, so those of one key keep their
 * order.
 */
public final class TableProducer implements AutoCloseable {
  private static final long TICK_MICROS = 10_000;
  private static final int LOAD_STEP_ROW_COUNT = 125_000;

  /** After this time, each event joins all rows that were acknowledged before. */
  private static final Duration VERSION_DELAY = Duration.ofSeconds(2);

  private final TableChanges changes;
  private final Target target;
  private final String topic;
  private final Duration stallTimeout;
  private final KafkaProducer<byte[], byte[]> producer;
  private @Nullable Thread sender;
  private volatile boolean isStopped;

  // Guarded by this object.
  private long[] arrivalMillisByIndex = new long[1024];
  private int sentCount;
  private int acknowledgedCount;
  private @Nullable Exception failure;

  public TableProducer(TableChanges changes, Target target, Duration stallTimeout) {
    this.changes = changes;
    this.target = target;
    this.stallTimeout = stallTimeout;
    topic = changes.getTableName() + target.nameSuffix();
    producer =
        KafkaEventProducer.createProducer(
            target, ProducerSettings.of(1, ProducerSettings.Protocol.KAFKA));
  }

  /** Sends the initial rows of all {@code tables}, and returns when events would join them. */
  public static void loadTables(List<TableProducer> tables)
      throws IOException, InterruptedException {
    for (TableProducer table : tables) {
      table.loadInitialRows();
    }
    Thread.sleep(tables.isEmpty() ? Duration.ZERO : VERSION_DELAY);
  }

  /** A send blocks without a timeout while the table does not exist, or refuses input. */
  private Thread startSender(Runnable task) {
    return Thread.ofPlatform()
        .daemon()
        .name("changes-" + topic)
        .uncaughtExceptionHandler((_, cause) -> recordFailure(new IOException(cause)))
        .start(task);
  }

  /** Rows are acknowledged much faster than they are applied, and the run must find no backlog. */
  private void loadInitialRows() throws IOException, InterruptedException {
    for (int start = 0; start < changes.getInitialCount(); start += LOAD_STEP_ROW_COUNT) {
      int end = Math.min(changes.getInitialCount(), start + LOAD_STEP_ROW_COUNT);
      IntStream indexes = IntStream.range(start, end);
      sender = startSender(() -> indexes.forEach(this::sendChange));
      awaitAcknowledgements(end);
      awaitAppliedChanges();
    }
  }

  /** The read of a row waits for all acknowledged changes, and gets 503 after some seconds. */
  private void awaitAppliedChanges() throws InterruptedException {
    if (target.isPeer() || target.httpAddresses().isEmpty()) {
      return;
    }
    String path = "/v1/tables/%s/rows?key.%s=1".formatted(topic, changes.getKeyColumn());
    long deadlineNanos = System.nanoTime() + stallTimeout.toNanos();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request = target.createHttpRequest(0, path).timeout(stallTimeout).build();
      while (client.send(request, BodyHandlers.discarding()).statusCode() == 503
          && System.nanoTime() < deadlineNanos) {
        Thread.sleep(TICK_MICROS / 1000);
      }
    } catch (IOException _) {
      // The run is checked all the same, and any backlog counts as its delay.
    }
  }

  /** Sends the further changes on their schedule, until {@link #finish}. */
  public void start(RunClock clock) {
    sender = startSender(() -> sendScheduledChanges(clock));
  }

  private void sendScheduledChanges(RunClock clock) {
    try {
      for (int index = changes.getInitialCount(); !isStopped; index++) {
        clock.sleepUntil(
            Math.ceilDiv(changes.getScheduledMicros(index), TICK_MICROS) * TICK_MICROS);
        sendChange(index);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the outcome.
  private void sendChange(int index) {
    TableChanges.Change change = changes.generateChange(index);
    byte[] key = Long.toString(change.key()).getBytes(UTF_8);
    byte[] value =
        change.revision() == TableChanges.DELETED
            ? null
            : changes.encodeRow(change).getBytes(UTF_8);
    synchronized (this) {
      if (isStopped) {
        return;
      }
      if (++sentCount > arrivalMillisByIndex.length) {
        arrivalMillisByIndex = Arrays.copyOf(arrivalMillisByIndex, 2 * sentCount);
      }
    }
    producer.send(
        new ProducerRecord<>(topic, key, value),
        (metadata, cause) -> {
          if (cause == null) {
            recordArrival(index, metadata.timestamp());
          } else {
            recordFailure(cause);
          }
        });
  }

  private synchronized void recordArrival(int index, long arrivalMillis) {
    arrivalMillisByIndex[index] = arrivalMillis;
    if (++acknowledgedCount == sentCount) {
      notifyAll();
    }
  }

  private synchronized void recordFailure(Exception cause) {
    failure = cause;
    notifyAll();
  }

  private synchronized void awaitAcknowledgements(int count)
      throws IOException, InterruptedException {
    long progressNanos = System.nanoTime();
    while (acknowledgedCount < count) {
      int previousCount = acknowledgedCount;
      if (failure != null || System.nanoTime() - progressNanos > stallTimeout.toNanos()) {
        throw new IOException(
            "table %s acknowledged only %d of %d changes: %s"
                .formatted(
                    topic,
                    previousCount,
                    count,
                    failure == null ? "timed out; deploy the SQL files of the workload" : failure));
      }
      TimeUnit.SECONDS.timedWait(this, 1);
      progressNanos = acknowledgedCount > previousCount ? System.nanoTime() : progressNanos;
    }
  }

  /** Stops the changes, waits for their acknowledgements, and adds the table to the oracle's. */
  public synchronized void finish(JoinedTables tables) throws IOException, InterruptedException {
    isStopped = true;
    awaitAcknowledgements(sentCount);
    tables.addTable(changes, Arrays.copyOf(arrivalMillisByIndex, sentCount));
  }

  @Override
  public void close() {
    isStopped = true;
    if (sender != null) {
      sender.interrupt();
    }
    producer.close(Duration.ZERO);
  }
}
