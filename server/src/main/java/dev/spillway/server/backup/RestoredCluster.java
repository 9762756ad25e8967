package dev.spillway.server.backup;

import dev.spillway.codec.WireWriter;
import dev.spillway.log.backup.ChunkFileWriter;
import dev.spillway.log.consensus.identity.ClusterFounder;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.node.DataDirectory;
import dev.spillway.server.node.Node;
import dev.spillway.transport.Address;
import dev.spillway.transport.Disk;
import dev.spillway.transport.FileDisk;
import dev.spillway.transport.ReadOnlyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;

/**
 * Prepares the data directories of a cluster that continues from a {@link RestoreSource}. Each seed
 * gets its share of the chunks. The first one also gets the state, and sends it to the others.
 *
 * <p>The seeds may be prepared on separate machines, so they must agree on the cluster id, the
 * source and their own number. The low bits of the id are a checksum of all three.
 */
public final class RestoredCluster {
  public static final int FIRST_NODE_ID = 0;

  private static final long CHECKSUM_MASK = (1 << 20) - 1;

  /** A directory has this owner until it is complete, so that no node starts on a part. */
  private static final String UNFINISHED_OWNER = "restore";

  private static final String NODE_OWNER_PREFIX = "node ";

  private final RestoreSource source;
  private final SequencerState state;
  private final Map<Integer, Address> seeds;

  /**
   * Takes over the state of {@code source}.
   *
   * @param expectedId the id that the first seed's restore has created, or empty to create one
   */
  public RestoredCluster(
      RestoreSource source, Map<Integer, Address> seeds, Optional<Long> expectedId) {
    this.source = source;
    this.seeds = seeds;
    state = source.getState();
    long clusterId =
        addChecksum(
            expectedId.orElseGet(() -> ClusterFounder.createClusterId(new SecureRandom())),
            state,
            seeds.size());
    if (expectedId.isPresent() && expectedId.get() != clusterId) {
      throw new ConfigurationException(
          "--cluster-id %016x was not created for %s and %d seeds; give every node the same backup and cluster.seeds"
              .formatted(expectedId.get(), source.getSummary().formatText(), seeds.size()));
    }
    state.startRestoredCluster(clusterId, seeds, System.currentTimeMillis());
  }

  private static long addChecksum(long clusterId, SequencerState state, int seedCount) {
    long randomBits = clusterId & ~CHECKSUM_MASK;
    WireWriter input = new WireWriter().writeLong(randomBits).writeLong(state.getClusterId());
    input.writeLong(state.getEntryCount()).writeInt(seedCount);
    return randomBits | (BackupManifest.computeChecksum(input.toBuffer()) & CHECKSUM_MASK) | 1;
  }

  public long getClusterId() {
    return state.getClusterId();
  }

  /** Throws unless {@code path} is free of data, or holds an interrupted restore. */
  public static void checkTarget(Path path) throws IOException {
    if (Files.exists(path)) {
      try (DataDirectory directory = DataDirectory.lockForAnyOwner(path)) {
        checkUnused(path, directory);
      }
    }
  }

  private static void checkUnused(Path path, DataDirectory directory) throws IOException {
    String owner = directory.findOwner().orElse(NODE_OWNER_PREFIX);
    boolean hasFiles =
        !new ReadOnlyDisk(directory.resolve(Node.RAFT_DIRECTORY)).listFiles().isEmpty()
            || !new ReadOnlyDisk(directory.resolve(Node.CHUNK_DIRECTORY)).listFiles().isEmpty();
    if (!owner.equals(UNFINISHED_OWNER) && (hasFiles || !owner.startsWith(NODE_OWNER_PREFIX))) {
      throw new IOException(path + " is not empty; move it away, or choose another directory");
    }
  }

  /** Fills and syncs the data directory of the seed {@code nodeId}. */
  public void prepareNode(int nodeId, Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.lockForAnyOwner(path)) {
      checkUnused(path, directory);
      directory.setOwner(UNFINISHED_OWNER);
      Disk raftDisk = openEmptyDisk(directory.resolve(Node.RAFT_DIRECTORY));
      try (ChunkFileWriter writer =
          new ChunkFileWriter(openEmptyDisk(directory.resolve(Node.CHUNK_DIRECTORY)), "")) {
        for (ChunkDescriptor chunk : state.getChunks().listReferenced()) {
          if (chunk.replicas().contains(nodeId)) {
            writer.writeChunk(chunk, source.getChunks().readChunk(chunk));
          }
        }
        writer.finishFiles();
      }
      ClusterFounder.prepareDisk(
          raftDisk,
          nodeId,
          getClusterId(),
          seeds,
          Optional.of(state).filter(_ -> nodeId == FIRST_NODE_ID));
      directory.setOwner(NODE_OWNER_PREFIX + nodeId);
    }
  }

  private static Disk openEmptyDisk(Path path) throws IOException {
    Disk disk = new FileDisk(path);
    for (String name : disk.listFiles()) {
      disk.delete(name);
    }
    return disk;
  }
}
