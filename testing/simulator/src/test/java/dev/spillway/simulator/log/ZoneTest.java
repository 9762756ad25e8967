package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.PlacementReport;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies and votes in zones. In a layout, letter i is the zone of node i, and a dash is none. */
class ZoneTest {
  @ParameterizedTest
  @CsvSource({
    "aaabbbccc, 3, 122",
    "aaaabbbbc, 3, 122",
    "aabc, 3, 111",
    "aaabbb, 2, 23",
    "aaaabb---, 3, 113"
  })
  void restartsWithZonesSpreadExistingCopiesAndVotes(
      String layout, int copyZoneCount, String voteCounts) {
    LogCluster cluster = new LogCluster(layout.length(), 1);
    cluster.append(30);

    restartInZones(cluster, layout);

    cluster.waitUntil(
        () ->
            listChunks(cluster).stream()
                .allMatch(chunk -> countZones(cluster, chunk.replicas()) == copyZoneCount));
    assertThat(formatVoteCounts(cluster)).isEqualTo(voteCounts);
    cluster.assertNothingLost();
  }

  /** As after a restore, the chunks were placed without the zones. */
  @Test
  void nodesAreNotAllReadyWhileOneZoneHasAllCopiesOfAChunk() {
    LogCluster cluster = new LogCluster(9, 1);
    cluster.append(900);
    cluster.cutAllPower();

    for (int nodeId = 0; nodeId < 9; nodeId++) {
      cluster.zones.put(nodeId, "zone-" + nodeId / 3);
      cluster.start(nodeId);
    }
    cluster.waitUntilReady();

    assertThat(listChunks(cluster)).allMatch(chunk -> countZones(cluster, chunk.replicas()) > 1);
  }

  @Test
  void nodesOfEqualZonesGetEqualShares() {
    LogCluster cluster = createCluster("aaabbbccc", 1);

    cluster.append(90);

    List<ChunkDescriptor> chunks = listChunks(cluster);
    assertThat(chunks).allMatch(chunk -> countZones(cluster, chunk.replicas()) == 3);
    for (int nodeId : cluster.logs.keySet()) {
      assertThat(chunks)
          .filteredOn(chunk -> chunk.replicas().contains(nodeId))
          .hasSizeBetween(27, 33);
    }
    assertThat(getReport(cluster).warnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 10_000, 10_300, 11_000})
  void lossOfTheLeadersZoneAndOfAFurtherNodeDuringTheRepairLosesNothing(int gapMillis) {
    LogCluster cluster = createCluster("aaabbbccc", gapMillis);
    cluster.append(200);
    String lostZone = cluster.zones.get(cluster.getAnyLog().getLeaderId());

    List<Integer> lostIds = loseZone(cluster, lostZone);
    cluster.append(10);
    assertThat(getReport(cluster).warnings()).contains("zone " + lostZone + " is down");
    cluster.runForMillis(gapMillis);
    int secondId = cluster.getAnyLog().getLeaderId();
    cluster.kill(secondId);
    cluster.loseDisks(secondId);
    cluster.append(10);

    cluster.waitUntil(() -> getReport(cluster).underReplicatedChunkCount() == 0);
    assertThat(getReport(cluster).singleZoneChunkCount()).isZero();
    cluster.assertNothingLost();
    lostIds.forEach(cluster::start);
    cluster.start(secondId);
    cluster.waitUntil(
        () ->
            listChunks(cluster).stream()
                .allMatch(chunk -> countZones(cluster, chunk.replicas()) == 3));
    cluster.waitUntil(() -> formatVoteCounts(cluster).equals("122"));
  }

  @Test
  void drainKeepsACopyInEachZone() {
    LogCluster cluster = createCluster("aaabbbccc", 1);
    cluster.append(60);

    assertThat(cluster.await(cluster.getAnyLog().submit(new Command.Drain(4)))).isTrue();
    cluster.waitUntil(
        () -> listChunks(cluster).stream().noneMatch(chunk -> chunk.replicas().contains(4)));

    assertThat(listChunks(cluster)).allMatch(chunk -> countZones(cluster, chunk.replicas()) == 3);
    assertThat(formatVoteCounts(cluster)).isEqualTo("122");
  }

