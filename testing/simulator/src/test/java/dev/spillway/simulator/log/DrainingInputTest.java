package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** A node is removed only once its input is aggregated, so a draining one must stop taking any. */
class DrainingInputTest {
  private final LogCluster cluster = new LogCluster(4, 1);

  @Test
  void drainingNodeRejectsInputAfterAGracePeriod() {
    ReplicatedLog draining = cluster.logs.get(3);
    // The node stays in the cluster for this input, which no dataflow consumes here.
    assertThat(appendTo(draining).isAcknowledged()).isTrue();
    assertThat(cluster.await(draining.submit(new Command.Drain(3)))).isTrue();
    cluster.runForMillis(1_000);
    assertThat(appendTo(draining).isAcknowledged()).isTrue();

    cluster.runForMillis(5_000);

    assertThat(appendTo(draining).status()).isEqualTo(AppendResult.Status.UNAVAILABLE);
    assertThat(appendTo(cluster.logs.get(0)).isAcknowledged()).isTrue();
  }

  @Test
  void drainingNodesAcceptInputWhileNoOtherNodeCanTakeIt() {
    LogCluster small = new LogCluster(3, 1);
    ReplicatedLog draining = small.logs.get(0);
    // The leader still counts a node as live for some seconds after its power loss.
    small.cutPower(2);
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      assertThat(small.await(draining.submit(new Command.Drain(nodeId)))).isTrue();
    }
    small.runForMillis(20_000);

    assertThat(appendTo(small, draining).isAcknowledged()).isTrue();

    small.start(2);
    small.runForMillis(8_000);
    assertThat(appendTo(small, draining).message()).contains("draining");
    assertThat(appendTo(small, small.logs.get(2)).isAcknowledged()).isTrue();
  }

  private AppendResult appendTo(ReplicatedLog log) {
    return appendTo(cluster, log);
  }

  private static AppendResult appendTo(LogCluster cluster, ReplicatedLog log) {
    return cluster.await(
        log.append(new ProducerBatch(1, 0, ProducerKey.ANONYMOUS, 1, 0, ByteBuffer.allocate(8))));
  }
}
