package dev.spillway.log.state;

import static dev.spillway.log.state.EventTimeCatalog.DELAY_MILLIS;
import static dev.spillway.log.state.EventTimeCatalog.TIME;
import static dev.spillway.log.state.EventTimeCatalog.createView;
import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.eventtime.EventTimes.StepCount;
import dev.spillway.engine.eventtime.StepSummary;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.StateLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first window of views by event time, if the catalog changes before any time is known. */
class EventTimeStartTest {
  private static final int VIEW_ID = 2;
  private static final int ADDED_VIEW_ID = 3;
  private static final long EVENT_MILLIS = 900_000;

  private final SequencerFixture fixture = new SequencerFixture();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void provisionalStartIsNotTheFirstWatermark(boolean isReplacement) {
    setViews(createView(VIEW_ID, List.of()));
    fixture.append(ProducerKey.ANONYMOUS, 1, 0);
    if (isReplacement) {
      setViews(createView(VIEW_ID, List.of(Expression.Literal.TRUE)));
    } else {
      setViews(createView(VIEW_ID, List.of()), createView(ADDED_VIEW_ID, List.of()));
    }

    fixture.applyAsLeader(new Command.ReportEventTime(TABLE_ID, EVENT_MILLIS));
    commitInput();

    assertThat(fixture.getPublished(VIEW_ID)).isEmpty();
    assertThat(getSteps(VIEW_ID).getOutput().getNextWindowStart())
        .isEqualTo(EVENT_MILLIS - DELAY_MILLIS);
    assertThat(getSteps(VIEW_ID).getCounts(EVENT_MILLIS).recordCount()).isEqualTo(1);
  }

  @Test
  void restartOfARestoreMovesToABoundaryOfTheNextStep() {
    setViews(createView(VIEW_ID, List.of()).withWindow(createCumulate(1000)));
    fixture.append(ProducerKey.ANONYMOUS, 1, 0);
    commitInput();
    fixture.state.continueAsNewCluster(2, 1_011_000);
    fixture.advanceTo(1_011_000);

    setViews(createView(VIEW_ID, List.of()).withWindow(createCumulate(10_000)));

    StateLog log = fixture.state.getWindows().findStateLog(VIEW_ID).orElseThrow();
    long switchMillis = fixture.state.getWindows().findDefinitionStart(VIEW_ID).orElseThrow();
    assertThat(switchMillis).isLessThan(1_010_000);
    assertThat(log.findStepFrom(1_010_000).orElseThrow().windowStartMillis())
        .isEqualTo(switchMillis);
    assertThat(log.findStepFrom(1_020_000).orElseThrow().windowStartMillis()).isEqualTo(1_020_000);
  }

  @Test
  @ExpectedToFail(
      value = "G12: a view that is created before any event has a usable time starts in 1970",
      withExceptions = AssertionError.class)
  void viewAfterInputWithoutATimeStartsAtItsFirstEvent() {
    setViews(createView(VIEW_ID, List.of()));
    fixture.append(ProducerKey.ANONYMOUS, 1, 0);
    commitInput(EventTimes.NONE);
    setViews(createView(VIEW_ID, List.of()), createView(ADDED_VIEW_ID, List.of()));
    fixture.runFor(Duration.ofSeconds(1));

    fixture.append(ProducerKey.ANONYMOUS, 1, 0);
    commitInput();

    assertThat(fixture.getPublished(ADDED_VIEW_ID)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "G12: an expression that fails in both definitions gives two dead letters",
      withExceptions = AssertionError.class)
  void oneCollectorEvaluatesEachEventWhileAReplacementIsProvisional() {
    setViews(createView(VIEW_ID, List.of()));
    fixture.append(ProducerKey.ANONYMOUS, 1, 0);

    setViews(createView(VIEW_ID, List.of(Expression.Literal.TRUE)));

    assertThat(getSteps(VIEW_ID).getLogs())
        .filteredOn(log -> log.getAssignment().contains(EVENT_MILLIS))
        .hasSizeLessThan(2);
  }

  private static Window createCumulate(long stepMillis) {
    return new Window(Window.Kind.CUMULATE, 86_400_000, stepMillis, 0)
        .withEventTime(Optional.of(TIME));
  }

  /** Commits the collectors and then the dead letters of the one record that is pending. */
  private void commitInput() {
    commitInput(
        new EventTimes(
            EVENT_MILLIS, Long.MAX_VALUE, 0, List.of(new StepCount(EVENT_MILLIS, 1, 0))));
  }

  private void commitInput(EventTimes times) {
    fixture.runFor(Duration.ofSeconds(1));
    for (boolean isCollector : List.of(true, false)) {
      for (PendingInterval interval : fixture.state.getWindows().listIncompleteIntervals()) {
        if (!interval.getSlices().isEmpty()
            && interval instanceof DeadLetterWindow != isCollector) {
          commitResults(interval, times);
        }
      }
    }
    fixture.runFor(Duration.ofSeconds(1));
  }

  private void commitResults(PendingInterval interval, EventTimes times) {
    for (int group = 0; group < interval.getResultGroupCount(); group++) {
      ResultHeader header =
          new ResultHeader(
              interval.getId(),
              group,
              0,
              true,
              0,
              1,
              0,
              0,
              0,
              0,
              Optional.of(StepSummary.EMPTY.withEventTimes(times)),
              List.of());
      fixture.apply(
          List.of(
              Proposal.create(
                  fixture.allocateId(ProposalKind.RESULT),
                  new Command.CommitResult(header, Optional.empty()))));
    }
  }

  private EventSteps getSteps(int viewId) {
    return fixture.state.getWindows().findEventSteps(OutputId.decode(viewId)).orElseThrow();
  }

  private void setViews(ViewDefinition... views) {
    EventTimeCatalog.setViews(fixture, views);
  }
}
