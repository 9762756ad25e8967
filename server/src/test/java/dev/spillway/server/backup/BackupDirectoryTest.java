package dev.spillway.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.StateListener;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.server.node.DataDirectory;
import dev.spillway.transport.Address;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes backups of a state whose chunks are unused jars, which expire after a minute. */
class BackupDirectoryTest {
  private static final int CHUNK_BYTES = 700_000;
  private static final Map<Integer, Address> SEEDS =
      Map.of(0, new Address("localhost", 1), 1, new Address("localhost", 2));

  @TempDir private Path root;
  private SequencerState state = createState(1);
  private long timeMillis = 1_000_000;
  private int chunkCount;

  @Test
  void copiesOnlyNewChunksAndDeletesExpiredOnes() throws IOException {
    List<Long> first = addChunks(4);
    assertThat(backUp()).isEqualTo(first);
    timeMillis += 30_000;
    List<Long> second = addChunks(1);
    assertThat(backUp()).isEqualTo(second);

    timeMillis += 30_000;
    applyCommand(state, new Command.Barrier());
    assertThat(backUp()).isEmpty();

    assertThat(openBackup().getSummary().chunkCount()).isEqualTo(1);
    assertThat(listChunkFiles()).hasSize(1);
  }

  @Test
  void rewritesAFileThatIsMostlyExpired() throws IOException {
    addChunks(3);
    timeMillis += 30_000;
    addChunks(1);
    backUp();

    timeMillis += 30_000;
    applyCommand(state, new Command.Barrier());
    assertThat(backUp()).isEmpty();

    assertThat(openBackup().getSummary().chunkCount()).isEqualTo(1);
    assertThat(Files.size(listChunkFiles().getFirst())).isLessThan(2 * CHUNK_BYTES);
  }

  @Test
  void anInterruptedBackupLeavesThePreviousOneAndItsProgress() throws IOException {
    addChunks(2);
    backUp();
    BackupSummary previous = openBackup().getSummary();
    timeMillis += 60_000;
    List<Long> added = addChunks(4);

    try (BackupDirectory directory = new BackupDirectory(root.resolve("backup"));
        var update = directory.startUpdate(directory.verifyChunks(), state.encodeSnapshot())) {
      BackupDirectory.Batch batch = update.listMissingBatches().getFirst();
      update.writeBatch(batch, createContents(batch.chunkIds()));
    }

    assertThat(openBackup().getSummary()).isEqualTo(previous);
    assertThat(backUp()).isEqualTo(added.subList(2, 4));
    assertThat(openBackup().getSummary().chunkCount()).isEqualTo(4);
  }

  @Test
  void aDamagedFileIsRefusedByNameAndRepairedByTheNextBackup() throws IOException {
    List<Long> chunkIds = addChunks(3);
    backUp();
    Path file = listChunkFiles().getFirst();

    flipMiddleByte(file);

    assertThatThrownBy(this::openBackup).hasMessageStartingWith(file + " is damaged");
    assertThat(backUp()).containsExactly(chunkIds.get(1));
    assertThat(openBackup().getSummary().chunkCount()).isEqualTo(3);
  }

  @Test
  void anIncompleteBackupIsRefusedByName() throws IOException {
    addChunks(2);
    backUp();
    Path file = listChunkFiles().getFirst();
    Path manifest = file.resolveSibling("manifest");

    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
    assertThatThrownBy(this::openBackup).hasMessageStartingWith(file + " is damaged");
    Files.delete(file);
    assertThatThrownBy(this::openBackup).hasMessageStartingWith(file + " is missing");
    flipMiddleByte(manifest);
    assertThatThrownBy(this::openBackup).hasMessageStartingWith(manifest + " is damaged");
    Files.delete(manifest);
    assertThatThrownBy(this::openBackup).hasMessageStartingWith(manifest + " is missing");
  }

  @Test
  void neverReplacesTheBackupOfAnotherCluster() throws IOException {
    addChunks(1);
    backUp();

    state = createState(2);

    assertThatThrownBy(this::backUp).hasMessageContaining("backup of cluster 0000000000000001");
    assertThat(openBackup().getSummary().chunkCount()).isEqualTo(1);
  }

