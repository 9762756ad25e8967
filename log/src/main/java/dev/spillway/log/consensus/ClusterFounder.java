package dev.spillway.log.consensus;

import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Prepares the Raft directories of a cluster that starts from an existing state, as after a restore
 * or a forced recovery. The cluster has a new id, so no other disk can exchange messages with it.
 */
public final class ClusterFounder {
  private static final int FIRST_TERM = 1;

  private ClusterFounder() {}

  /** Returns a random id. It is never 0, which stands for no cluster. */
  public static long createClusterId(RandomGenerator random) {
    return random.nextLong() | 1;
  }

  /**
   * Makes {@code raftDisk} that of a founding member of the cluster with {@code clusterId}, and
   * syncs it. No Raft replica may be running on it.
   *
   * @param members the internal address of each founding member, by node id
   * @param state present for exactly one member, which becomes the first voter. The others receive
   *     it from that node. It must have {@code clusterId} and {@code members}
   */
  public static void prepareDisk(
      Disk raftDisk,
      int nodeId,
      long clusterId,
      Map<Integer, Address> members,
      Optional<SequencerState> state)
      throws IOException {
    if (state.isPresent()) {
      writeFirstLog(raftDisk, nodeId, clusterId, state.get());
    }
    ClusterFile file = new ClusterFile(raftDisk, members);
    file.load();
    int epoch = state.map(first -> first.getMembership().getEpoch()).orElse(1);
    file.recordCluster(
        ClusterIdentity.forNewCluster(clusterId), new MemberAddresses(epoch, members));
  }

  private static void writeFirstLog(Disk raftDisk, int nodeId, long clusterId, SequencerState state)
      throws IOException {
    if (state.getClusterId() != clusterId) {
      throw new IllegalArgumentException(
          "state has the cluster id %016x, but clusterId is %016x"
              .formatted(state.getClusterId(), clusterId));
    }
    RaftImage image =
        RaftImage.createFromSnapshot(
            VoterId.create(nodeId, 0, 0),
            FIRST_TERM,
            state.getEntryCount(),
            new Snapshot(state.encodeSnapshot(), List.of()));
    SnapshotFiles snapshotFiles =
        new SnapshotFiles(raftDisk, Runnable::run, Runnable::run, new SplittableRandom(clusterId));
    new RaftFileStore(raftDisk, snapshotFiles, image).close();
  }
}
