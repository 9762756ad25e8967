package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.admission.AdmissionLimits.TableLoad;
import dev.spillway.engine.StateSize;
import dev.spillway.log.state.Refusal;
import org.junit.jupiter.api.Test;

class AdmissionLimitsTest {
  private static final long DISK_QUOTA_BYTES = Long.MAX_VALUE;
  private static final long HUGE_LIMIT = 1L << 40;

  private final AdmissionLimits limits = new AdmissionLimits(4_000, 1_000_000, 50, 500_000);
  private final AdmissionLimits hugeLimits =
      new AdmissionLimits(4_000, HUGE_LIMIT, 50, HUGE_LIMIT / 2);

  @Test
  void acceptsUpToEveryLimit() {
    TableLoad load = createLoad(createTable(1_000_000, 50));

    assertThat(limits.findOverload(load, DISK_QUOTA_BYTES)).isEmpty();
    assertThat(limits.findDelayRefusal(load, 4_000)).isEmpty();
    assertThat(limits.findBacklogRefusal(load, 3_000, false)).isEmpty();
    assertThat(limits.findBacklogRefusal(load, 1_000, true)).isEmpty();
  }

  @Test
  void namesTheTableAndTheExceededLimit() {
    assertThat(findOverloadReason(limits, createTable(1_000_001, 0)))
        .contains("table orders", "memory limit of 1000000 bytes", "node 3");
    assertThat(findOverloadReason(limits, createTable(0, 51)))
        .contains("table orders", "limit of 50 keys", "node 3");
    TableLoad idle = createLoad(TableSize.EMPTY);
    assertThat(limits.findDelayRefusal(idle, 4_001).orElseThrow().reason())
        .contains("table orders", "delayed by 4001 ms");
    assertThat(limits.findBacklogRefusal(idle, 3_001, false).orElseThrow().reason())
        .contains("table orders", "backlog of 3001 ms");
    assertThat(limits.findBacklogRefusal(idle, 1_001, true)).isPresent();
  }

  @Test
  void aTableWithinItsShareIsNotRefusedForAnother() {
    TableSize wide = createTable(5_000_000, 1_000).combine(createBuffers(0, 5_000_000));
    TableLoad load = createLoad(createBuffers(100_000, 200_000), wide);

    assertThat(limits.findOverload(load, DISK_QUOTA_BYTES)).isEmpty();
    assertThat(limits.findReservationRefusal(load)).isEmpty();
    assertThat(limits.findLargeBatchRefusal(load, new StateSize(50_000, 1, 0))).isEmpty();
    assertThat(findOverloadReason(limits, createTable(500_001, 1), wide)).contains("memory limit");
  }

  @Test
  void aTableMayUseWhatTheOthersLeave() {
    assertThat(findOverloadReason(limits, createTable(900_000, 1), createTable(100_000, 1)))
        .isEmpty();
    assertThat(findOverloadReason(limits, createTable(900_000, 1), createTable(100_001, 1)))
        .contains("memory limit");
  }

  @Test
  void sharedBuffersCountAgainstTheLargestTable() {
    TableLoad load = createLoad(createTable(2, 1), createTable(1, 1));
    load.usage().addSharedBytes(1_000_000);

    assertThat(limits.findOverload(load, DISK_QUOTA_BYTES).orElseThrow().isClusterWide()).isTrue();
    assertThat(limits.findOverload(new TableLoad(3, 1, "other", 2, load.usage()), DISK_QUOTA_BYTES))
        .isEmpty();
  }

  @Test
  void countsReservedStateTwiceTowardTheMemoryLimit() {
    assertThat(limits.findReservationRefusal(createLoad(createBuffers(400_000, 300_000))))
        .isEmpty();
    assertThat(
            limits
                .findReservationRefusal(createLoad(createBuffers(400_000, 300_001)))
                .orElseThrow()
                .reason())
        .contains("not aggregated yet", "memory limit of 1000000 bytes", "node 3");
  }

  @Test
  void theLargestBatchWaitsUntilMostMemoryIsFree() {
    StateSize largest = new StateSize(500_000, 1, 0);

    assertThat(limits.findOversizeReason(largest)).isEmpty();
    assertThat(limits.findOversizeReason(new StateSize(500_001, 1, 0))).isPresent();
    assertThat(limits.findLargeBatchRefusal(createLoad(createBuffers(250_000, 0)), largest))
        .isEmpty();
    assertThat(limits.findLargeBatchRefusal(createLoad(createBuffers(250_000, 1)), largest))
        .isPresent();
  }

  @Test
  void limitsOneOpenTableWhateverTheMemoryLimit() {
    TableSize full = createTable(AdmissionLimits.MAX_TABLE_BYTES, 1);
    TableSize oversized = createTable(AdmissionLimits.MAX_TABLE_BYTES + 1, 1);

    assertThat(findOverloadReason(hugeLimits, full.combine(full))).isEmpty();
    assertThat(findOverloadReason(hugeLimits, oversized)).contains("bytes per table");
    assertThat(findOverloadReason(hugeLimits, oversized.toClosed())).isEmpty();
    assertThat(
            hugeLimits.findReservationRefusal(createLoad(full.combine(createBuffers(0, 1 << 20)))))
        .isPresent();
  }

  private static String findOverloadReason(AdmissionLimits limits, TableSize... sizes) {
    return limits.findOverload(createLoad(sizes), DISK_QUOTA_BYTES).map(Refusal::reason).orElse("");
  }

  /** Returns the load of the first of several tables. */
  private static TableLoad createLoad(TableSize... sizes) {
    MemoryUsage usage = new MemoryUsage();
    for (int tableId = 0; tableId < sizes.length; tableId++) {
      usage.add(tableId, sizes[tableId]);
    }
    return new TableLoad(3, 0, "orders", sizes.length, usage);
  }

  private static TableSize createTable(long byteCount, long keyCount) {
    return TableSize.forTable(new StateSize(byteCount, byteCount, 0), keyCount);
  }

  private static TableSize createBuffers(long memoryBytes, long reservedBytes) {
    return new TableSize(memoryBytes, reservedBytes, 0, 0, 0);
  }
}
