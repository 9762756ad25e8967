package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Proposal;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.SequencerEntry;
import dev.spillway.log.state.SequencerState;
import dev.spillway.sql.SqlPlanner;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestOrderTest {
  private long nowMillis;
  private final RequestOrder order = new RequestOrder(() -> nowMillis);
  private final SequencerState state = new SequencerState();

  @Test
  void requestYieldsToAnotherChangeOnlyOnceItIsDelayed() {
    RequestOrder.Arrival arrival = order.observeState(state);
    nowMillis += 100;
    order.checkRevision(arrival, "the retention", 1);

    nowMillis += 2_000;

    order.checkRevision(arrival, "the retention", 0);
    assertThatThrownBy(() -> order.checkRevision(arrival, "the retention", 1))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("another request changed the retention");
  }

  @Test
  void requestThatIsReadJustAfterAStallCountsAsDelayed() {
    order.observeState(state);
    nowMillis += 7_000;
    Proposal restatement =
        Proposal.create(ProposalId.LEADER, new Command.UpdateCatalog(0, Catalog.EMPTY));
    state.applyEncoded(new SequencerEntry(1, List.of(restatement)).encode());
    order.observeState(state);

    assertThatThrownBy(() -> order.getKnownCatalog(order.observeState(state), state))
        .isInstanceOf(UnavailableException.class);
    for (int count = 0; count < 3; count++) {
      nowMillis += 500;
      order.observeState(state);
    }
    assertThat(order.getKnownCatalog(order.observeState(state), state)).isEqualTo(Catalog.EMPTY);
  }

  @Test
  void delayedScriptChangesOnlyWhatNoOtherHasChanged() {
    SqlPlanner planner = new SqlPlanner(getClass().getClassLoader());
    Catalog known = planner.apply(Catalog.EMPTY, "CREATE TABLE a (x INT); CREATE TABLE b (x INT)");
    Catalog base = planner.apply(known, "ALTER TABLE a ADD y INT");

    RequestOrder.checkDisjointChanges(known, base, planner.apply(base, "DROP TABLE b"));
    assertThatThrownBy(
            () ->
                RequestOrder.checkDisjointChanges(known, base, planner.apply(base, "DROP TABLE a")))
        .hasMessageContaining("another request changed table a");
  }
}
