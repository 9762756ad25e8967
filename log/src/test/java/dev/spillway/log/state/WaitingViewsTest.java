package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE;
import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.FunctionSignature;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.Stall;
import dev.spillway.log.state.window.ViewWindow;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A view with a UDF and windows of 1 s, which has ten windows without a result. */
class WaitingViewsTest {
  private static final int VIEW_ID = 2;
  private static final int WINDOW_COUNT = 10;
  private static final ViewDefinition OLD_VIEW = createView("old", DataType.INT);
  private static final Command.MarkPoisonRecord MARK =
      new Command.MarkPoisonRecord(TABLE_ID, 0, 7, "skipped", List.of(VIEW_ID));

  private final SequencerFixture log = new SequencerFixture(OLD_VIEW);
  private final WaitingViews waitingViews = log.state.getWaitingViews();
  private final long startMillis = log.timeMillis;

  @BeforeEach
  void appendInput() {
    for (int index = 0; index < WINDOW_COUNT; index++) {
      log.append(ProducerKey.ANONYMOUS, 1, 0);
      log.advanceTo(log.timeMillis + 1_000);
    }
  }

  @Test
  void viewWaitsFromItsStallUntilItHasCaughtUp() {
    assertThat(waitingViews.isEmpty()).isTrue();

    reportStall(true);
    reportStall(false);

    assertThat(waitingViews.listActiveIntervals())
        .filteredOn(interval -> interval.outputId().equals(new OutputId.Rows(VIEW_ID)))
        .map(interval -> interval.startMillis() - startMillis)
        .containsExactly(0L, 1_000L, 2_000L);
    for (int index = 0; index < 6; index++) {
      assertThat(waitingViews.contains(new OutputId.Rows(VIEW_ID))).isTrue();
      log.commitResult(VIEW_ID, startMillis + 1_000L * index, 1, 1);
    }
    assertThat(waitingViews.isEmpty()).isTrue();
  }

  @Test
  void replacedFunctionAppliesToEarlierWindowsOnlyInAStall() {
    ViewDefinition newView = createView("new", DataType.INT);
    log.commitResult(VIEW_ID, startMillis + 5_000, 1, 1);
    replaceDefinitions(newView, createFunction("new", DataType.INT));
    assertViewOfInput(OLD_VIEW);

    reportStall(true);
    log.advanceTo(log.timeMillis + 1_000);

    assertViewOfInput(newView);
    assertThat(findWindow(0).getGeneration()).isOne();
    assertThat(findWindow(5).isComplete()).isTrue();
  }

  @Test
  void replacedFunctionAppliesAfterTheViewHasStoppedCallingIt() {
    ViewDefinition withoutCall = SequencerFixture.createView(VIEW_ID, 1_000);
    reportStall(true);
    log.setViews(withoutCall);

    replaceDefinitions(withoutCall, createFunction("new", DataType.INT));

    assertViewOfInput(createView("new", DataType.INT));
  }

  @Test
  void functionWithOtherTypesDoesNotApplyToEarlierWindows() {
    reportStall(true);

    replaceDefinitions(createView("new", DataType.BIGINT), createFunction("new", DataType.BIGINT));

    assertViewOfInput(OLD_VIEW);
    assertThat(findWindow(0).getGeneration()).isZero();
  }

  @Test
  void onlyTheReportedRecordCanBeSkipped() {
    assertThat(SkipCommands.findSkipCommand(log.state, OLD_VIEW, 0, 7)).isEmpty();
    reportStall(true);

    assertThat(SkipCommands.findSkipCommand(log.state, OLD_VIEW, 0, 7)).contains(MARK);
    assertThat(SkipCommands.findSkipCommand(log.state, OLD_VIEW, 0, 8)).isEmpty();
    assertThat(SkipCommands.findSkipCommand(log.state, SequencerFixture.createView(3, 1_000), 0, 7))
        .isEmpty();

    log.applyAsLeader(MARK);
    reportStall(false);
    assertThat(SkipCommands.findSkipCommand(log.state, OLD_VIEW, 0, 7))
        .contains(new Command.Barrier());
  }

  /** Each of the ten chunks has 100 bytes. */
  @Test
  void waitingInputIsBoundedByTheDisksAndTheHeap() {
    assertThat(findRefusalCause(0, 0)).isEmpty();
    reportStall(true);

    assertThat(findRefusalCause(1 << 20, 1_000)).isEmpty();
    assertThat(findRefusalCause(1 << 20, 999)).contains(Refusal.Cause.DISK);
    assertThat(findRefusalCause(1 << 18, 1_000)).contains(Refusal.Cause.MEMORY);
  }

  private Optional<Refusal.Cause> findRefusalCause(long heapBytes, long diskQuotaBytes) {
    WaitingInput input = new WaitingInput(heapBytes);
    input.update(log.state);
    return input.findRefusal(TABLE, diskQuotaBytes).map(Refusal::cause);
  }

  private void reportStall(boolean isStalled) {
    Stall stall = new Stall(List.of(VIEW_ID), "no model", Optional.of(MARK));
    NodeReport report = NodeReport.IDLE.withStalls(isStalled ? List.of(stall) : List.of());
    log.applyAsLeader(new Command.Report(1, report, false));
  }

  private void assertViewOfInput(ViewDefinition expected) {
    assertThat(findWindow(0).view()).isEqualTo(expected);
    assertThat(log.state.getWindows().getSlices())
        .hasSize(WINDOW_COUNT)
        .allSatisfy(slice -> assertThat(slice.plan().views()).containsExactly(expected));
  }

  private ViewWindow findWindow(int index) {
    IntervalId id = SequencerFixture.getWindowId(VIEW_ID, startMillis + 1_000L * index);
    return (ViewWindow) log.state.getWindows().findInterval(id).orElseThrow();
  }

  private void replaceDefinitions(ViewDefinition view, FunctionDefinition function) {
    log.applyAsLeader(
        new Command.UpdateCatalog(
            log.state.getCatalogVersion(),
            new Catalog(99, List.of(TABLE), List.of(view), List.of(function))));
  }

  private static FunctionDefinition createFunction(String methodName, DataType argumentType) {
    return new FunctionDefinition("is_open", "Shops", methodName, List.of())
        .withSignature(new FunctionSignature(DataType.BOOLEAN, List.of(argumentType)));
  }

  private static ViewDefinition createView(String methodName, DataType argumentType) {
    FunctionDefinition function = createFunction(methodName, argumentType);
    List<Expression> arguments = List.of(new Expression.Literal(argumentType, 1L));
    return SequencerFixture.createView(VIEW_ID, 1_000)
        .mapRecordExpressions(_ -> new Expression.UdfCall(DataType.BOOLEAN, function, arguments));
  }
}
