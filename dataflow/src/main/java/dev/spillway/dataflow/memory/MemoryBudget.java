package dev.spillway.dataflow.memory;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Limits the steps that run at once and need temporary memory of a known size, such as the read of
 * a block. Each step has an owner, such as a view. The steps of one owner start in order, and a
 * second one starts only while three quarters of the budget are free. So an owner with many steps
 * does not delay the others. Main loop only.
 */
public final class MemoryBudget {
  private static final int OWNER_SHARE_DIVISOR = 4;

  private final long limitBytes;

  /** The owners with a granted or waiting reservation. */
  private final Map<Integer, Owner> ownersById = new HashMap<>();

  private final SequencedSet<Owner> waitingOwners = new LinkedHashSet<>();
  private long grantedBytes;
  private boolean isGranting;

  private static final class Owner {
    final SequencedSet<Reservation> waiting = new LinkedHashSet<>();
    long grantedBytes;
  }

  public MemoryBudget(long limitBytes) {
    this.limitBytes = Math.max(OWNER_SHARE_DIVISOR, limitBytes);
  }

  /** Returns a reservation that is not started. A step above the budget runs almost alone. */
  public Reservation createReservation(int ownerId, long byteCount) {
    return new Reservation(
        ownerId, Math.clamp(byteCount, 1, limitBytes - limitBytes / OWNER_SHARE_DIVISOR));
  }

  /** The memory of one step. */
  public final class Reservation {
    private final int ownerId;
    private final long byteCount;
    private Runnable step = () -> {};
    private boolean isGranted;

    private Reservation(int ownerId, long byteCount) {
      this.ownerId = ownerId;
      this.byteCount = byteCount;
    }

    /** Runs {@code grantedStep} once the memory is free, possibly inside the call. Call it once. */
    public void start(Runnable grantedStep) {
      step = grantedStep;
      Owner owner = ownersById.computeIfAbsent(ownerId, _ -> new Owner());
      owner.waiting.add(this);
      waitingOwners.add(owner);
      grantReservations();
    }

    /** Frees the memory, or cancels the step if it is still waiting. Idempotent. */
    public void release() {
      Owner owner = ownersById.get(ownerId);
      if (owner == null) {
        return;
      }
      if (isGranted) {
        isGranted = false;
        owner.grantedBytes -= byteCount;
        grantedBytes -= byteCount;
      } else if (owner.waiting.remove(this) && owner.waiting.isEmpty()) {
        waitingOwners.remove(owner);
      }
      if (owner.grantedBytes == 0 && owner.waiting.isEmpty()) {
        ownersById.remove(ownerId);
      }
      grantReservations();
    }
  }

  /** A step can start and release reservations, which the outermost call then handles. */
  private void grantReservations() {
    if (isGranting) {
      return;
    }
    isGranting = true;
    for (boolean hasGranted = true; hasGranted && !waitingOwners.isEmpty(); ) {
      hasGranted = false;
      for (Owner owner : List.copyOf(waitingOwners)) {
        hasGranted |= tryGrantNext(owner);
      }
    }
    isGranting = false;
  }

  private boolean tryGrantNext(Owner owner) {
    if (owner.waiting.isEmpty()) {
      return false;
    }
    Reservation next = owner.waiting.getFirst();
    long maxBytes = owner.grantedBytes == 0 ? limitBytes : limitBytes / OWNER_SHARE_DIVISOR;
    if (grantedBytes + next.byteCount > maxBytes) {
      return false;
    }
    owner.waiting.removeFirst();
    // The owners take turns.
    waitingOwners.remove(owner);
    if (!owner.waiting.isEmpty()) {
      waitingOwners.add(owner);
    }
    next.isGranted = true;
    owner.grantedBytes += next.byteCount;
    grantedBytes += next.byteCount;
    next.step.run();
    return true;
  }
}
