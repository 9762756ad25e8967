package dev.spillway.log;

import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's proposals of one kind, from their creation until the sequencer applies them.
 */
final class ProposalQueue {
  /** A proposal whose id is fixed. It is sent once it, and every earlier one, has its command. */
  static final class Slot {
    final long id;
    final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    @Nullable Proposal proposal;

    private Slot(long id) {
      this.id = id;
    }
  }

  private final ArrayDeque<Slot> sent = new ArrayDeque<>();
  private final ArrayDeque<Slot> unsent = new ArrayDeque<>();
  private long lastId;
  private long progressMillis;

  ProposalQueue(int incarnation, ProposalKind kind) {
    lastId = ProposalId.create(incarnation, kind, 0);
  }

  Slot reserve() {
    unsent.add(new Slot(++lastId));
    return unsent.getLast();
  }

  int size() {
    return sent.size() + unsent.size();
  }

  boolean hasSendable() {
    return !unsent.isEmpty() && unsent.getFirst().proposal != null;
  }

  void takeSendable(List<Proposal> target, long nowMillis) {
    if (sent.isEmpty()) {
      progressMillis = nowMillis;
    }
    while (hasSendable()) {
      sent.add(unsent.removeFirst());
      target.add(Objects.requireNonNull(sent.getLast().proposal));
    }
  }

  /**
   * Returns whether a sent proposal has waited since before {@code monotonicMillis} with no
   * progress.
   */
  boolean isStalledSince(long monotonicMillis) {
    return !sent.isEmpty() && progressMillis < monotonicMillis;
  }

  /** Makes everything that was sent sendable again. */
  void rewind() {
    while (!sent.isEmpty()) {
      unsent.addFirst(sent.removeLast());
    }
  }

  void complete(long id, boolean isAccepted, long nowMillis) {
    Slot slot = sent.isEmpty() ? unsent.removeFirst() : sent.removeFirst();
    if (slot.id != id) {
      throw new IllegalStateException(
          "the sequencer applied "
              + ProposalId.format(id)
              + ", expected "
              + ProposalId.format(slot.id));
    }
    progressMillis = nowMillis;
    slot.outcome.complete(isAccepted);
  }

  /** Fails the outcome of every proposal. They stay queued, and may still be applied. */
  void failAll(UnavailableException cause) {
    Stream.concat(sent.stream(), unsent.stream())
        .toList()
        .forEach(slot -> slot.outcome.completeExceptionally(cause));
  }
}
