package dev.spillway.log.state;

import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.Refusal.Cause;
import dev.spillway.log.state.input.ViewDemands;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.StateLog;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Decides whether a table's refusal would end if its watermark advanced. Any other refusal holds
 * the watermark for as long as it lasts.
 *
 * @param views the table's views by event time
 */
record BlockingSteps(SequencerState state, List<EventSteps> views) {
  /** Smaller open steps exceed no limit, however well their groups compress. */
  private static final long MIN_OPEN_BYTES = 64 << 10;

  /** State by event time explains a full disk if it takes the disk divided by this. */
  private static final int DISK_DIVISOR = 8;

  /** See {@link ViewDemands#blockingStepEndMillis}. */
  long findEndMillis(List<Refusal> refusals) {
    return views.isEmpty()
        ? Long.MAX_VALUE
        : refusals.stream().mapToLong(this::findEndMillis).min().orElse(Long.MAX_VALUE);
  }

  private long findEndMillis(Refusal refusal) {
    if (refusal.cause() == Cause.OPEN_STEPS) {
      return getStepEnd(findLargest(EventSteps::getStepCount));
    }
    // Only the limits of the table's own windows are cluster-wide.
    if (refusal.isClusterWide()
        && (refusal.cause() == Cause.DISK || refusal.cause() == Cause.MEMORY)
        && views.stream().mapToLong(EventSteps::getByteCount).sum()
            > Math.max(MIN_OPEN_BYTES, sumArrivalPaneBytes(refusal.tableId()))) {
      return getStepEnd(findLargest(EventSteps::getByteCount));
    }
    return refusal.cause() == Cause.DISK && isDiskFilledByEventTime()
        ? getExpiryMillis(findLargest(BlockingSteps::getStoredBytes))
        : Long.MAX_VALUE;
  }

  private EventSteps findLargest(ToLongFunction<EventSteps> measure) {
    return views.stream().max(Comparator.comparingLong(measure)).orElse(views.getFirst());
  }

  private boolean isDiskFilledByEventTime() {
    Membership membership = state.getMembership();
    long byteCount =
        state.getWindows().getEventSteps().stream().mapToLong(BlockingSteps::getStoredBytes).sum();
    return views.stream().mapToLong(BlockingSteps::getStoredBytes).sum() > MIN_OPEN_BYTES
        && byteCount * membership.getReplicaCount() / Math.max(1, membership.getPermanentCount())
            > state.getResults().getMinDiskBytes() / DISK_DIVISOR;
  }

  private static long getStoredBytes(EventSteps steps) {
    return steps.getByteCount()
        + steps.getOutput().findStateLog().map(StateLog::getByteCount).orElse(0L);
  }

  private static long getStepEnd(EventSteps steps) {
    OutputProgress output = steps.getOutput();
    return output.getWindowEnd(output.getNextWindowStart());
  }

  /** Returns the first watermark that frees a notable part of what a view stores. */
  private static long getExpiryMillis(EventSteps steps) {
    return steps
        .getOutput()
        .findStateLog()
        .filter(log -> log.getByteCount() > steps.getByteCount())
        .flatMap(log -> log.findStepFrom(0))
        .map(
            step -> {
              Window window = step.view().window();
              return window.kind() == Window.Kind.HOP || window.kind() == Window.Kind.CUMULATE
                  ? step.windowStartMillis() + window.sizeMillis()
                  : Long.MAX_VALUE;
            })
        .orElse(getStepEnd(steps));
  }

  /** Returns the size of the panes of a table's unfinished windows by arrival time. */
  private long sumArrivalPaneBytes(int tableId) {
    return state.getWindows().getPendingWindows().stream()
        .filter(window -> window.tableId() == tableId)
        .filter(window -> window.getCloseMillis() == window.endMillis())
        .flatMap(window -> window.getPanes().stream())
        .flatMap(pane -> pane.listResultChunks().stream())
        .flatMap(result -> result.chunk().stream())
        .mapToLong(ChunkDescriptor::length)
        .sum();
  }
}
