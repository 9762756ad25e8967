package dev.spillway.engine.result;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The groups of several tables that could not be classified: their count, and the lowest one. */
final class OmittedGroups {
  private final ViewDefinition view;
  private long count;
  private @Nullable ByteBuffer firstGroup;
  private String firstReason = "";

  /** {@code unlistedCount} groups were omitted before the ranking, and are in no table. */
  OmittedGroups(ViewDefinition view, long unlistedCount) {
    this.view = view.getCandidateView();
    count = unlistedCount;
  }

  /** Adds {@code addedCount} groups. The lowest is {@code encodedGroup}, which has a new key. */
  void addGroups(long addedCount, ByteBuffer encodedGroup, String reason) {
    count += addedCount;
    GroupTable pair = createFirstGroupTable();
    pair.merge(encodedGroup);
    if (firstGroup == null || pair.compareGroups(1, 0) < 0) {
      firstGroup = encodedGroup;
      firstReason = reason;
    }
  }

  boolean isEmpty() {
    return firstGroup == null;
  }

  long getCount() {
    return count;
  }

  String getFirstReason() {
    return firstReason;
  }

  /** Returns a table whose group 0 is the lowest omitted group, if there is one. */
  GroupTable createFirstGroupTable() {
    GroupTable table = new GroupTable(view);
    if (firstGroup != null) {
      table.merge(firstGroup);
    }
    return table;
  }
}
