package dev.spillway.log.config;

import dev.spillway.codec.Release;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.transport.Address;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings of one node's log.
 *
 * @param seeds the internal address of each node that the cluster was created with, by node id. A
 *     node that is not among them joins through them
 * @param settings used only if this node creates the cluster
 * @param reservedDiskBytes free space that input may not use, kept for results, repair and Raft
 * @param maxEagerCopyBytes the size up to which a chunk's third copy is sent at once. That of a
 *     larger chunk is made only if the second is late, or the chunk lives for over a second
 * @param isAutoInitEnabled whether empty seeds create a cluster without {@code spillway init}
 * @param isRecoveryForced lets this node leave its cluster for a successor that the survivors form
 *     from their best log. Commits that this log lacks are lost
 */
public record LogConfig(
    int nodeId,
    Release release,
    NodeAddresses addresses,
    Map<Integer, Address> seeds,
    ClusterSettings settings,
    Timing timing,
    long reservedDiskBytes,
    long maxEagerCopyBytes,
    int segmentBytes,
    int snapshotInterval,
    SoleNodePolicy soleNodePolicy,
    boolean isAutoInitEnabled,
    boolean isRecoveryForced) {

  public static final long DEFAULT_RESERVED_DISK_BYTES = 512L << 20;
  public static final long DEFAULT_MAX_EAGER_COPY_BYTES = 64 << 10;
  public static final int DEFAULT_SEGMENT_BYTES = 8 << 20;

  /** Raft entries between snapshots: about 20 s under load. A restart replays them. */
  public static final int DEFAULT_SNAPSHOT_INTERVAL = 2_048;

  /**
   * Intervals and timeouts, in milliseconds.
   *
   * @param chunkIntervalMillis the time between a busy node's input chunks
   * @param entryIntervalMillis the longest time that input waits for other nodes' input to share
   *     its entry
   * @param electionTimeoutMillis the silence after which voters replace the leader
   * @param nodeTimeoutMillis the silence or slowness after which a node's work moves to the others
   */
  public record Timing(
      long chunkIntervalMillis,
      long entryIntervalMillis,
      long electionTimeoutMillis,
      long nodeTimeoutMillis) {
    public static final Timing DEFAULT = new Timing(10, 5, 150, 300);

    /** Returns the silence after which the leader fences a node, whose work has long moved. */
    public long getFenceTimeoutMillis() {
      return 32 * nodeTimeoutMillis;
    }

    /** Returns the longest time between a node's messages to the leader. */
    public long getHeartbeatMillis() {
      return Math.clamp(Math.min(nodeTimeoutMillis, electionTimeoutMillis) / 5, 2, 40);
    }

    /** Returns the time between checks of the timeouts. */
    public long getTickMillis() {
      return getHeartbeatMillis() / 2;
    }

    /** Returns the time after which an idle leader sends a message without entries. */
    public long getIdleMillis() {
      return Math.min(nodeTimeoutMillis, electionTimeoutMillis) / 4;
    }
  }

  public LogConfig {
    seeds = Collections.unmodifiableMap(new TreeMap<>(seeds));
  }

  /** Returns whether this node's id is the one that creates a cluster. */
  public boolean hasFounderId() {
    return nodeId == Collections.min(seeds.keySet());
  }

  public static LogConfig withDefaults(
      int nodeId, NodeAddresses addresses, Map<Integer, Address> seeds) {
    return new LogConfig(
        nodeId,
        Release.CURRENT,
        addresses,
        seeds,
        ClusterSettings.forNodeCount(seeds.size()),
        Timing.DEFAULT,
        DEFAULT_RESERVED_DISK_BYTES,
        DEFAULT_MAX_EAGER_COPY_BYTES,
        DEFAULT_SEGMENT_BYTES,
        DEFAULT_SNAPSHOT_INTERVAL,
        SoleNodePolicy.FOLLOW_SEEDS,
        /* isAutoInitEnabled= */ true,
        /* isRecoveryForced= */ false);
  }
}
