package dev.spillway.engine.running;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.GroupClassifier;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What the shards share while they finish one step.
 *
 * @param overallBound present for a top-k
 * @param consumer gets the encoded groups that can affect the result
 */
record StepOutput(
    GroupClassifier classifier, Optional<RankBound> overallBound, Consumer<ByteBuffer> consumer) {
  /** Returns a copy with another consumer, and a bound that has counted no group yet. */
  StepOutput withOwnBound(ViewDefinition view, Consumer<ByteBuffer> otherConsumer) {
    return new StepOutput(classifier, view.topK().map(RankBound::new), otherConsumer);
  }
}
