package dev.spillway.testkit.workload;

import java.util.List;

/**
 * Table {@code blocked_viewers}: one viewer for ten products. Half of the later changes remove one
 * of those. The others block a viewer who buys within 3 s, about when the block takes effect.
 */
public record BlocklistChanges(EventGenerator events) implements TableChanges {
  public static final String TABLE_NAME = "blocked_viewers";

  /** In sorted order. A revision is an index of this list. */
  static final List<String> REASONS = List.of("chargeback", "reseller", "spam", "stolen card");

  private static final int MAX_LEAD_MICROS = 3_000_000;

  @Override
  public String getTableName() {
    return TABLE_NAME;
  }

  @Override
  public String getKeyColumn() {
    return "viewer_id";
  }

  @Override
  public int getInitialCount() {
    return Math.ceilDiv(events.getSpec().events().productCount(), 10);
  }

  @Override
  public int getChangesPerSecond() {
    return 50;
  }

  @Override
  public Change generateChange(long index) {
    long bits = Hashing.mix(events.getSpec().seed() - index);
    int reason = Hashing.toRange(Hashing.mix(bits), REASONS.size());
    if (index < getInitialCount()) {
      return new Change(1 + Hashing.toRange(bits, Viewers.COUNT), reason);
    }
    if (index % 2 == 0) {
      return new Change(generateChange(index / 2 % getInitialCount()).key(), DELETED);
    }
    Event event =
        events.generateEventAt(getScheduledMicros(index) + Hashing.toRange(bits, MAX_LEAD_MICROS));
    while (event.type() != Event.Type.PURCHASE) {
      event = events.generateEvent(event.index() + 1);
    }
    return new Change(event.viewerId(), reason);
  }

  @Override
  public String encodeRow(Change change) {
    String reason = REASONS.get((int) change.revision());
    return "{\"viewer_id\":" + change.key() + ",\"reason\":\"" + reason + "\"}";
  }
}
