package dev.spillway.server.node;

import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Uses the log, which belongs to the main loop, from any thread. */
final class LogAccess {
  private static final long TIMEOUT_SECONDS = 8;

  private final ReplicatedLog log;
  private final Scheduler mainLoop;

  LogAccess(ReplicatedLog log, Scheduler mainLoop) {
    this.log = log;
    this.mainLoop = mainLoop;
  }

  /** Evaluates {@code query} on this node's state, which may lag behind the cluster's. */
  <T> CompletableFuture<T> read(Function<SequencerState, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(log.getState()), mainLoop);
  }

  /** Evaluates {@code query} on a state that includes everything committed before this call. */
  <T> CompletableFuture<T> readLatest(Function<SequencerState, T> query) {
    return submit(new Command.Barrier()).thenCompose(_ -> read(query));
  }

  /** Completes with whether the command was accepted, or with {@link UnavailableException}. */
  CompletableFuture<Boolean> submit(Command command) {
    return call(current -> current.submit(command));
  }

  /** Starts {@code operation}, and fails with {@link UnavailableException} after a timeout. */
  <T> CompletableFuture<T> call(Function<ReplicatedLog, CompletableFuture<T>> operation) {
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
