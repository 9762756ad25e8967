package dev.spillway.promisecheck.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.HistoryFile;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import dev.spillway.promisecheck.history.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.TopicPartition;

/**
 * Runs all clients against a cluster whose table is empty, then reads every topic from every node.
 */
public final class Recorder {
  private static final long RECOVERY_TIMEOUT_MILLIS = 60_000;
  private static final long FINAL_TIMEOUT_MILLIS = 1_200_000;
  private static final long POLL_INTERVAL_MILLIS = 250;
  private static final int HTTP_PRODUCER_COUNT = 24;
  private static final String POLL_READER = "poll";

  private interface Condition {
    boolean isMet() throws InterruptedException;
  }

  private final Session session;
  private final List<TopicPartition> partitions;
  private final List<KafkaSubscriber> kafkaSubscribers = new ArrayList<>();
  private final List<HttpSubscriber> httpSubscribers = new ArrayList<>();

  private Recorder(Session session) {
    this.session = session;
    partitions = KafkaSubscriber.listPartitions(session);
  }

  public static void recordHistory(RecordOptions options, Path path)
      throws IOException, InterruptedException {
    try (var history = new HistoryFile(path)) {
      var session =
          new Session(options, new Workload(ThreadLocalRandom.current().nextLong()), history);
      session.record(
          new Entry.Start(Entry.FORMAT_VERSION, session.workload.seed(), session.startMillis));
      new Recorder(session).run();
    }
  }

  private void run() throws InterruptedException {
    startSubscribers();
    List<Thread> producers = startProducers();
    Thread.sleep(Math.max(0, session.getLoadEndMillis() - System.currentTimeMillis()));
    waitForClients("producers to finish", producers);
    long horizonMillis =
        View.LONGEST_STEP.getStepStart(session.getLastArrivalMillis())
            + View.LONGEST_STEP.getStepMillis();
    for (String address : session.options.httpAddresses) {
      waitUntil(address + " to be ready", () -> fetchBody(address, "/readyz").isPresent());
      waitUntil(
          address + " to publish",
          () -> hasPublished(address, horizonMillis + View.LONGEST_STEP.getStepMillis()));
    }
    Map<TopicPartition, Long> endOffsets = rereadTopics();
    waitUntil(
        "subscribers to catch up",
        () ->
            kafkaSubscribers.stream().allMatch(subscriber -> subscriber.hasReached(endOffsets))
                && httpSubscribers.stream()
                    .allMatch(subscriber -> subscriber.hasReached(horizonMillis)));
    readByTime(horizonMillis);
    session.stop();
    session.record(new Entry.End(horizonMillis, session.getLoadEndMillis()));
  }

  private List<Thread> startProducers() {
    var threads = new ArrayList<Thread>();
    threads.add(startKafkaSender(KafkaSender.Mode.KEYED, "zstd", 0.2));
    threads.add(startKafkaSender(KafkaSender.Mode.KEYED, "gzip", 0.1));
    threads.add(startKafkaSender(KafkaSender.Mode.UNKEYED, "lz4", 0.2));
    threads.add(startKafkaSender(KafkaSender.Mode.UNKEYED, "none", 0.1));
    threads.add(startKafkaSender(KafkaSender.Mode.FINITE_TIMEOUT, "zstd", 0.195));
    threads.add(startKafkaSender(KafkaSender.Mode.NOT_IDEMPOTENT, "zstd", 0.005));
    for (int index = 0; index < HTTP_PRODUCER_COUNT; index++) {
      boolean usesSequence = index % 2 == 0;
      String name = (usesSequence ? "http-sequence-" : "http-key-") + index;
      threads.add(
          session.startClient(
              name, new HttpSender(session, usesSequence, 0.2 / HTTP_PRODUCER_COUNT)));
    }
    return threads;
  }

  private Thread startKafkaSender(KafkaSender.Mode mode, String codec, double loadShare) {
    return session.startClient(
        "kafka-" + mode + "-" + codec, new KafkaSender(session, mode, codec, loadShare));
  }

