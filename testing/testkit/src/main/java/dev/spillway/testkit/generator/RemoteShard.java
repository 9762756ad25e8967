package dev.spillway.testkit.generator;

import dev.spillway.testkit.context.RunClock;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The coordinator's proxy for a shard in a {@link GeneratorProcess}. */
public final class RemoteShard implements Shard {
  private final ShardChannel channel;

  /** The generator's {@link System#nanoTime} minus this process's. */
  private long clockOffsetNanos;

  public RemoteShard(Socket socket, ShardAssignment assignment) throws IOException {
    channel = new ShardChannel(socket);
    channel.sendJson(assignment);
  }

  /** Also estimates the generator's clock, to within half of the shortest round trip. */
  @Override
  public void awaitReady() throws IOException {
    long shortestRoundTripNanos = Long.MAX_VALUE;
    for (int index = 0; index < ShardChannel.CLOCK_PROBE_COUNT; index++) {
      long sendNanos = System.nanoTime();
      channel.sendLong(index);
      long remoteNanos = channel.input.readLong();
      long roundTripNanos = System.nanoTime() - sendNanos;
      if (roundTripNanos < shortestRoundTripNanos) {
        shortestRoundTripNanos = roundTripNanos;
        clockOffsetNanos = remoteNanos - (sendNanos + roundTripNanos / 2);
      }
    }
  }

  @Override
  public void start(RunClock clock) throws IOException {
    channel.sendLong(clock.startNanos() + clockOffsetNanos);
    channel.sendLong(clock.startEpochMicros());
  }

  @Override
  public SendSummary awaitAcknowledgements() throws IOException {
    return channel.receiveJson(SendSummary.class);
  }

  @Override
  public List<List<EventRange>> listRanges(List<Long> windowStarts) throws IOException {
    channel.sendJson(windowStarts);
    List<List<EventRange>> ranges = new ArrayList<>();
    while (ranges.size() < windowStarts.size()) {
      ranges.add(EventRange.readList(channel.input));
    }
    return ranges;
  }

  @Override
  public Map<Integer, DelayHistograms> computeDelays(List<WindowTiming> windows)
      throws IOException {
    channel.sendJson(windows);
    Map<Integer, DelayHistograms> delaysBySecond = new HashMap<>();
    for (int remaining = channel.input.readInt(); remaining > 0; remaining--) {
      DelayHistograms delays = DelayHistograms.createEmpty();
      delaysBySecond.put(channel.input.readInt(), delays);
      delays.addFrom(channel.input);
    }
    return delaysBySecond;
  }

  @Override
  public List<IngestTotals> computeIngestTotals(IngestTotals.Query query) throws IOException {
    channel.sendJson(query);
    return List.of(channel.receiveJson(IngestTotals[].class));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
