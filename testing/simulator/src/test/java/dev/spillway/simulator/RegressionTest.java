package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.spillway.simulator.cluster.Fault;
import dev.spillway.simulator.cluster.Scenario;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeds that once failed; journal/simulator.md explains each. A seed fixes the scenario, but its
 * schedule changes with the code, so defects that a script can reach are also in {@code
 * LogRecoveryTest}.
 */
class RegressionTest {
  private static final long LAST_SEED_WITHOUT_PACKET_LOSS = 80_326_196;

  /** Each suspended merge recomputed its window, on five nodes. */
  private static final long FIVE_NODE_SEED = 70_061_268;

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "0, a founder with an empty disk elected itself",
    "11, MicroRaft read entries that an earlier snapshot had dropped",
    "74, the same from MicroRaft's backoff timer",
    "90002648, a backoff delayed spilled lanes that the owner had dropped",
    "189, a restart waited for a seed that had left",
    "416, a removed node asked for a new incarnation",
    "430, a restarted voter did not learn an added voter's address",
    "481, a restarted node knew only seeds that had left",
    "577, a leader that only a learner answered did not step down",
    "582, the same after a power loss",
    "739, a new learner answered a null leader",
    "3663, a delayed registration brought back a removed node",
    "4990, the same after a power loss",
    "101134, a draining node reported ready without its replicas",
    "125339, a draining learner was promoted after it had left",
    "127341, a chunk waited for a second copy in a cluster drained to one node",
    "134315, a dismissed voter was taken for the one lost disk, and commits were lost",
    "138333, a draining learner left while its promotion was in flight",
    "1050490, a candidate below the floor refused every pre-vote for its higher term",
    "2100588, two of four voters committed, and the other two elected a leader",
    "5032548, a learner could not restart from a snapshot that promoted it",
    "7060358, a voter was dismissed while it compared logs",
    "7089688, a voter with an old disk followed an outdated invitation and never resumed",
    "1076067, a chunk committed on the sync of a disk that had been rolled back",
    "1001115, the same with a later rollback",
    "32000531, pulls backed off while their answers were arriving",
    "32001228, each resumed merge waited before it pulled",
    "70027710, each suspended merge recomputed its window",
    "70099334, the same with a key limit",
    "70099472, the same with three key groups on one node",
    "80326196, a dropped contribution was requested again only after a timeout",
    "90088196, a late invitation revived a voter whose disk had lost its log",
    "110003457, a chunk of a discarded result blocked the next result",
    "202193676, a leader that had stepped down refused every pre-vote",
    "202050178, newer results overtook a pane at the limit of uncommitted chunks",
    "202160144, the same for a long window",
    "202212306, the checker expected a pane whose only copy was on a stopped node",
    "850029238, two deposed leaders were taken for a restored copy",
    "301070810, the same for input",
    "301016665, lost messages raised the hedge timeout of chunks to a second",
  })
  void seedPasses(long seed, String defect) {
    Scenario withoutZones = Scenario.fromSeed(seed, Fault.getZoneFaults());
    assertThatCode(() -> new Simulation(withoutZones).run(null))
        .as(defect)
        .doesNotThrowAnyException();
    Scenario original = Scenario.fromSeed(seed, listLaterFaults(seed));
    assertThatCode(() -> new Simulation(original).run(null))
        .as("%s, with the original faults", defect)
        .doesNotThrowAnyException();
  }

  @Test
  void fiveNodeSeedPasses() {
    Scenario scenario = Scenario.fromSeed(FIVE_NODE_SEED, Fault.getZoneFaults());
    assertThatCode(() -> new Simulation(scenario).run(null)).doesNotThrowAnyException();
  }

  @Test
  void fiveNodeSeedPassesWithItsOriginalFaults() {
    new Simulation(Scenario.fromSeed(FIVE_NODE_SEED, listLaterFaults(FIVE_NODE_SEED))).run(null);
  }

  @Test
  void collectorsCatchUpAtTheLeastFlowControlLimit() {
    new Simulation(Scenario.fromSeed(10_000_000_000_339L)).run(null);
  }

  /** Returns the faults that were added after {@code seed} had been recorded. */
  private static Set<Fault> listLaterFaults(long seed) {
    Set<Fault> faults = EnumSet.of(Fault.EMPTY_TWO_DISKS, Fault.FAIL_READS);
    faults.addAll(Fault.getZoneFaults());
    if (seed <= LAST_SEED_WITHOUT_PACKET_LOSS) {
      faults.add(Fault.LOSE_PACKETS);
    }
    return faults;
  }
}
