package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ManualCluster;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes join and leave under load, until none of the seeds is left. */
class MembershipIT {
  @TempDir Path directory;

  @Test
  void newNodesReplaceEverySeed() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3)) {
      run.setLaterNodeCount(3);
      run.startBurst();
      ResultHistory history = new ResultHistory(run);
      history.assertSameOnEveryNode();

      run.startNodes(List.of(3, 4, 5));
      run.awaitRecovery("the addition of three nodes");
      awaitMembers(run, 6);
      awaitKeyGroups(run, 6);

      int leaderId = run.getLeaderId();
      List<Integer> seedIds =
          Stream.of(0, 1, 2).sorted(Comparator.comparing(id -> id != leaderId)).toList();
      requestDrain(run, seedIds.get(0));
      run.awaitRemoval(seedIds.get(0));
      run.awaitRecovery("the removal of the leader");
      awaitKeyGroups(run, 5);

      requestDrain(run, seedIds.get(1));
      run.killNodes(List.of(seedIds.get(2)));
      run.awaitRemoval(seedIds.get(1));
      run.awaitResults("the removal of a voter and SIGKILL of another");

      requestDrain(run, seedIds.get(2));
      JsonNode nodes = awaitMembers(run, 3);
      awaitKeyGroups(run, 3);
      assertThat(nodes.findValuesAsText("id")).containsExactly("3", "4", "5");
      run.awaitStatus(
          3, "three new voters", status -> !status.findValuesAsText("voter").contains("false"));
      history.assertSameOnEveryNode();

      run.killNodes(List.of(3, 4, 5));
      run.startNodes(List.of(3, 4, 5));
      run.awaitRecovery("SIGKILL of every node of a cluster without seeds");
      history.assertSameOnEveryNode();
      history.assertKeysKeepPartitionAndOrder();
      run.assertExact();
    }
  }

  private static void requestDrain(FaultRun run, int nodeId) {
    ManualCluster cluster = run.getCluster();
    String path = "/v1/nodes/" + nodeId + "/drain";
    run.awaitValue(
        "the drain of node " + nodeId,
        () -> cluster.send(cluster.createRequest(3, path).POST(BodyPublishers.noBody())),
        // After a lost answer, the repeated request may find that the node has left.
        response -> response.statusCode() == 202 || response.statusCode() == 404);
  }

  /** Waits until a window with {@code count} key groups has been published. */
  private static void awaitKeyGroups(FaultRun run, int count) {
    String description = count + " key groups";
    run.awaitStatus(3, description, status -> status.path("key_group_count").asInt() == count);
    run.awaitResults("the change to " + description, List.of(3));
  }

  private static JsonNode awaitMembers(FaultRun run, int count) {
    return run.awaitStatus(3, count + " members", status -> status.path("nodes").size() == count)
        .path("nodes");
  }
}
