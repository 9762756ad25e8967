package dev.spillway.log.consensus.identity;

import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.log.consensus.store.RaftFileStore;
import dev.spillway.log.consensus.store.RaftImage;
import dev.spillway.log.consensus.store.Snapshot;
import dev.spillway.log.consensus.store.SnapshotFiles;
import dev.spillway.log.consensus.store.VoterId;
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
   * Makes the empty {@code raftDisk} that of a founding member of the cluster with {@code
   * clusterId}, and syncs it.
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
    ClusterFile file = new ClusterFile(raftDisk, members);
    ClusterIdentity identity = ClusterIdentity.forNewCluster(clusterId);
    if (state.isPresent()) {
      prepareFirstVoter(raftDisk, file, identity, nodeId, FIRST_TERM, state.get());
    } else {
      file.recordCluster(identity, new MemberAddresses(1, members));
    }
  }

  /**
   * Replaces the log on {@code raftDisk} by one that consists of {@code state}, and returns it. The
   * identity is stored first, so that a crash cannot leave that log in the disk's previous cluster.
   */
  static RaftImage prepareFirstVoter(
      Disk raftDisk,
      ClusterFile file,
      ClusterIdentity identity,
      int nodeId,
      int term,
      SequencerState state)
      throws IOException {
    if (state.getClusterId() != identity.clusterId()) {
      throw new IllegalArgumentException(
          "state has the cluster id %016x, expected %s".formatted(state.getClusterId(), identity));
    }
    file.recordCluster(identity, MemberAddresses.of(state.getMembership()));
    RaftImage image =
        RaftImage.createFromSnapshot(
            VoterId.create(nodeId, term, 0),
            term,
            state.getEntryCount(),
            new Snapshot(state.encodeSnapshot(), List.of()));
    SnapshotFiles snapshotFiles =
        new SnapshotFiles(
            raftDisk, Runnable::run, Runnable::run, new SplittableRandom(identity.clusterId()));
    new RaftFileStore(raftDisk, snapshotFiles, image).close();
    return image;
  }
}
