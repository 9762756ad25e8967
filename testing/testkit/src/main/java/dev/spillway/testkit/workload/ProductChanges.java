package dev.spillway.testkit.workload;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Table {@code products}: a row for each product, of which 0.5% change in each second. A tenth of
 * the changes go to products that are getting events, so a join of a wrong version has wrong rows.
 */
public record ProductChanges(EventGenerator events) implements TableChanges {
  public static final String TABLE_NAME = "products";

  /** In sorted order, so that an index is the value of a dictionary column. */
  static final List<String> CATEGORIES =
      List.of(
          "antiques",
          "art",
          "automotive",
          "baby",
          "beauty",
          "books",
          "cameras",
          "clothing",
          "coins",
          "comics",
          "electronics",
          "furniture",
          "garden",
          "groceries",
          "handbags",
          "jewelry",
          "kitchen",
          "music",
          "pets",
          "sneakers",
          "sports",
          "toys",
          "trading cards",
          "watches");

  private static final Pattern TITLE = Pattern.compile("Product (\\d{1,9}), edition (\\d{1,9})");
  private static final int MIN_CHANGES_PER_SECOND = 50;
  private static final int MAX_COMMISSION_PER_MILLE = 300;

  @Override
  public String getTableName() {
    return TABLE_NAME;
  }

  @Override
  public String getKeyColumn() {
    return "product_id";
  }

  @Override
  public int getInitialCount() {
    return events.getSpec().events().productCount();
  }

  @Override
  public int getChangesPerSecond() {
    return Math.max(MIN_CHANGES_PER_SECOND, getInitialCount() / 200);
  }

  @Override
  public Change generateChange(long index) {
    if (index < getInitialCount()) {
      return new Change(index + 1, 0);
    }
    long bits = Hashing.mix(~events.getSpec().seed() * index);
    long productId =
        Hashing.toRange(Hashing.mix(bits), 10) == 0
            ? events.generateEventAt(getScheduledMicros(index)).productId()
            : 1 + Hashing.toRange(bits, getInitialCount());
    // Flink SQL cannot give a tombstone the time at which it takes effect.
    boolean isDeletion =
        events.getSpec().workload() != Workload.CATEGORY_STATS
            && Hashing.toRange(Hashing.mix(bits + 1), 50) == 0;
    return new Change(productId, isDeletion ? DELETED : index - getInitialCount() + 1);
  }

  @Override
  public String encodeRow(Change change) {
    return "{\"product_id\":"
        + change.key()
        + ",\"title\":\""
        + formatTitle(getTitle(change.key(), change.revision()))
        + "\",\"category\":\""
        + CATEGORIES.get(getCategory(change.key(), change.revision()))
        + "\",\"commission_rate\":0."
        + Integer.toString(1000 + getCommissionPerMille(change.key(), change.revision()))
            .substring(1)
        + "}";
  }

  /** Returns the value of a {@link Column.Type#TITLE} column. */
  public static long getTitle(long productId, long revision) {
    return (productId << Integer.SIZE) | revision;
  }

  /** Returns an index of the sorted categories. */
  public static int getCategory(long productId, long revision) {
    return Hashing.toRange(Hashing.mix(getTitle(productId, revision)), CATEGORIES.size());
  }

  public static int getCommissionPerMille(long productId, long revision) {
    return 1
        + Hashing.toRange(Hashing.mix(~getTitle(productId, revision)), MAX_COMMISSION_PER_MILLE);
  }

  static String formatTitle(long title) {
    return "Product " + (title >>> Integer.SIZE) + ", edition " + (int) title;
  }

  /** Returns 0 for a text that is no title. */
  static long parseTitle(String text) {
    Matcher title = TITLE.matcher(text);
    return title.matches()
        ? getTitle(Long.parseLong(title.group(1)), Long.parseLong(title.group(2)))
        : 0;
  }
}
