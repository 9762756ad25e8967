package dev.spillway.dataflow.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.exchange.Contribution;
import dev.spillway.dataflow.exchange.ContributionId;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.exchange.Source.StageOutput;
import dev.spillway.dataflow.exchange.Source.UnitPart;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.IntervalId;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SourceTrackerTest {
  private static final UnitPart WHOLE = new UnitPart(1000, 7, UnitPart.WHOLE);
  private static final UnitPart FIRST_SHARD = WHOLE.withShard(0);
  private static final UnitPart SECOND_SHARD = WHOLE.withShard(1);

  private final SourceTracker sources = new SourceTracker();

  @BeforeEach
  void expectUnit() {
    sources.expect(WHOLE, 2000, 2);
  }

  @Test
  void wholeUnitExcludesItsRepeatAndItsShards() {
    assertThat(accept(WHOLE, true)).containsExactly(WHOLE);

    assertThat(sources.isMissing(WHOLE)).isFalse();
    assertThat(sources.isMissing(FIRST_SHARD)).isFalse();
  }

  @Test
  void mergedShardExcludesItsRepeatAndTheWholeUnitButNotOtherShards() {
    assertThat(accept(FIRST_SHARD, false)).containsExactly(FIRST_SHARD);

    assertThat(sources.isMissing(FIRST_SHARD)).isFalse();
    assertThat(sources.isMissing(WHOLE)).isFalse();
    assertThat(accept(SECOND_SHARD, false)).containsExactly(SECOND_SHARD);
    assertThat(sources.getGaps()).isEmpty();
  }

  @Test
  void wholeUnitReplacesAnIncompleteHedge() {
    assertThat(accept(FIRST_SHARD, true)).isEmpty();

    assertThat(accept(WHOLE, true)).containsExactly(WHOLE);
    assertThat(sources.isMissing(SECOND_SHARD)).isFalse();
  }

  @Test
  void completeHedgeReplacesTheWholeUnit() {
    accept(SECOND_SHARD, true);

    assertThat(accept(FIRST_SHARD, true)).containsExactly(SECOND_SHARD, FIRST_SHARD);
    assertThat(sources.isMissing(WHOLE)).isFalse();
  }

  @Test
  void unitsOfOtherSlicesAndIncarnationsAreIndependent() {
    List<Source> others =
        List.of(new UnitPart(2000, 7, UnitPart.WHOLE), new UnitPart(1000, 8, UnitPart.WHOLE));
    others.forEach(source -> sources.expect(source, 3000, 2));

    accept(FIRST_SHARD, false);

    assertThat(others).allMatch(sources::isMissing);
  }

  @Test
  void rankingNeedsTheCandidatesOfEachKeyGroupOnce() {
    sources.expect(new StageOutput(0, 0), 2000, 0);
    sources.expect(new StageOutput(0, 1), 2000, 0);

    accept(new StageOutput(0, 1), false);

    assertThat(sources.isMissing(new StageOutput(0, 0))).isTrue();
    assertThat(sources.isMissing(new StageOutput(0, 1))).isFalse();
  }

  private List<Source> accept(Source source, boolean canWholeUnitArrive) {
    assertThat(sources.isMissing(source)).isTrue();
    var id =
        new ContributionId(
            new MergeTarget(new IntervalId.Window(new OutputId.Rows(1), 1000), 0, 0, 0), source);
    var contribution = new Contribution(id, 2000, DelayTrace.startAt(2000), ByteBuffer.allocate(0));
    return sources.accept(contribution, canWholeUnitArrive).stream()
        .map(entry -> entry.id().source())
        .toList();
  }
}
