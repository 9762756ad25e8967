package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.state.command.CatalogChange;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.result.PublishedWindows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AdministrativeCommandTest {
  private static final int VIEW_ID = 2;

  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createView(VIEW_ID, 1_000));

  @Test
  void delayedCommandDoesNotOverrideALaterOne() {
    Command delayed = createRetentionChange(1_000);
    sequencer.applyAsLeader(createRetentionChange(60_000));

    sequencer.applyAsLeader(delayed);

    assertThat(sequencer.state.getSettings().retentionMillis()).isEqualTo(60_000);
    assertThat(sequencer.state.getRevision("retention")).isOne();
  }

  @Test
  void onlyALoweredRetentionEndsTheExpiryDelayAfterAnOutage() {
    sequencer.advanceTo(sequencer.timeMillis + 1_000);
    PublishedWindows oldest = sequencer.getPublished(VIEW_ID).getFirst();
    sequencer.applyAsLeader(createRetentionChange(50_000));
    sequencer.advanceTo(sequencer.timeMillis + 100_000);
    sequencer.applyAsLeader(createRetentionChange(70_000));
    sequencer.runFor(Duration.ofSeconds(80));
    assertThat(sequencer.getPublished(VIEW_ID)).contains(oldest);

    sequencer.applyAsLeader(createRetentionChange(10_000));

    assertThat(sequencer.getPublished(VIEW_ID)).isNotEmpty().doesNotContain(oldest);
  }

  @Test
  void catalogUpdateWritesItsValuesOnlyIfItIsAccepted() {
    Catalog catalog = sequencer.state.getCatalog();
    long version = sequencer.state.getCatalogVersion();
    for (String key : List.of("accepted", "rejected")) {
      sequencer.applyAsLeader(
          new Command.UpdateCatalog(
              version, CatalogChange.between(catalog, catalog), Map.of(key, "1")));
    }

    assertThat(sequencer.state.getValues().getByPrefix("")).containsOnlyKeys("accepted");
  }

  @Test
  void fullStoreTakesSystemValuesAndDeletions() {
    sequencer.applyAsLeader(
        new Command.PutValues(Map.of("a", "x".repeat((16 << 20) - 3), "b", "x")));

    sequencer.applyAsLeader(new Command.PutSystemValues(Map.of("system", "x")));
    sequencer.applyAsLeader(new Command.PutValues(Map.of("c", "x")));
    sequencer.applyAsLeader(new Command.PutValues(Map.of("b", "")));

    assertThat(sequencer.state.getValues().getByPrefix("").keySet()).containsExactly("a", "system");
  }

  private Command createRetentionChange(long millis) {
    return new Command.ApplyAtRevision(
        "retention",
        sequencer.state.getRevision("retention"),
        List.of(new Command.SetRetention(Optional.of(millis), Optional.empty())));
  }
}
