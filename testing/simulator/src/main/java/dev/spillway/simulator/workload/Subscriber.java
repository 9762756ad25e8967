package dev.spillway.simulator.workload;

import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultStream;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.World;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** A client that reads one result stream from its beginning, changing node at every poll. */
public final class Subscriber {
  private static final int POLL_INTERVAL_MILLIS = 200;
  private static final ThreadLocal<BufferSupplier> BUFFERS =
      ThreadLocal.withInitial(BufferSupplier::create);

  private final World world;
  private final Cluster cluster;
  private final int streamId;
  private final Set<Integer> readPartitions = new HashSet<>();

  /** The end of the last window that has been read completely. */
  private long positionMillis;

  public Subscriber(World world, Cluster cluster, int streamId) {
    this.world = world;
    this.cluster = cluster;
    this.streamId = streamId;
  }

  public int getStreamId() {
    return streamId;
  }

  /** Polls for the rest of the run. */
  public void start() {
    world.pick(cluster.getMachines()).findNode().ifPresent(this::readNextWindow);
    world.runAfter(0, 2 * POLL_INTERVAL_MILLIS, this::start);
  }

  /** Returns whether {@code node} has published nothing that this subscriber has not read. */
  public boolean hasCaughtUp(NodeProcess node, long untilMillis) {
    return hasRead(untilMillis) || listUnreadWindows(node).isEmpty();
  }

  /** Returns whether the window that contains {@code millis} has been read. */
  public boolean hasRead(long millis) {
    return positionMillis > millis;
  }

  private List<PublishedWindows> listUnreadWindows(NodeProcess node) {
    return node.getLog()
        .getState()
        .getResults()
        .findStream(streamId)
        .map(
            (ResultStream stream) ->
                stream.getEntriesFrom(entry -> entry.startMillis() >= positionMillis))
        .orElse(List.of());
  }

  private void readNextWindow(NodeProcess node) {
    List<PublishedWindows> unread = node.isServing() ? listUnreadWindows(node) : List.of();
    if (unread.isEmpty()) {
      return;
    }
    PublishedWindows window = unread.getFirst();
    for (int partition = 0; partition < window.parts().size(); partition++) {
      readPart(node, window, partition);
    }
  }

  private void readPart(NodeProcess node, PublishedWindows window, int partition) {
    List<PublishedWindows.Chunk> chunks = window.parts().get(partition).chunks();
    if (chunks.isEmpty()) {
      receiveRows(node, window, partition, List.of());
    }
    Map<Long, List<String>> rowsByOffset = new TreeMap<>();
    for (PublishedWindows.Chunk chunk : chunks) {
      node.call(
          log -> log.readChunk(chunk.chunkId()),
          content -> {
            rowsByOffset.put(chunk.baseOffset(), decodeRows(content));
            if (rowsByOffset.size() == chunks.size()) {
              receiveRows(
                  node,
                  window,
                  partition,
                  rowsByOffset.values().stream().flatMap(List::stream).toList());
            }
          });
    }
  }

  private void receiveRows(
      NodeProcess node, PublishedWindows window, int partition, List<String> rows) {
    world.history().record(checker -> checker.onRowsRead(window, partition, rows));
    if (window.startMillis() >= positionMillis
        && readPartitions.add(partition)
        && readPartitions.size() == window.parts().size()) {
      readPartitions.clear();
      positionMillis = window.getEndMillis();
      readNextWindow(node);
    }
  }

  private static List<String> decodeRows(ByteBuffer chunk) {
    List<String> rows = new ArrayList<>();
    for (RecordBatch batch : MemoryRecords.readableRecords(chunk.slice()).batches()) {
      try (var records = batch.streamingIterator(BUFFERS.get())) {
        records.forEachRemaining(
            record -> rows.add(StandardCharsets.UTF_8.decode(record.value()).toString()));
      }
    }
    return rows;
  }
}
