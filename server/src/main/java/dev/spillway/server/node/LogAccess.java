package dev.spillway.server.node;

import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Uses the log, which belongs to the main loop, from any thread. */
final class LogAccess {
  private static final long TIMEOUT_SECONDS = 8;

  private final ReplicatedLog log;
  private final Scheduler mainLoop;
  private final RequestOrder requestOrder = new RequestOrder(Clock.SYSTEM::getMonotonicMillis);

  // Callers share the barrier that follows the one in flight. Main loop only.
  private CompletableFuture<?> sentBarrier = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Boolean> nextBarrier;

  LogAccess(ReplicatedLog log, Scheduler mainLoop) {
    this.log = log;
    this.mainLoop = mainLoop;
    mainLoop.repeat(
        RequestOrder.OBSERVATION_INTERVAL_MILLIS, () -> requestOrder.observeState(log.getState()));
    log.addListener(
        new LogListener() {
          @Override
          public void onEntryApplied() {
            requestOrder.observeState(log.getState());
          }
        });
  }

  /** Returns whether this node has been drained, after which no command can commit. */
  boolean isRemoved() {
    return log.getRemoval().isDone();
  }

  RequestOrder getRequestOrder() {
    return requestOrder;
  }

  /** As {@link RequestOrder#findConflicts}, for the current state. Main loop only. */
  Predicate<String> findConflicts(long earliestSendMillis) {
    requestOrder.observeState(log.getState());
    return requestOrder.findConflicts(earliestSendMillis);
  }

  /**
   * As {@link #submit}, but fails with {@link UnavailableException} instead of overriding a later
   * command with the same {@code subject}.
   */
  CompletableFuture<Boolean> submitInOrder(String subject, Command command, long sentAfterMillis) {
    return read(_ -> requestOrder.getEarliestSendMillis(sentAfterMillis))
        .thenCompose(
            sendMillis ->
                readLatest(
                    state -> {
                      RequestOrder.checkSubjects(List.of(subject), findConflicts(sendMillis));
                      return new Command.ApplyAtRevision(
                          subject, state.getRevision(subject), List.of(command));
                    }))
        .thenCompose(this::submitAtRevision);
  }

  /** Fails with {@link UnavailableException} if the revision has changed. */
  CompletableFuture<Boolean> submitAtRevision(Command.ApplyAtRevision command) {
    return submit(command)
        .thenCompose(
            isAccepted ->
                read(
                    state -> {
                      if (!isAccepted
                          && state.getRevision(command.subject()) != command.expectedRevision()) {
                        throw RequestOrder.createConflict(command.subject());
                      }
                      return isAccepted;
                    }));
  }

  /** Evaluates {@code query} on this node's state, which may lag behind the cluster's. */
  <T> CompletableFuture<T> read(Function<SequencerState, T> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(log.getState()), mainLoop);
  }

  /** Evaluates {@code query} on a state that includes everything committed before this call. */
  <T> CompletableFuture<T> readLatest(Function<SequencerState, T> query) {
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