  @Test
  void lastRunningZoneRefusesInputUntilTheOtherIsDrained() {
    LogCluster cluster = createCluster("aaabb", 1);
    assertThat(getReport(cluster).warnings())
        .anyMatch(warning -> warning.startsWith("the loss of zone a would stop the cluster"))
        .anyMatch(warning -> warning.startsWith("the loss of zone b would stop input"));

    List<Integer> lostIds = loseZone(cluster, "b");
    cluster.runForMillis(2_000);
    AppendResult result =
        cluster.await(
            cluster
                .getAnyLog()
                .append(
                    new ProducerBatch(1, 0, ProducerKey.ANONYMOUS, 1, 0, ByteBuffer.allocate(10))));

    assertThat(result.status()).isEqualTo(AppendResult.Status.REFUSED);
    assertThat(result.message()).contains("only one zone is running");
    lostIds.forEach(nodeId -> cluster.await(cluster.getAnyLog().submit(new Command.Drain(nodeId))));
    cluster.append(5);
    cluster.assertNothingLost();
  }

  @Test
  void readinessNamesTheVotersThatMustReturn() {
    LogCluster cluster = new LogCluster(5, 1);
    cluster.cutAllPower();

    List.of(0, 1, 2).forEach(cluster::start);
    cluster.runForMillis(5_000);

    assertThat(cluster.getAnyLog().getUnreadyReason().orElseThrow())
        .contains("3 of the 5 voters answer; start at least 1 of nodes [3, 4]");
    cluster.start(4);
    cluster.waitUntil(() -> cluster.getAnyLog().isServing());
  }

  private static LogCluster createCluster(String layout, long seed) {
    LogCluster cluster = new LogCluster(layout.length(), seed);
    restartInZones(cluster, layout);
    // Restarted nodes get their work back, and the failure timeouts return to normal.
    cluster.runForMillis(8_000);
    return cluster;
  }

  private static void restartInZones(LogCluster cluster, String layout) {
    for (int nodeId = 0; nodeId < layout.length(); nodeId++) {
      cluster.zones.put(nodeId, layout.substring(nodeId, nodeId + 1).replace("-", ""));
      cluster.kill(nodeId);
      cluster.start(nodeId);
      cluster.waitUntilReady();
    }
  }

  private static List<Integer> loseZone(LogCluster cluster, String zone) {
    List<Integer> nodeIds =
        cluster.logs.keySet().stream()
            .filter(nodeId -> cluster.zones.get(nodeId).equals(zone))
            .toList();
    nodeIds.forEach(cluster::kill);
    nodeIds.forEach(cluster::loseDisks);
    return nodeIds;
  }

  private static List<ChunkDescriptor> listChunks(LogCluster cluster) {
    return cluster.getAnyLog().getState().getChunks().stream().toList();
  }

  private static long countZones(LogCluster cluster, List<Integer> nodeIds) {
    return nodeIds.stream()
        .map(
            nodeId ->
                cluster.zones.get(nodeId).isEmpty() ? "node " + nodeId : cluster.zones.get(nodeId))
        .distinct()
        .count();
  }

  /** Returns the numbers of votes in the zones, in ascending order. */
  private static String formatVoteCounts(LogCluster cluster) {
    return cluster.getAnyLog().getVoterIds().stream()
        .collect(Collectors.groupingBy(cluster.zones::get, Collectors.counting()))
        .values()
        .stream()
        .sorted()
        .map(String::valueOf)
        .collect(Collectors.joining());
  }

  private static PlacementReport getReport(LogCluster cluster) {
    ReplicatedLog log = cluster.getAnyLog();
    return PlacementReport.create(log.getState(), log.getVoterIds());
  }
}
