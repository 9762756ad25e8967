package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.FraudScorer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs one shard of a load for a coordinator in another process. See {@link RemoteShard}. */
public final class GeneratorProcess {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final long RECONNECT_MILLIS = 200;

  private GeneratorProcess() {}

  /** Joins the coordinator, waiting up to {@code joinTimeout} for it, and returns after the run. */
  public static void runShard(
      InetSocketAddress coordinator,
      Duration joinTimeout,
      Target target,
      @Nullable FraudScorer scorer)
      throws IOException, InterruptedException {
    try (ShardChannel channel = new ShardChannel(connect(coordinator, joinTimeout));
        LocalShard shard =
            new LocalShard(
                channel.receiveJson(ShardAssignment.class),
                target,
                scorer,
                Runtime.getRuntime().availableProcessors())) {
      shard.awaitReady();
      for (int index = 0; index < ShardChannel.CLOCK_PROBE_COUNT; index++) {
        channel.input.readLong();
        channel.sendLong(System.nanoTime());
      }
      shard.start(new RunClock(channel.input.readLong(), channel.input.readLong()));
      channel.sendJson(shard.awaitAcknowledgements());

      List<Long> windowStarts = List.of(channel.receiveJson(Long[].class));
      for (List<EventRange> ranges : shard.listRanges(windowStarts)) {
        EventRange.writeList(ranges, channel.output);
      }
      channel.output.flush();
      OracleWorker.run(coordinator, scorer);

      Map<Integer, DelayHistograms> delays =
          shard.computeDelays(List.of(channel.receiveJson(WindowTiming[].class)));
      channel.output.writeInt(delays.size());
      for (Map.Entry<Integer, DelayHistograms> entry : delays.entrySet()) {
        channel.output.writeInt(entry.getKey());
        entry.getValue().writeTo(channel.output);
      }
      channel.output.flush();
      channel.sendJson(shard.computeIngestTotals(channel.receiveJson(IngestTotals.Query.class)));
    }
  }

  private static Socket connect(InetSocketAddress coordinator, Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(coordinator, CONNECT_TIMEOUT_MILLIS);
        return socket;
      } catch (IOException e) {
        socket.close();
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new IOException(
              "cannot connect to the coordinator at %s within %d s"
                  .formatted(coordinator, timeout.toSeconds()),
              e);
        }
        Thread.sleep(RECONNECT_MILLIS);
      }
    }
  }
}