  @Test
  void refusesADirectoryThatHasAnotherUse() throws IOException {
    Files.createFile(root.resolve("notes.txt"));

    assertThatThrownBy(() -> new BackupDirectory(root)).hasMessageContaining("contains notes.txt");
  }

  @Test
  void allSeedsOfARestoreMustHaveTheSameBackup() throws IOException {
    addChunks(1);
    backUp();
    long clusterId = createCluster(Optional.empty()).getClusterId();

    assertThat(createCluster(Optional.empty()).getClusterId()).isNotEqualTo(clusterId);
    assertThat(createCluster(Optional.of(clusterId)).getClusterId()).isEqualTo(clusterId);
    addChunks(1);
    backUp();
    assertThatThrownBy(() -> createCluster(Optional.of(clusterId)))
        .hasMessageContaining("give every node the same backup");
  }

  @Test
  void aRestoreOverwritesOnlyAnInterruptedRestore() throws IOException {
    addChunks(1);
    backUp();
    Path target = root.resolve("node");
    RestoredCluster cluster = createCluster(Optional.empty());
    Path file = listChunkFiles().getFirst();

    flipMiddleByte(file);
    assertThatThrownBy(() -> cluster.prepareNode(0, target)).hasMessageContaining("is damaged");
    assertThatThrownBy(() -> DataDirectory.lock(target, "node 0"))
        .hasMessageContaining("belongs to restore");
    flipMiddleByte(file);
    cluster.prepareNode(0, target);

    assertThat(RestoreSource.open(List.of(target)).getSummary().chunkCount()).isEqualTo(1);
    for (Path used : List.of(target, root.resolve("backup"))) {
      assertThatThrownBy(() -> cluster.prepareNode(0, used)).hasMessageContaining("is not empty");
    }
  }

  private RestoredCluster createCluster(Optional<Long> clusterId) throws IOException {
    return new RestoredCluster(openBackup(), SEEDS, clusterId);
  }

  private RestoreSource openBackup() throws IOException {
    return RestoreSource.open(List.of(root.resolve("backup")));
  }

  /** Returns the chunks that were read from the cluster. */
  private List<Long> backUp() throws IOException {
    List<Long> readIds = new ArrayList<>();
    try (BackupDirectory directory = new BackupDirectory(root.resolve("backup"));
        var update = directory.startUpdate(directory.verifyChunks(), state.encodeSnapshot())) {
      for (BackupDirectory.Batch batch : update.listMissingBatches()) {
        update.writeBatch(batch, createContents(batch.chunkIds()));
        readIds.addAll(batch.chunkIds());
      }
      update.commit();
    }
    return readIds;
  }

  private List<Path> listChunkFiles() throws IOException {
    try (Stream<Path> files = Files.list(root.resolve("backup"))) {
      return files.filter(file -> file.getFileName().toString().contains("-result-")).toList();
    }
  }

  private List<Long> addChunks(int count) {
    List<Long> chunkIds = new ArrayList<>();
    while (chunkIds.size() < count) {
      long chunkId = ProposalId.create(1, ProposalKind.RESULT, ++chunkCount);
      int checksum =
          BackupManifest.computeChecksum(ByteBuffer.wrap(createContents(List.of(chunkId))));
      ChunkDescriptor chunk = new ChunkDescriptor(chunkId, CHUNK_BYTES, checksum, List.of(), 0);
      applyCommand(state, new Command.StoreJarChunk("jar" + chunkCount, 0, 1, chunk));
      chunkIds.add(chunkId);
    }
    return chunkIds;
  }

  private static byte[] createContents(List<Long> chunkIds) {
    ByteArrayOutputStream contents = new ByteArrayOutputStream();
    for (long chunkId : chunkIds) {
      byte[] content = new byte[CHUNK_BYTES];
      new Random(chunkId).nextBytes(content);
      contents.writeBytes(content);
    }
    return contents.toByteArray();
  }

  private SequencerState createState(long clusterId) {
    SequencerState created = new SequencerState();
    applyCommand(
        created, new Command.Initialize(clusterId, ClusterSettings.forNodeCount(1), List.of()));
    return created;
  }

  private void applyCommand(SequencerState target, Command command) {
    target.apply(
        new SequencerEntry(timeMillis, List.of(Proposal.create(ProposalId.LEADER, command))),
        StateListener.NONE);
  }

  private static void flipMiddleByte(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
