package dev.spillway.dataflow.routing;

import dev.spillway.log.state.InputChunk;
import dev.spillway.transport.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The unfinished jobs, oldest slice first. */
final class JobQueue {
  private final Clock clock;
  private final Runnable changeListener;
  private final List<Ledger> ledgers = new ArrayList<>();
  private long lastTaskId;

  /** Creates a queue that calls {@code changeListener} when there may be something to dispatch. */
  JobQueue(Clock clock, Runnable changeListener) {
    this.clock = clock;
    this.changeListener = changeListener;
  }

  List<Ledger> getLedgers() {
    return Collections.unmodifiableList(ledgers);
  }

  /** Returns the jobs of the least served plan first, so that plans share the executors equally. */
  List<Ledger> listInDispatchOrder() {
    List<Ledger> ordered = new ArrayList<>(ledgers);
    ordered.sort(
        Comparator.comparingDouble((Ledger ledger) -> ledger.plan.recentServiceNanos)
            .thenComparingLong(ledger -> ledger.endMillis));
    return ordered;
  }

  Job openJob(RoutedPlan plan, long endMillis, JobListener listener) {
    Ledger ledger = new Ledger(plan, endMillis, listener, () -> ++lastTaskId);
    int index = ledgers.size();
    while (index > 0 && ledgers.get(index - 1).endMillis > endMillis) {
      index--;
    }
    ledgers.add(index, ledger);
    return new QueuedJob(ledger);
  }

  /** Removes the covered jobs and tells their listeners, which may open and cancel jobs. */
  void finishCoveredJobs() {
    for (int index = 0; index < ledgers.size(); index++) {
      Ledger ledger = ledgers.get(index);
      if (ledger.isCovered()) {
        remove(ledger);
        ledger.listener.onCovered();
        index = -1;
      }
    }
  }

  private void remove(Ledger ledger) {
    if (ledgers.remove(ledger)) {
      ledger.release();
    }
  }

  private final class QueuedJob implements Job {
    private final Ledger ledger;

    QueuedJob(Ledger ledger) {
      this.ledger = ledger;
    }

    @Override
    public void addChunk(InputChunk chunk) {
      if (ledger.isClosed()) {
        throw new IllegalStateException("chunk " + chunk.chunkId() + " was added after close");
      }
      if (!ledger.isCancelled) {
        ledger.addChunk(new ChunkContent(chunk));
        changeListener.run();
      }
    }

    @Override
    public void flush() {
      ledger.requestFlush();
      changeListener.run();
    }

    @Override
    public void close() {
      ledger.close(clock.getMonotonicNanos());
      changeListener.run();
    }

    @Override
    public void cancel() {
      ledger.isCancelled = true;
      remove(ledger);
    }
  }
}
