package dev.spillway.log;

import dev.spillway.log.state.producer.AppendResult;
import java.util.concurrent.CompletableFuture;

/** One call of {@link InputAppender#append}, made at the monotonic time {@code nanos}. */
record Arrival(ProducerBatch batch, CompletableFuture<AppendResult> result, long nanos) {}
