package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.eventtime.EventTimes.StepCount;
import dev.spillway.engine.eventtime.StepSummary;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.PendingInterval;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table is refused while one step by event time is open, and its groups are being compacted. */
class OpenStepRefusalTest {
  private static final long STEP_MILLIS = 900_000;
  private static final int CHUNK_BYTES = 1 << 20;

  private final SequencerFixture fixture = new SequencerFixture();

  @BeforeEach
  void fillStep() {
    EventTimeCatalog.setViews(fixture, EventTimeCatalog.createView(2, List.of()));
    for (int count = 0; count < 80; count++) {
      fixture.append(ProducerKey.ANONYMOUS, 1, 0);
      fixture.runFor(Duration.ofSeconds(1));
      fixture.state.getWindows().listIncompleteIntervals().stream()
          .filter(interval -> !(interval instanceof DeadLetterWindow))
          .filter(interval -> !interval.getSlices().isEmpty())
          .forEach(this::commitGroups);
    }
    assertThat(listCompactions()).hasSize(1);
  }

  @Test
  void refusalForItsSizeCancelsTheCompactionAndClosesTheStep() {
    refuseFor30Seconds(Refusal.Cause.DISK, true);

    assertThat(listCompactions()).isEmpty();
    assertThat(getSteps().getSealedMillis()).isGreaterThan(STEP_MILLIS);
  }

  @Test
  void diskThatAnotherProgramHasFilledKeepsTheStepOpen() {
    fixture.applyAsLeader(new Command.SetDiskSize(0, 20 * getSteps().getByteCount()));

    refuseFor30Seconds(Refusal.Cause.DISK, false);

    assertThat(getSteps().getSealedMillis()).isLessThan(STEP_MILLIS);
  }

  @Test
  void diskThatTheStepHasFilledClosesIt() {
    fixture.applyAsLeader(new Command.SetDiskSize(0, 2 * getSteps().getByteCount()));

    refuseFor30Seconds(Refusal.Cause.DISK, false);

    assertThat(getSteps().getSealedMillis()).isGreaterThan(STEP_MILLIS);
  }

  @Test
  void overloadKeepsTheStepOpen() {
    refuseFor30Seconds(Refusal.Cause.BACKLOG, true);

    assertThat(listCompactions()).hasSize(1);
    assertThat(getSteps().getSealedMillis()).isLessThan(STEP_MILLIS);
  }

  private void refuseFor30Seconds(Refusal.Cause cause, boolean isClusterWide) {
    var refusal = new Refusal(TABLE_ID, cause, "refused", isClusterWide);
    fixture.applyAsLeader(
        new Command.Report(1, new NodeReport(0, false, 0, List.of(refusal)), false));
    fixture.runFor(Duration.ofSeconds(30));
  }

  private void commitGroups(PendingInterval interval) {
    var times =
        new EventTimes(STEP_MILLIS, Long.MAX_VALUE, 0, List.of(new StepCount(STEP_MILLIS, 1, 0)));
    var steps = Optional.of(new StepSummary(STEP_MILLIS, STEP_MILLIS, times));
    for (int group = 0; group < interval.getResultGroupCount(); group++) {
      var header =
          new ResultHeader(interval.getId(), group, 0, true, 1, 1, 0, 0, 0, 0, steps, List.of());
      long id = fixture.allocateId(ProposalKind.RESULT);
      var chunk = new ChunkDescriptor(id, CHUNK_BYTES, 0, List.of(0), 1);
      fixture.apply(
          List.of(Proposal.create(id, new Command.CommitResult(header, Optional.of(chunk)))));
    }
  }

  private List<Compaction> listCompactions() {
    return fixture.state.getWindows().listCompactions();
  }

  private EventSteps getSteps() {
    return fixture.state.getWindows().getEventSteps().getFirst();
  }
}
