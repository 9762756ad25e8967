package dev.spillway.log.state.catalog;

import dev.spillway.log.state.window.CollectedLog;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Confirms or moves the provisional start of a view by event time; see {@link CollectorStart}.
 *
 * @param members the outputs that start together, each inner view before its reader
 * @param starts returns the {@link CollectorStart} of a table id
 */
public record ProvisionalStart(List<OutputProgress> members, IntFunction<CollectorStart> starts) {
  /** Returns whether the earlier input of all scans is processed, and the start is now final. */
  public boolean tryResolve() {
    List<EventSteps> scans = listPendingScans();
    boolean isDue = scans.stream().allMatch(steps -> getStart(steps).isCheckDue(steps));
    if (isDue) {
      resolve(scans, scans.stream().allMatch(steps -> getStart(steps).isConfirmed(steps)));
    }
    return isDue;
  }

  /** Moves a start that is still provisional to the safe time. */
  void postponeIfPending() {
    resolve(listPendingScans(), false);
  }

  private void resolve(List<EventSteps> scans, boolean isConfirmed) {
    if (!isConfirmed && !scans.isEmpty()) {
      postpone(scans);
    }
    for (EventSteps steps : scans) {
      long startMillis = steps.getOutput().getLatestVersion().getKey();
      List<CollectedLog> logs = steps.getLogs();
      if (!isConfirmed) {
        logs.getLast().limitSpan(startMillis, Long.MAX_VALUE);
      }
      if (logs.size() > 1) {
        logs.get(logs.size() - 2).limitSpan(0, startMillis);
      }
      steps.endCheck(startMillis);
    }
  }

  private void postpone(List<EventSteps> scans) {
    // A start that feature level 1 has scheduled belongs to single scans.
    boolean isJoint =
        scans.size()
                == members.stream().filter(member -> member.findEventSteps().isPresent()).count()
            && members.stream().map(member -> member.getLatestVersion().getKey()).distinct().count()
                == 1;
    if (isJoint) {
      postponeTogether(members, scans);
    } else {
      scans.forEach(steps -> postponeTogether(List.of(steps.getOutput()), List.of(steps)));
    }
  }

  private void postponeTogether(List<OutputProgress> outputs, List<EventSteps> scans) {
    OutputProgress outermost = outputs.getLast();
    long provisionalMillis = outermost.getLatestVersion().getKey();
    long safeMillis =
        scans.stream()
            .mapToLong(steps -> getStart(steps).getSafeStart())
            .reduce(provisionalMillis, Math::max);
    OutputVersion previous = outermost.getVersion(provisionalMillis - 1);
    long startMillis =
        outermost.getVersions().size() == 1
            ? CollectorStart.alignFirstStart(previous.view().orElseThrow().window(), safeMillis)
            : previous.alignEnd(safeMillis - 1);
    outputs.forEach(output -> output.postponeLatestVersion(startMillis));
    if (outputs.size() == 1) {
      // A scan on its own, the only case at feature level 1, never continues its state here.
      OutputVersion latest = outermost.getLatestVersion().getValue();
      outermost.switchVersion(startMillis, startMillis, latest.withStateStart(startMillis));
    }
  }

  private List<EventSteps> listPendingScans() {
    return members.stream()
        .flatMap(member -> member.findEventSteps().stream())
        .filter(steps -> steps.findCheckMillis().isPresent())
        .toList();
  }

  private CollectorStart getStart(EventSteps steps) {
    return starts.apply(steps.getTableId());
  }
}
