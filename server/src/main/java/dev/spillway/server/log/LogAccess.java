package dev.spillway.server.log;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.Revision;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Uses the log, which belongs to the main loop, from any thread. */
public final class LogAccess {
  private static final long TIMEOUT_SECONDS = 8;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final ReplicatedLog log;
  private final Scheduler mainLoop;

  // Callers share the barrier that follows the one in flight. Main loop only.
  private CompletableFuture<?> sentBarrier = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Boolean> nextBarrier;

  public LogAccess(ReplicatedLog log, Scheduler mainLoop) {
    this.log = log;
    this.mainLoop = mainLoop;
  }

  /** Returns whether this node has been drained, after which no command can commit. */
  public boolean isRemoved() {
    return log.getRemoval().isDone();
  }

  /** Blocks until {@code operation} succeeds, or returns nothing once this node is drained. */
  public <T> Optional<T> retryWhileUnavailable(Supplier<CompletableFuture<T>> operation)
      throws InterruptedException {
    while (!isRemoved()) {
      try {
        return Optional.ofNullable(operation.get().join());
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof UnavailableException)) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
    return Optional.empty();
  }

  /**
   * As {@link #submit}, for an administrative change that {@code planner} derives from the latest
   * state. If another change commits first, it starts again with {@code precondition}.
   */
  public CompletableFuture<Boolean> submitConditionally(
      Precondition precondition, Function<SequencerState, Command> planner) {
    record Attempt(Revision revision, Command change) {}
    return readLatest(
            state -> {
              precondition.checkRevision(Revision.of(state));
              return new Attempt(Revision.of(state), planner.apply(state));
            })
        .thenCompose(
            attempt ->
                submit(attempt.revision.guard(attempt.change))
                    .thenComposeAsync(
                        isAccepted ->
                            isAccepted || Revision.of(log.getState()).equals(attempt.revision)
                                ? CompletableFuture.completedFuture(isAccepted)
                                : submitConditionally(precondition, planner),
                        mainLoop));
  }

  /** Evaluates {@code query} on this node's state, which may lag behind the cluster's. */
  public <T> CompletableFuture<T> read(Function<SequencerState, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(log.getState()), mainLoop);
  }

  /** Evaluates {@code query} on a state that includes everything committed before this call. */
  public <T> CompletableFuture<T> readLatest(Function<SequencerState, T> query) {
    return call(_ -> requestBarrier()).thenCompose(_ -> read(query));
  }

  private CompletableFuture<Boolean> requestBarrier() {
    if (nextBarrier == null) {
      nextBarrier =
          sentBarrier.handle((_, _) -> true).thenComposeAsync(_ -> sendBarrier(), mainLoop);
    }
    return nextBarrier;
  }

  private CompletableFuture<Boolean> sendBarrier() {
    CompletableFuture<Boolean> barrier = log.submit(new Command.Barrier());
    sentBarrier = barrier;
    nextBarrier = null;
    return barrier;
  }

  /** Completes with whether the command was accepted, or with {@link UnavailableException}. */
  public CompletableFuture<Boolean> submit(Command command) {
    return call(current -> current.submit(command));
  }

  /** Starts {@code operation}, and fails with {@link UnavailableException} after a timeout. */
  public <T> CompletableFuture<T> call(Function<ReplicatedLog, CompletableFuture<T>> operation) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    mainLoop.execute(
        () -> {
          Cancellable timeout =
              mainLoop.schedule(
                  TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS),
                  () ->
                      outcome.completeExceptionally(
                          new UnavailableException(
                              "the sequencer did not answer within " + TIMEOUT_SECONDS + " s")));
          var _ =
              operation
                  .apply(log)
                  .whenComplete(
                      (result, error) -> {
                        timeout.cancel();
                        if (error == null) {
                          outcome.complete(result);
                        } else {
                          outcome.completeExceptionally(error);
                        }
                      });
        });
    return outcome;
  }
}
