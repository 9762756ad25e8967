package dev.spillway.log.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Address;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlierClusterRecordTest {
  private static final Address SEED = new Address("node", 7_070);

  /**
   * Each letter of {@code history} ends a branch, by growth or a recovery. The first branch is 1.
   */
  @ParameterizedTest
  @CsvSource({
    "'', 1, []",
    "g, 1, []",
    "gg, 1, []",
    "r, 2, [1]",
    "grg, 3, [1]",
    "rgrg, 4, '[1, 2]'"
  })
  void branchesThatAreLinkedByGrowthBecomeOneCluster(
      String history, long expectedId, String expectedPredecessors) {
    WireWriter writer = new WireWriter().writeVarLong(9);
    writer.writeLong(1).writeLong(history.length() + 1).writeLong(0).writeVarInt(history.length());
    for (int index = 0; index < history.length(); index++) {
      writer.writeLong(index + 1).writeLong(1_000).writeBoolean(history.charAt(index) == 'r');
    }
    SEED.writeTo(writer.writeBoolean(true));
    writer.writeLong(77).writeBoolean(true).writeList(List.of(SEED), Address::writeTo);

    EarlierClusterRecord record =
        EarlierClusterRecord.readFrom(new WireReader(writer.toBuffer()), 3);

    assertThat(record.clusterId()).isEqualTo(expectedId);
    assertThat(record.predecessorIds()).hasToString(expectedPredecessors);
    assertThat(record.sequence()).isEqualTo(9);
    assertThat(record.isRecoveryOptionUsed()).isTrue();
    assertThat(record.seeds()).contains(List.of(SEED));
  }
}
