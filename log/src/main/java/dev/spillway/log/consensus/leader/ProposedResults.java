package dev.spillway.log.consensus.leader;

import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.window.PendingInterval;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The results that a leader has queued or appended, and not applied yet. A window is published only
 * with the last of its results, so the earlier ones need no entry of their own, which would cost
 * every node CPU time while it merges.
 *
 * <p>For example, a window has three key groups. Group 0 has committed, and group 2 is queued. The
 * result of group 1 is then urgent, and its entry also carries that of group 2.
 */
final class ProposedResults {
  private record Key(IntervalId intervalId, int group) {}

  private final Set<Key> keys = new HashSet<>();

  /** Adds a result's chunk, and returns whether a window or its sender waits for its commit. */
  boolean addChunk(ResultHeader header, WindowTable windows) {
    if (!header.isLastChunk()) {
      return true;
    }
    keys.add(new Key(header.intervalId(), header.group()));
    return windows.findInterval(header.intervalId()).filter(this::hasAllGroups).isPresent();
  }

  /** Forgets a chunk whose entry has been applied or has failed. */
  void removeChunk(ResultHeader header) {
    keys.remove(new Key(header.intervalId(), header.group()));
  }

  void clear() {
    keys.clear();
  }

  /** A view usually needs no results for its dead letters, so only its rows count. */
  private boolean hasAllGroups(PendingInterval interval) {
    int rowGroupCount = interval.getRowGroupCount();
    return IntStream.range(0, rowGroupCount > 0 ? rowGroupCount : interval.getResultGroupCount())
        .allMatch(
            group -> interval.hasResult(group) || keys.contains(new Key(interval.getId(), group)));
  }
}
