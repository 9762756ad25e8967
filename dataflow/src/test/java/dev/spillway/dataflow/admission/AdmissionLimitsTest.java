package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.admission.AdmissionLimits.TableLoad;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.log.state.command.Refusal;
import org.junit.jupiter.api.Test;

class AdmissionLimitsTest {
  private static final long DISK_QUOTA_BYTES = 100_000_000;
  private static final int TABLE_ID = 0;
  private static final int OTHER_TABLE_ID = 1;

  private final AdmissionLimits limits = new AdmissionLimits(4_000, 1_000_000, 50);
  private final MemoryUsage usage = new MemoryUsage();
  private final TableLoad load = new TableLoad(3, TABLE_ID, "orders", usage);

  @Test
  void acceptsUpToEveryLimit() {
    addPinnedBytes(TABLE_ID, 1_000_000);
    usage.addKeyCount(TABLE_ID, 50);

    assertThat(findOverloadReason(TABLE_ID)).isEmpty();
    assertThat(limits.findDelayRefusal(load, 4_000)).isEmpty();
    assertThat(limits.findBacklogRefusal(load, 3_000, false)).isEmpty();
    assertThat(limits.findBacklogRefusal(load, 1_000, true)).isEmpty();
  }

  @Test
  void namesTheTableAndTheExceededLimit() {
    usage.addKeyCount(TABLE_ID, 51);
    assertThat(findOverloadReason(TABLE_ID)).contains("table orders", "limit of 50 keys", "node 3");
    addPinnedBytes(TABLE_ID, 1_000_001);
    assertThat(findOverloadReason(TABLE_ID))
        .contains("table orders", "memory limit of 1000000 bytes", "node 3");
    assertThat(limits.findOverload(load, DISK_QUOTA_BYTES).orElseThrow().isClusterWide()).isTrue();
    assertThat(limits.findDelayRefusal(load, 4_001).orElseThrow().reason())
        .contains("table orders", "delayed by 4001 ms");
    assertThat(limits.findBacklogRefusal(load, 3_001, false).orElseThrow().reason())
        .contains("table orders", "backlog of 3001 ms");
    assertThat(limits.findBacklogRefusal(load, 1_001, true)).isPresent();
  }

  @Test
  void stateAboveTheMemoryLimitIsRefusedOnlyIfItCannotBeSpilled() {
    usage.addMemory(TABLE_ID, 1_200_000, 0, false);
    usage.addSpilledBytes(TABLE_ID, 50_000_000);
    usage.addSharedBytes(5_000_000);
    assertThat(findOverloadReason(TABLE_ID)).isEmpty();

    usage.addMemory(TABLE_ID, 1_200_000, 1_200_000, true);
    assertThat(findOverloadReason(TABLE_ID)).contains("memory limit", "no space for temporary");
  }

  @Test
  void aTableWithinItsShareIsNotRefusedForAnother() {
    addPinnedBytes(TABLE_ID, 500_000);
    addPinnedBytes(OTHER_TABLE_ID, 5_000_000);
    assertThat(findOverloadReason(TABLE_ID)).isEmpty();
    assertThat(findOverloadReason(OTHER_TABLE_ID)).contains("memory limit");

    addPinnedBytes(TABLE_ID, 1);
    assertThat(findOverloadReason(TABLE_ID)).contains("memory limit");
  }

  @Test
  void aTableMayUseWhatTheOthersLeave() {
    addPinnedBytes(TABLE_ID, 900_000);
    addPinnedBytes(OTHER_TABLE_ID, 100_000);
    assertThat(findOverloadReason(TABLE_ID)).isEmpty();

    addPinnedBytes(OTHER_TABLE_ID, 1);
    assertThat(findOverloadReason(TABLE_ID)).contains("memory limit");
  }

  @Test
  void stateAboveTheDiskQuotaRefusesOnlyItsTable() {
    addPinnedBytes(OTHER_TABLE_ID, 1_000);
    usage.addSpilledBytes(TABLE_ID, 2 * DISK_QUOTA_BYTES);

    assertThat(findOverloadReason(TABLE_ID)).contains("disk quota is " + DISK_QUOTA_BYTES);
    assertThat(findOverloadReason(OTHER_TABLE_ID)).isEmpty();
  }

  @Test
  void aResultThatWaitsForDiskSpaceRefusesOnlyItsTable() {
    usage.addPausedOutput(TABLE_ID, "wide_rows");

    assertThat(findOverloadReason(TABLE_ID)).contains("wide_rows wait for disk space");
    assertThat(findOverloadReason(OTHER_TABLE_ID)).isEmpty();
  }

  @Test
  void aSpilledTableIsRefusedOnceItsLaterInputWouldPassTheDelayLimit() {
    assertThat(limits.findSpillRefusal(load, 2_000, () -> 100)).isEmpty();

    usage.addSpilledBytes(TABLE_ID, 1);

    assertThat(limits.findSpillRefusal(load, 1_999, () -> 100)).isEmpty();
    assertThat(limits.findSpillRefusal(load, 2_000, () -> 0.5)).isEmpty();
    Refusal refusal = limits.findSpillRefusal(load, 2_000, () -> 1).orElseThrow();
    assertThat(refusal.reason()).contains("backlog of 4000 ms");
    assertThat(refusal.isClusterWide()).isTrue();
  }

  private void addPinnedBytes(int tableId, long byteCount) {
    usage.addMemory(tableId, byteCount, byteCount, false);
  }

  private String findOverloadReason(int tableId) {
    return limits
        .findOverload(new TableLoad(3, tableId, "orders", usage), DISK_QUOTA_BYTES)
        .map(Refusal::reason)
        .orElse("");
  }
}
