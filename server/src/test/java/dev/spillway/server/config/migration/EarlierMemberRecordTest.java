package dev.spillway.server.config.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireWriter;
import dev.spillway.log.consensus.identity.ClusterFounder;
import dev.spillway.log.consensus.message.MemberAddresses;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Address;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierMemberRecordTest {
  private static final Address ADDRESS = Address.parse("127.0.0.1:7070");
  private static final Map<Integer, Address> SOLE = Map.of(0, ADDRESS);
  private static final Map<Integer, Address> GROWN = Map.of(0, ADDRESS, 1, ADDRESS);

  @TempDir private Path root;

  @Test
  void soleDirectoryIsOutdatedIfTheRecordListsAnotherMember() throws IOException {
    writeEarlierFile("data/raft", SOLE);
    assertThat(isOutdated()).isFalse();
    writeEarlierFile("data.members", SOLE);
    assertThat(isOutdated()).isFalse();

    writeEarlierFile("data.members", GROWN);
    assertThat(isOutdated()).isTrue();

    writeEarlierFile("data/raft", GROWN);
    assertThat(isOutdated()).isFalse();
  }

  @Test
  void damagedRecordMayListAnotherMember() throws IOException {
    writeEarlierFile("data/raft", SOLE);
    Files.writeString(Files.createDirectory(root.resolve("data.members")).resolve("cluster"), "x");

    assertThat(isOutdated()).isTrue();
  }

  @Test
  void recordDoesNotApplyToTheCurrentFormat() throws IOException {
    writeEarlierFile("data.members", GROWN);
    ClusterFounder.prepareDisk(
        new FileDisk(root.resolve("data/raft")), 0, 1, SOLE, Optional.empty());

    assertThat(isOutdated()).isFalse();
  }

  private boolean isOutdated() {
    return new EarlierMemberRecord(root.resolve("data")).isDataDirectoryOutdated(0);
  }

  /** Appends a record of version 1. */
  private void writeEarlierFile(String directory, Map<Integer, Address> members)
      throws IOException {
    WireWriter writer = new WireWriter();
    new MemberAddresses(members.size(), members).writeTo(writer);
    DiskRecord record = DiskRecord.create(1, List.of(writer.writeSignedVarLong(-1).toBuffer()));
    try (DiskFile file = new FileDisk(root.resolve(directory)).open("cluster")) {
      file.write(file.getSize(), record.bytes());
    }
  }
}
