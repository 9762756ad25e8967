package dev.spillway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CpuListTest {
  private final CpuList list = new CpuList(List.of(0, 2, 4, 5, 6, 9));

  @Test
  void dividesIntoDisjointShares() {
    assertThat(list.getShare(0, 3).cpus()).containsExactly(0, 2);
    assertThat(list.getShare(1, 6).cpus()).containsExactly(2);
    assertThat(list.getShare(2, 3).pin(new ProcessBuilder("node")).command())
        .containsExactly("taskset", "-c", "6,9", "node");
  }

  @Test
  void staysWholeIfSharesWouldBeUnequalOrEmpty() {
    CpuList oddList = new CpuList(List.of(0, 1, 2, 3, 4));

    assertThat(oddList.getShare(1, 2)).isEqualTo(oddList);
    assertThat(list.getShare(1, 7)).isEqualTo(list);
  }
}
