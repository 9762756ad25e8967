package dev.spillway.log.state;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Commits that a voter had when it returned to a cluster that had resumed without them. That takes
 * two old disks, whose logs end where an intact one does. See journal/old-disks.md.
 *
 * @param startMillis the cluster's log ended at or after this time when it resumed
 * @param endMillis the time of the last entry of the voter's log
 */
public record LostCommits(int nodeId, long startMillis, long endMillis) {
  private static final String PREFIX = "lost-commits/";

  public static List<LostCommits> readAll(SequencerState state) {
    return state.getValues().getByPrefix(PREFIX).values().stream()
        .map(value -> value.split(" ", -1))
        .map(
            fields ->
                new LostCommits(
                    Integer.parseInt(fields[0]),
                    Long.parseLong(fields[1]),
                    Long.parseLong(fields[2])))
        .toList();
  }

  /** Returns its entry of the {@link KeyValueStore}. */
  public Map.Entry<String, String> toEntry() {
    return Map.entry(
        PREFIX + endMillis + "/" + nodeId, nodeId + " " + startMillis + " " + endMillis);
  }

  public String describe() {
    return "the cluster resumed from old disks without node %d, which had later commits; send the events and changes from %s to %s again"
        .formatted(nodeId, Instant.ofEpochMilli(startMillis), Instant.ofEpochMilli(endMillis));
  }
}