  private void startSubscribers() {
    var group = new KafkaSubscriber(session, "group");
    kafkaSubscribers.add(group);
    for (int index = 0; index < 2; index++) {
      var assigned = new KafkaSubscriber(session, "assigned-" + index);
      kafkaSubscribers.add(assigned);
      session.startClient("assigned-" + index, () -> assigned.runAssigned(partitions));
      session.startClient("group-member-" + index, group::runGroupMembers);
      for (View view : View.values()) {
        String name = "stream-" + view.getTopic() + "-" + index;
        httpSubscribers.add(new HttpSubscriber(session, view, name));
        session.startClient(name, httpSubscribers.getLast());
      }
    }
    session.startClient(POLL_READER, this::pollNodes);
  }

  private void pollNodes() throws InterruptedException {
    session.record(new Entry.Reader(POLL_READER, Entry.ReaderKind.POLL));
    List<View> views = List.of(View.values());
    for (int round = 0; session.isRunning(); round++) {
      View view = views.get(round % views.size());
      fetchLatestWindow(session.chooseHttpAddress(), view)
          .ifPresent(
              json ->
                  session.record(
                      new Entry.Window(POLL_READER, view, json, System.currentTimeMillis())));
      fetchBody(session.chooseHttpAddress(), "/v1/status")
          .map(Json::parse)
          .ifPresent(this::recordStatus);
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private void recordStatus(JsonNode status) {
    if (status.path("serving").asBoolean()) {
      session.record(
          new Entry.Status(
              status.path("worker_count").asInt(),
              status.path("sequencer_leader").asInt(-1),
              System.currentTimeMillis()));
    }
  }

  private Map<TopicPartition, Long> rereadTopics() throws InterruptedException {
    var endOffsets = new ConcurrentHashMap<TopicPartition, Long>();
    List<Thread> readers =
        session.options.kafkaAddresses.stream()
            .map(
                address ->
                    session.startClient(
                        "reread-" + address,
                        () ->
                            endOffsets.putAll(
                                NodeReader.readPartitions(session, address, partitions))))
            .toList();
    waitForClients("the topics to be read again", readers);
    return endOffsets;
  }

  private void readByTime(long horizonMillis) throws InterruptedException {
    var readers = new ArrayList<Thread>();
    readers.add(
        session.startClient(
            "offset-lookup",
            () -> KafkaSubscriber.lookUpOffsets(session, partitions, horizonMillis)));
    for (View view : View.values()) {
      String name = "range-" + view.getTopic();
      readers.add(session.startClient(name, new RangeReader(session, view, name, horizonMillis)));
    }
    waitForClients("the reads by time", readers);
  }

  private void waitForClients(String description, List<Thread> clients)
      throws InterruptedException {
    waitUntil(description, () -> clients.stream().noneMatch(Thread::isAlive));
  }

  private boolean hasPublished(String address, long timeMillis) throws InterruptedException {
    for (View view : View.values()) {
      if (fetchLatestWindow(address, view)
          .filter(json -> Json.getMillis(Json.parse(json), "window_end") >= timeMillis)
          .isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private Optional<String> fetchLatestWindow(String address, View view)
      throws InterruptedException {
    return fetchBody(address, "/v1/views/" + view.getTopic() + "/windows/latest");
  }

  private Optional<String> fetchBody(String address, String path) throws InterruptedException {
    try {
      var response = session.send(session.createRequest(address, path));
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /**
   * Records a wait above {@link #RECOVERY_TIMEOUT_MILLIS} as an error, but continues it until
   * {@link #FINAL_TIMEOUT_MILLIS} after the load, so that a late result is not reported as lost.
   */
  private void waitUntil(String description, Condition condition) throws InterruptedException {
    if (!pollCondition(condition, System.currentTimeMillis() + RECOVERY_TIMEOUT_MILLIS)) {
      session.record(new Entry.ClientError("recorder", "timeout while waiting for " + description));
      if (!pollCondition(condition, session.getLoadEndMillis() + FINAL_TIMEOUT_MILLIS)) {
        session.record(new Entry.ClientError("recorder", "stopped waiting for " + description));
      }
    }
  }

  private static boolean pollCondition(Condition condition, long deadlineMillis)
      throws InterruptedException {
    while (!condition.isMet()) {
      if (System.currentTimeMillis() > deadlineMillis) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }
}
