package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.environment.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica loses its disk and registers again between a chunk's sync and its commit. */
class StaleReplicaTest {
  private static final int SENDER_ID = 7;

  private final LogCluster cluster = new LogCluster(8, 1);

  @Test
  void refusesInputWhoseSyncWasLost() {
    ProducerBatch batch =
        new ProducerBatch(1, 0, ProducerKey.forKafka(7, 0, 0), 1, 0, ByteBuffer.allocate(300));
    CompletableFuture<AppendResult> result = cluster.logs.get(SENDER_ID).append(batch);

    replaceReplicaDiskBeforeCommit();

    assertThat(cluster.await(result).status()).isEqualTo(AppendResult.Status.REFUSED);
    assertThat(result.join().message()).contains("restarted");
    cluster.append(2);
    cluster.assertNothingLost();
  }

  private void replaceReplicaDiskBeforeCommit() {
    int leaderId = cluster.getAnyLog().getLeaderId();
    Set<Integer> replicaIds = new TreeSet<>();
    cluster.disks.forEach(
        (nodeId, disk) ->
            disk.setObserver(
                new SimulatedDisk.Observer() {
                  @Override
                  public void onSynced(String path, ByteBuffer bytes) {
                    if (path.contains("input-")) {
                      replicaIds.add(nodeId);
                    }
                  }

                  @Override
                  public void onDeleted(String path) {}
                }));
    cluster.network.blockLink(SENDER_ID, leaderId);
    cluster.runForMillis(30);
    int replicaId =
        replicaIds.stream().filter(nodeId -> nodeId != SENDER_ID).findAny().orElseThrow();
    cluster.cutPower(replicaId);
    cluster.loseDisks(replicaId);
    cluster.start(replicaId);
    cluster.waitUntil(() -> cluster.logs.get(replicaId).isServing());
    cluster.network.healPartitions();
  }
}
