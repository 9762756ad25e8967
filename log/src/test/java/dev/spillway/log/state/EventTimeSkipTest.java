package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.result.LostEvents;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.time.LostHistory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A skip of input whose event times are unknown gives up every step that it can have had. */
class EventTimeSkipTest {
  private static final int VIEW_ID = 2;
  private static final int INNER_ID = 3;

  private final SequencerFixture fixture = new SequencerFixture();

  @ParameterizedTest
  @CsvSource({"false, 1000, 1000", "true, 5000, 5000", "true, 5000, 20000"})
  void everyWindowOfTheLostSpanIsMarked(boolean isDerived, long stepMillis, long sizeMillis) {
    Window window =
        new Window(
            stepMillis == sizeMillis ? Window.Kind.TUMBLE : Window.Kind.HOP,
            sizeMillis,
            stepMillis,
            0);
    ViewDefinition scan = EventTimeCatalog.createView(isDerived ? INNER_ID : VIEW_ID, List.of());
    ViewDefinition view =
        isDerived
            ? EventTimeCatalog.createView(VIEW_ID, List.<Expression>of())
                .withWindow(window)
                .withShape(new ViewShape.Derived(List.of(scan), List.of(), Optional.empty()))
            : scan;
    fixture.applyAsLeader(
        new Command.UpdateCatalog(
            fixture.state.getCatalogVersion(),
            new Catalog(99, List.of(EventTimeCatalog.TABLE), List.of(view), List.of())));
    fixture.applyAsLeader(new Command.SetRetention(Optional.of(3_600_000L), Optional.empty()));
    long arrivalMillis = fixture.timeMillis;
    fixture.append(ProducerKey.ANONYMOUS, 5, 0);
    long chunkId = fixture.state.getChunks().stream().toList().getLast().chunkId();
    fixture.runFor(Duration.ofSeconds(1));
    fixture.applyAsLeader(new Command.MarkUnavailable(List.of(chunkId)));

    fixture.applyAsLeader(new Command.SkipWindows(TABLE_ID));
    for (int second = 0; second < 300; second++) {
      fixture.runFor(Duration.ofSeconds(1));
    }

    List<PublishedWindows> published = fixture.getPublished(VIEW_ID);
    long lostEndMillis = arrivalMillis + 60_000;
    assertThat(published.getFirst().startMillis()).isZero();
    // The last step of a HOP waits for a merge, which this test does not commit.
    assertThat(published.getLast().getEndMillis())
        .isGreaterThanOrEqualTo(window.hasRunningState() ? lostEndMillis : lostEndMillis + 60_000);
    assertThat(published)
        .filteredOn(run -> run.startMillis() < lostEndMillis - stepMillis)
        .allMatch(run -> run.skippedCount() > 0);
    assertThat(published)
        .filteredOn(run -> run.getEndMillis() > lostEndMillis + 2 * stepMillis)
        .allMatch(run -> run.skippedCount() == 0);
  }

  @Test
  void restoreMarksTheWindowsThatReadAnIncompleteInnerWindow() {
    Window hop = new Window(Window.Kind.HOP, 600_000, 1000, 0);
    ViewDefinition plain = EventTimeCatalog.createView(INNER_ID, List.of());
    ViewDefinition scan = plain.withWindow(hop.withEventTime(plain.window().eventTime()));
    ViewDefinition view =
        EventTimeCatalog.createView(VIEW_ID, List.of())
            .withWindow(Window.tumble(1000))
            .withShape(new ViewShape.Derived(List.of(scan), List.of(), Optional.empty()));
    fixture.applyAsLeader(
        new Command.UpdateCatalog(
            fixture.state.getCatalogVersion(),
            new Catalog(99, List.of(EventTimeCatalog.TABLE), List.of(view), List.of())));
    fixture.state.continueAsNewCluster(2, fixture.timeMillis);
    long stopMillis = fixture.timeMillis;
    fixture.advanceTo(stopMillis + 5_000);

    LostEvents lost = fixture.state.getResults().getLostEvents();
    LostHistory history = fixture.state.getResults().getLostHistory();
    assertThat(Stream.of(300_000, 700_000))
        .map(age -> new LostHistory.Interval(stopMillis + age, stopMillis + age + 1000))
        .map(bounds -> lost.findSpan(view, history, bounds).isPresent())
        .containsExactly(true, false);
  }
}
