package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.Command;
import java.util.List;
import java.util.Optional;

/** A table with a watermark, and its views, for a {@link SequencerFixture}. */
final class EventTimeCatalog {
  static final long DELAY_MILLIS = 2000;
  static final Expression TIME = new Expression.Literal(DataType.TIMESTAMP, 0L);
  static final TableDefinition TABLE =
      new TableDefinition(
          TABLE_ID,
          "events",
          "",
          false,
          SequencerFixture.TABLE.epochUnit(),
          List.of(),
          List.of(),
          Optional.empty(),
          Optional.of(new WatermarkDefinition("time", TIME, DELAY_MILLIS, 60_000)));

  private EventTimeCatalog() {}

  static void setViews(SequencerFixture fixture, ViewDefinition... views) {
    fixture.applyAsLeader(
        new Command.UpdateCatalog(
            fixture.state.getCatalogVersion(),
            new Catalog(99, List.of(TABLE), List.of(views), List.of())));
  }

  static ViewDefinition createView(int id, List<Expression> groupKeys) {
    return new ViewDefinition(
        id,
        "view" + id,
        "",
        TABLE_ID,
        Window.tumble(1000).withEventTime(Optional.of(TIME)),
        Optional.empty(),
        Expression.Literal.TRUE,
        groupKeys,
        List.of(),
        Expression.Literal.TRUE,
        Optional.empty(),
        List.of());
  }
}
