package dev.spillway.log.state.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each view has the start of its state as its only group key. */
class StateStartBinderTest {
  private final SequencerFixture sequencer = new SequencerFixture();

  @Test
  void viewOfATableWithoutInputStartsAtTheEpoch() {
    sequencer.setViews(createView(2));

    assertThat(appendAndListStarts()).containsExactly(createTime(0));
  }

  @Test
  void laterViewAndItsReaderStartWithTheStateOfThatView() {
    assertThat(appendAndListStarts()).isEmpty();
    sequencer.setViews(createView(2));
    Expression expectedStart = createTime(sequencer.timeMillis + 1000);

    assertThat(appendAndListStarts()).containsExactly(expectedStart);
    sequencer.setViews(
        createView(2), createView(3).withShape(new ViewShape.Aggregation(Optional.of("view2"))));
    assertThat(appendAndListStarts()).containsExactly(expectedStart, expectedStart);
  }

  @Test
  void inputAfterASkipStartsAtTheEndOfTheLostInput() {
    long lostEndMillis = skipFirstOfTwoSlices();

    assertThat(appendAndListStarts()).containsExactly(createTime(lostEndMillis));
  }

  @Test
  @ExpectedToFail(
      value = "events that were aggregated before a skip keep the earlier window_start",
      withExceptions = AssertionError.class)
  void inputBeforeASkipStartsAtTheEndOfTheLostInput() {
    long lostEndMillis = skipFirstOfTwoSlices();

    assertThat(listStarts()).containsExactly(createTime(lostEndMillis));
  }

  /** Returns the end of the lost input. */
  private long skipFirstOfTwoSlices() {
    sequencer.setViews(createView(2));
    var _ = appendAndListStarts();
    long lostEndMillis = sequencer.timeMillis + 1000;
    long chunkId = getLastSlice().listChunks().getFirst().chunkId();
    var _ = appendAndListStarts();
    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(chunkId)));
    sequencer.applyAsLeader(new Command.SkipWindows(SequencerFixture.TABLE_ID));
    return lostEndMillis;
  }

  private Slice getLastSlice() {
    return List.copyOf(sequencer.state.getWindows().getSlices()).getLast();
  }

  private List<Expression> appendAndListStarts() {
    sequencer.advanceTo(sequencer.timeMillis + 3000);
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    return listStarts();
  }

  private List<Expression> listStarts() {
    return getLastSlice().plan().views().stream().map(view -> view.groupKeys().getFirst()).toList();
  }

  private static Expression createTime(long millis) {
    return new Expression.Literal(DataType.TIMESTAMP, millis);
  }

  private static ViewDefinition createView(int id) {
    return new ViewDefinition(
        id,
        "view" + id,
        "",
        SequencerFixture.TABLE_ID,
        new Window(Window.Kind.CUMULATE, 86_400_000, 1000, 0),
        Optional.empty(),
        Expression.Literal.TRUE,
        List.of(Expression.Variable.STATE_START),
        List.of(),
        Expression.Literal.TRUE,
        Optional.empty(),
        List.of());
  }
}
