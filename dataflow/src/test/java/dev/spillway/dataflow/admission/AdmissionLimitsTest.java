package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.engine.StateSize;
import dev.spillway.log.state.NodeReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionLimitsTest {
  private final AdmissionLimits admission =
      DataflowConfig.DEFAULT.withMaxMemoryBytes(1000).withMaxKeysPerWindow(50).getAdmissionLimits();

  @Test
  void acceptsUpToEveryLimit() {
    assertThat(admission.findOverloadReason(3, createTable(1000, 50))).isEmpty();
    assertThat(admission.findRefusalReason(30_000, 22_500, List.of(NodeReport.IDLE))).isEmpty();
  }

  @Test
  void namesTheExceededLimitAndItsNode() {
    assertThat(admission.findOverloadReason(3, createTable(1001, 0)))
        .contains("memory limit of 1000 bytes", "node 3");
    assertThat(admission.findOverloadReason(3, createTable(0, 51)))
        .contains("limit of 50 keys", "node 3");
  }

  @Test
  void allowsAShorterBacklogDuringRecovery() {
    AdmissionLimits control = DataflowConfig.DEFAULT.withMaxDelayMillis(4000).getAdmissionLimits();

    assertThat(control.findBacklogReason(2000, false)).isEmpty();
    assertThat(control.findBacklogReason(2000, true)).isPresent();
    assertThat(control.findBacklogReason(1000, true)).isEmpty();
  }

  @Test
  void countsReservedStateTwiceTowardTheMemoryLimit() {
    AdmissionLimits control =
        DataflowConfig.DEFAULT.withMaxMemoryBytes(1_000_000).getAdmissionLimits();

    assertThat(control.findReservationReason(3, createBuffers(400_000, 300_000))).isEmpty();
    assertThat(control.findReservationReason(3, createBuffers(400_000, 300_001)).orElseThrow())
        .contains("not aggregated yet", "memory limit of 1000000 bytes", "node 3");
  }

  @Test
  void theLargestBatchWaitsUntilMostMemoryIsFree() {
    long limit = 1L << 40;
    AdmissionLimits control = DataflowConfig.DEFAULT.withMaxMemoryBytes(limit).getAdmissionLimits();
    StateSize largest = new StateSize(limit / 2, 1, 0);

    assertThat(control.findOversizeReason(largest)).isEmpty();
    assertThat(control.findOversizeReason(new StateSize(limit / 2 + 1, 1, 0))).isPresent();
    assertThat(control.findLargeBatchReason(3, createBuffers(limit / 4, 0), largest)).isEmpty();
    assertThat(control.findLargeBatchReason(3, createBuffers(limit / 4, 1), largest)).isPresent();
  }

  @Test
  void limitsOneOpenTableWhateverTheMemoryLimit() {
    AdmissionLimits large =
        DataflowConfig.DEFAULT.withMaxMemoryBytes(1L << 40).getAdmissionLimits();
    TableSize full = createTable(AdmissionLimits.MAX_TABLE_BYTES, 1);
    TableSize oversized = createTable(AdmissionLimits.MAX_TABLE_BYTES + 1, 1);

    assertThat(large.findOverloadReason(3, full.combine(full))).isEmpty();
    assertThat(large.findOverloadReason(3, oversized)).contains("bytes per table");
    assertThat(large.findOverloadReason(3, oversized.toClosed())).isEmpty();
    assertThat(large.findReservationReason(3, full.combine(createBuffers(0, 1 << 20)))).isPresent();
  }

  @Test
  void refusesForAnotherNodesOverload() {
    List<NodeReport> reports = List.of(NodeReport.IDLE, new NodeReport(0, false, 0, "no memory"));

    assertThat(admission.findRefusalReason(0, 0, reports)).contains("no memory");
  }

  @Test
  void refusesForALateWindowOrALongBacklog() {
    assertThat(admission.findRefusalReason(30_001, 0, List.of()).orElseThrow())
        .contains("delayed by 30001 ms");
    assertThat(admission.findRefusalReason(0, 22_501, List.of()).orElseThrow())
        .contains("backlog of 22501 ms");
  }

  private static TableSize createTable(long byteCount, long keyCount) {
    return TableSize.forTable(new StateSize(byteCount, byteCount, 0), keyCount);
  }

  private static TableSize createBuffers(long memoryBytes, long reservedBytes) {
    return new TableSize(memoryBytes, reservedBytes, 0, 0, 0);
  }
}
