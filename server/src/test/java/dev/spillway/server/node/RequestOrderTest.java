package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.CatalogChange;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Proposal;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.SequencerEntry;
import dev.spillway.log.state.SequencerState;
import dev.spillway.sql.SqlFiles;
import dev.spillway.sql.SqlPlanner;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RequestOrderTest {
  private long nowMillis;
  private final RequestOrder order = new RequestOrder(() -> nowMillis);
  private final SequencerState state = new SequencerState();

  @Test
  void requestYieldsToAnotherChangeOnlyOnceItIsDelayed() {
    long sendMillis = order.getEarliestSendMillis(nowMillis);
    advanceClock(100);
    applyCommand(new Command.ApplyAtRevision("the retention", 0, List.of()));
    assertThat(order.findConflicts(sendMillis)).rejects("the retention");

    advanceClock(2_000);

    assertThat(order.findConflicts(sendMillis)).accepts("the retention").rejects("node 1");
    assertThatThrownBy(
            () ->
                RequestOrder.checkSubjects(
                    List.of("node 1", "the retention"), order.findConflicts(sendMillis)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("another request changed the retention");
  }

  @Test
  void requestIsAsOldAsTheLastResponseOnItsConnection() {
    advanceClock(100);
    restateTable("a");
    advanceClock(5_000);

    assertThat(order.findConflicts(order.getEarliestSendMillis(0))).accepts("TABLE a");
    assertThat(order.findConflicts(order.getEarliestSendMillis(100))).rejects("TABLE a");
  }

  @Test
  void requestThatIsReadJustAfterAStallCountsAsDelayed() {
    order.observeState(state);
    nowMillis += 7_000;
    restateTable("a");

    assertThat(order.findConflicts(order.getEarliestSendMillis(nowMillis))).accepts("TABLE a");
    advanceClock(1_500);
    assertThat(order.findConflicts(order.getEarliestSendMillis(nowMillis))).rejects("TABLE a");
  }

  @Test
  void requestYieldsToScriptsWhoseSubjectsAreUnknown() {
    advanceClock(100);
    for (int version = 0; version < 2; version++) {
      applyUnobserved(new Command.UpdateCatalog(version, Catalog.EMPTY));
    }
    advanceClock(2_000);

    assertThat(order.findConflicts(0)).accepts("TABLE a");
  }

  @Test
  void requestYieldsToAChangeThatHasLeftTheHistory() {
    advanceClock(100);
    restateTable("a");
    advanceClock(700_000);
    restateTable("b");

    assertThat(order.findConflicts(0)).accepts("TABLE a");
    assertThat(order.findConflicts(nowMillis - 2_000)).accepts("TABLE b").rejects("TABLE a");
  }

  @Test
  void changedDefinitionsHaveTheNamesOfTheirStatements() {
    SqlPlanner planner = new SqlPlanner(getClass().getClassLoader());
    Catalog base = planner.apply(Catalog.EMPTY, "CREATE TABLE a (x INT); CREATE TABLE b (x INT)");
    String script =
        """
        DROP TABLE b; CREATE TABLE c (x INT, t AS PROCTIME());
        CREATE VIEW v AS SELECT COUNT(*) AS n
        FROM TABLE(TUMBLE(TABLE c, DESCRIPTOR(t), INTERVAL '1' SECOND)) GROUP BY window_start;
        """;

    assertThat(RequestOrder.listChangedSubjects(base, planner.apply(base, script)))
        .containsExactlyInAnyOrder("TABLE b", "TABLE c", "VIEW v")
        .isEqualTo(
            new SqlFiles(List.of(new SqlFiles.File("", script, true))).listTargets(_ -> true));
  }

  @Test
  void delayedScriptChangesOnlyWhatNoOtherHasChanged() {
    SqlPlanner planner = new SqlPlanner(getClass().getClassLoader());
    Catalog known = planner.apply(Catalog.EMPTY, "CREATE TABLE a (x INT); CREATE TABLE b (x INT)");
    Catalog base = planner.apply(known, "ALTER TABLE a ADD y INT");
    applyCommand(new Command.UpdateCatalog(0, known));
    advanceClock(100);
    applyCommand(
        new Command.UpdateCatalog(
            1,
            CatalogChange.between(known, base),
            RequestOrder.encodeSubjects(RequestOrder.listChangedSubjects(known, base), Set.of())));
    advanceClock(2_000);
    Consumer<String> checkScript =
        script ->
            RequestOrder.checkSubjects(
                RequestOrder.listChangedSubjects(base, planner.apply(base, script)),
                order.findConflicts(0));

    checkScript.accept("DROP TABLE b");
    for (String script : List.of("DROP TABLE a", "DROP TABLE b; DROP TABLE a")) {
      assertThatThrownBy(() -> checkScript.accept(script))
          .hasMessageContaining("another request changed TABLE a");
    }
  }

  private void restateTable(String name) {
    applyCommand(
        new Command.UpdateCatalog(
            state.getCatalogVersion(),
            CatalogChange.between(Catalog.EMPTY, Catalog.EMPTY),
            RequestOrder.encodeSubjects(Set.of(), Set.of("TABLE " + name))));
  }

  private void applyCommand(Command command) {
    applyUnobserved(command);
    order.observeState(state);
  }

  private void applyUnobserved(Command command) {
    Proposal proposal = Proposal.create(ProposalId.LEADER, command);
    state.applyEncoded(new SequencerEntry(1, List.of(proposal)).encode());
  }

  private void advanceClock(long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += RequestOrder.OBSERVATION_INTERVAL_MILLIS;
      order.observeState(state);
    }
  }
}
