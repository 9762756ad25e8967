package dev.spillway.dataflow;

import dev.spillway.dataflow.Source.Candidates;
import dev.spillway.dataflow.Source.UnitPart;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.Slice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Records which sources one merge has taken, so that each record counts once. A unit is taken whole
 * or lane by lane, whichever arrives first, never both.
 */
final class CoverLedger {
  private final Set<Source> acceptedSources = new HashSet<>();

  /** The whole units of which at least one lane has been accepted. */
  private final Set<UnitPart> splitUnits = new HashSet<>();

  /** Returns whether {@code source} overlaps nothing accepted so far, and if so records it. */
  boolean accept(Source source) {
    if (overlapsOtherSource(source)) {
      return false;
    }
    if (source instanceof UnitPart part && part.isLane()) {
      splitUnits.add(part.withLane(UnitPart.WHOLE));
    }
    return acceptedSources.add(source);
  }

  /** Returns whether nothing that overlaps {@code source} has been accepted. */
  boolean isMissing(Source source) {
    return !acceptedSources.contains(source) && !overlapsOtherSource(source);
  }

  private boolean overlapsOtherSource(Source source) {
    return source instanceof UnitPart part
        && (part.isWhole()
            ? splitUnits.contains(part)
            : acceptedSources.contains(part.withLane(UnitPart.WHOLE)));
  }

  /** Returns the parts of the manifest of {@code group} that no accepted source covers. */
  List<Source> listMissingParts(PendingWindow window, int group, Assignment assignment) {
    List<Source> missing = new ArrayList<>();
    Predicate<CoverUnit> isExpected = window.getUnitFilter(group);
    for (Slice slice : window.getSlices()) {
      for (CoverUnit unit : slice.getUnits()) {
        if (isExpected.test(unit)
            && !acceptedSources.contains(UnitPart.forWholeUnit(slice, unit))) {
          missing.addAll(assignment.listParts(slice, unit));
        }
      }
    }
    missing.removeIf(acceptedSources::contains);
    return missing;
  }

  List<Source> listMissingCandidates(int keyGroupCount) {
    List<Source> missing = new ArrayList<>();
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      missing.add(new Candidates(keyGroup));
    }
    missing.removeIf(acceptedSources::contains);
    return missing;
  }

  /** Stops the node rather than let it publish a result with a gap or an overlap. */
  static void checkRecordCount(Object subject, long actualCount, long expectedCount) {
    if (actualCount != expectedCount) {
      throw new IllegalStateException(
          subject + " covers " + actualCount + " records, but its manifest has " + expectedCount);
    }
  }
}
