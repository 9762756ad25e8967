package dev.spillway.simulator.cluster;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.workload.Batch.Event;
import dev.spillway.sql.SqlPlanner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The simulated deployment, with one view of each distribution, and an oracle for its rows that
 * shares no code with the engine. Window lengths differ, so windows consist of several slices.
 */
public final class Schema {
  private static final int TOP_PRODUCT_COUNT = 3;
  private static final int CATEGORY_COUNT = 3;

  /** As in the fraud example, where a scan takes 0.7 microseconds per event, and the model 17. */
  private static final double COST_SHARE_WITHOUT_FUNCTION = 0.04;

  private static final String SCRIPT =
      """
      CREATE TABLE events (product BIGINT, amount BIGINT, arrival_time AS PROCTIME())
      WITH ('format' = 'json');

      CREATE VIEW by_product AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '0.5' SECOND))
      GROUP BY window_start, window_end, product;

      CREATE VIEW top_products AS
      SELECT product, event_count, total FROM (
        SELECT *, ROW_NUMBER() OVER (
          PARTITION BY window_start, window_end ORDER BY total DESC, product) AS row_num
        FROM (
          SELECT window_start, window_end, product, COUNT(*) AS event_count, SUM(amount) AS total
          FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
          GROUP BY window_start, window_end, product))
      WHERE row_num <= 3;

      CREATE VIEW top_per_category AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, product, MOD(product, 3)
      QUALIFY ROW_NUMBER() OVER (
        PARTITION BY window_start, window_end, MOD(product, 3) ORDER BY SUM(amount) DESC) = 1;

      CREATE VIEW totals AS
      SELECT COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '2' SECOND))
      GROUP BY window_start, window_end;
      """;
  private static final String CREATE_TEMPORARY_VIEW =
      """
      CREATE VIEW temporary_view AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '0.3' SECOND))
      GROUP BY window_start, window_end, product;
      """;

  /** The rows stay the same, but the window lengths, aggregate states and key groups change. */
  private static final String REPLACE_VIEWS =
      """
      CREATE OR REPLACE VIEW by_product AS
      SELECT product, COUNT(amount) AS event_count, SUM(amount) + 0 * MAX(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '0.4' SECOND))
      GROUP BY window_start, window_end, product;

      CREATE OR REPLACE VIEW totals AS
      SELECT COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '3' SECOND))
      GROUP BY window_start, window_end, MOD(product, 1);
      """;

  private static final String REPLACE_TABLE =
      "CREATE OR REPLACE TABLE events (amount BIGINT, product BIGINT, arrival_time AS PROCTIME());";

  private static final String CREATE_LONG_VIEW =
      """
      CREATE VIEW long_window AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '%d' SECOND))
      GROUP BY window_start, window_end, product;
      """;
  private static final String CREATE_SECOND_TABLE =
      """
      CREATE TABLE orders (product BIGINT, amount BIGINT, arrival_time AS PROCTIME())
      WITH ('format' = 'json');

      CREATE VIEW order_totals AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, product;
      """;

  private static final String CREATE_KEYED_TABLE =
      "CREATE TABLE prices (product BIGINT, amount BIGINT, PRIMARY KEY (product) NOT ENFORCED);";

  /**
   * A view whose name starts with this has the column price, from a LEFT JOIN after any ranking.
   */
  public static final String PRICED_PREFIX = "priced_";

  /** A view whose name starts with this has only products with a price, also in its ranking. */
  public static final String LISTED_PREFIX = "listed_";

  private static final String CREATE_JOINS =
      """
      CREATE VIEW priced_top_products AS
      SELECT r.product, event_count, total, p.amount AS price FROM (
        SELECT window_time, product, COUNT(*) AS event_count, SUM(amount) AS total
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '0.4' SECOND))
        GROUP BY window_start, window_end, window_time, product
        QUALIFY ROW_NUMBER() OVER (
          PARTITION BY window_start, window_end ORDER BY SUM(amount) DESC) <= 3) AS r
      LEFT JOIN prices FOR SYSTEM_TIME AS OF r.window_time AS p ON r.product = p.product;

      CREATE VIEW priced_by_product AS
      SELECT r.product, event_count, total, p.amount AS price FROM (
        SELECT window_time, product, COUNT(*) AS event_count, SUM(amount) AS total
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
        GROUP BY window_start, window_end, window_time, product) AS r
      LEFT JOIN prices FOR SYSTEM_TIME AS OF r.window_time AS p ON r.product = p.product;

      CREATE VIEW listed_top_products AS
      SELECT r.product, event_count, total FROM (
        SELECT window_start, window_end, window_time, product,
          COUNT(*) AS event_count, SUM(amount) AS total
        FROM TABLE(HOP(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND))
        GROUP BY window_start, window_end, window_time, product) AS r
      JOIN prices FOR SYSTEM_TIME AS OF r.window_time AS p ON r.product = p.product
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY total DESC) <= 3;
      """;

  /**
   * A view whose name starts with this adds to each event's amount the price that the event joins.
   */
  public static final String SURCHARGED_PREFIX = "surcharged_";

  /** Such a view with this prefix has only the events that join a price. */
  public static final String SURCHARGED_LISTED_PREFIX = "surcharged_listed_";

  private static final String CREATE_EVENT_JOINS =
      """
      CREATE VIEW surcharged_events AS
      SELECT e.arrival_time, e.product, e.amount + COALESCE(p.amount, 0) AS amount FROM events AS e
      LEFT JOIN prices FOR SYSTEM_TIME AS OF e.arrival_time AS p ON e.product = p.product;

      CREATE VIEW surcharged_by_product AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE surcharged_events, DESCRIPTOR(arrival_time), INTERVAL '1.5' SECOND))
      GROUP BY window_start, window_end, product;

      CREATE VIEW surcharged_listed_top_products AS
      SELECT q.product, COUNT(*) AS event_count, SUM(e.amount + q.amount) AS total
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND)) AS e
      JOIN prices FOR SYSTEM_TIME AS OF e.arrival_time AS p ON e.product = p.product
      JOIN prices FOR SYSTEM_TIME AS OF e.arrival_time AS q ON q.product = p.product
      GROUP BY window_start, window_end, q.product
      QUALIFY ROW_NUMBER() OVER (
        PARTITION BY window_start, window_end ORDER BY SUM(e.amount + q.amount) DESC) <= 3;
      """;

  /** The rows stay the same, but hosts need a mirror of other columns until the view is dropped. */
  private static final String CHANGE_EVENT_JOINS =
      """
      ALTER TABLE prices ADD note STRING;

      CREATE OR REPLACE VIEW temporary_view AS
      SELECT e.product, COUNT(*) AS event_count, SUM(e.amount) + COUNT(p.note) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '0.3' SECOND)) AS e
      LEFT JOIN prices FOR SYSTEM_TIME AS OF e.arrival_time AS p ON e.product = p.product
      GROUP BY window_start, window_end, e.product;
      """;

  private static final String CREATE_FUNCTION =
      "CREATE FUNCTION is_valid AS 'dev.spillway.simulator.cluster.UnreliableFunction.check';";

  private static final String CREATE_UNRELIABLE_VIEWS =
      """
      CREATE VIEW unreliable_by_product AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1.5' SECOND))
      WHERE is_valid(amount) GROUP BY window_start, window_end, product;

      CREATE VIEW unreliable_top_products AS
      SELECT product, COUNT(*) AS event_count, SUM(amount) AS total
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
      WHERE is_valid(amount) GROUP BY window_start, window_end, product
      QUALIFY ROW_NUMBER() OVER (
        PARTITION BY window_start, window_end ORDER BY SUM(amount) DESC) <= 3;
      """;

  /** Table {@code events}, with windows of up to 2 s. */
  public static final Schema BASIC = new Schema(SCRIPT);

  /** The views of {@link #BASIC}, all with windows of 1 s. */
  public static final Schema ONE_SECOND_VIEWS =
      new Schema(SCRIPT.replaceAll("'[0-9.]+' SECOND", "'1' SECOND"));

  /** {@link #ONE_SECOND_VIEWS} without the partitioned top-k, like the workload {@code counts}. */
  public static final Schema COUNTS =
      new Schema(
          SCRIPT
              .replaceAll("'[0-9.]+' SECOND", "'1' SECOND")
              .replaceAll("CREATE VIEW top_per_category[^;]*;", ""));

  /** Also a view with a window of 10 s, and table {@code orders}, which has one key. */
  public static final Schema TWO_TABLES =
      new Schema(SCRIPT + CREATE_LONG_VIEW.formatted(10) + CREATE_SECOND_TABLE);

  /** {@link #BASIC} and a view with a window of 1 minute. */
  public static final Schema MINUTE_VIEW = new Schema(SCRIPT + CREATE_LONG_VIEW.formatted(60));

  /** {@link #BASIC} and two views that call the {@link UnreliableFunction}. */
  public static final Schema UNRELIABLE_FUNCTION =
      new Schema(SCRIPT + CREATE_FUNCTION + CREATE_UNRELIABLE_VIEWS);

  /** {@link #BASIC} and views with sliding windows. One is replaced, and keeps its state. */
  public static final Schema SLIDING_WINDOWS =
      new Schema(
          SCRIPT
              + LongView.createScript(
                  EnumSet.range(LongView.SLIDING_BY_PRODUCT, LongView.SLIDING_FREQUENT)),
          LongView.SLIDING_BY_PRODUCT.createSql("SUM(amount) + 0 * COUNT(*)"));

  /** {@link #BASIC} and views that accumulate. One gets another aggregate, and one is added. */
  public static final Schema RUNNING_TOTALS =
      new Schema(
          SCRIPT
              + LongView.createScript(
                  EnumSet.range(LongView.RUNNING_BY_PRODUCT, LongView.SHIFTED_BY_PRODUCT)),
          LongView.RUNNING_TOTALS.createSql("SUM(amount) + 0 * MAX(amount)")
              + LongView.createScript(EnumSet.of(LongView.TEMPORARY_RUNNING)));

  /** {@link #BASIC} and views with running state that call the {@link UnreliableFunction}. */
  public static final Schema UNRELIABLE_LONG_WINDOWS =
      new Schema(
          SCRIPT
              + CREATE_FUNCTION
              + LongView.createScript(
                  EnumSet.of(
                      LongView.UNRELIABLE_SLIDING_BY_PRODUCT,
                      LongView.UNRELIABLE_RUNNING_TOP_PRODUCTS)));

  /**
   * {@link #BASIC} and updating views. One keeps its state, one gets another aggregate, and one is
   * added.
   */
  public static final Schema UPDATING_VIEWS =
      new Schema(
          SCRIPT
              + CREATE_FUNCTION
              + LongView.createScript(
                  EnumSet.range(
                      LongView.UPDATING_BY_PRODUCT, LongView.UNRELIABLE_UPDATING_BY_PRODUCT)),
          LongView.UPDATING_BY_PRODUCT.createSql("SUM(amount) + 0 * COUNT(*)")
              + LongView.UPDATING_RUNNING_TOTALS.createSql("SUM(amount) + 0 * SUM(DISTINCT amount)")
              + LongView.createScript(EnumSet.of(LongView.TEMPORARY_UPDATING)));

  /** {@link #BASIC} and the {@link ValueViews}. */
  public static final Schema VALUE_AGGREGATES = new Schema(SCRIPT + ValueViews.SCRIPT);

  /**
   * {@link #BASIC} and the keyed table {@code prices}, which views join and which gets another
   * column.
   */
  public static final Schema KEYED_TABLE =
      new Schema(SCRIPT + CREATE_KEYED_TABLE + CREATE_JOINS, "ALTER TABLE prices ADD note STRING;");

  /** {@link #BASIC} and views that join {@code prices} before their aggregate. */
  public static final Schema JOINED_EVENTS =
      new Schema(SCRIPT + CREATE_KEYED_TABLE + CREATE_EVENT_JOINS, CHANGE_EVENT_JOINS);

  /** {@link #BASIC} and the {@link StreamViews}. */
  public static final Schema ROW_STREAMS =
      new Schema(SCRIPT + CREATE_FUNCTION + StreamViews.SCRIPT, StreamViews.CHANGES);

  /** {@link #BASIC} and the views of {@link EventTimeView}. */
  public static final Schema EVENT_TIME =
      new Schema(
          addEventTime(SCRIPT).replace("'format' = 'json'", EventTimeView.OPTION)
              + CREATE_FUNCTION
              + EventTimeView.createScript(),
          EventTimeView.createChanges());

  /** {@link #BASIC}, the table {@code orders} and the {@link DerivedViews}. */
  public static final Schema DERIVED_VIEWS =
      new Schema(SCRIPT + CREATE_SECOND_TABLE + DerivedViews.SCRIPT, DerivedViews.CHANGES);

  /** As {@link #EVENT_TIME}, but two of its views aggregate twice. */
  public static final Schema DERIVED_EVENT_TIME =
      new Schema(
          addEventTime(SCRIPT).replace("'format' = 'json'", EventTimeView.OPTION)
              + CREATE_FUNCTION
              + EventTimeView.createScript()
              + DerivedViews.regroupByEventTime("SUM(part)"),
          EventTimeView.createChanges()
              + DerivedViews.regroupByEventTime("SUM(part) + 0 * MAX(n)"));

  /** The id of table {@code prices}. */
  public static final int KEYED_TABLE_ID =
      KEYED_TABLE.getCatalog().findTable("prices").orElseThrow().id();

  /** The id of table {@code events} in every schema. */
  public static final int TABLE_ID = BASIC.getCatalog().tables().getFirst().id();

  private final List<Catalog> catalogVersions;

  private Schema(String script) {
    this(script, "");
  }

  /** {@code changes} are applied together with the first change of the basic views. */
  private Schema(String script, String changes) {
    catalogVersions = planCatalogs(script, changes);
  }

  /**
   * Returns the catalog at deployment; with another view and two replaced ones; and with that view
   * dropped and the table's columns reordered.
   */
  public List<Catalog> getCatalogVersions() {
    return catalogVersions;
  }

  /** Returns the tables and views that exist throughout a run. */
  public Catalog getCatalog() {
    return catalogVersions.getFirst();
  }

  public boolean isKeyed(int tableId) {
    return getCatalog().findTable(tableId).filter(TableDefinition::isKeyed).isPresent();
  }

  boolean joinsBeforeAggregate() {
    return getCatalog().views().stream().anyMatch(view -> !Projection.collect(view).isEmpty());
  }

  /** Returns whether the events of table {@code events} have a time. */
  public boolean hasEventTime() {
    return getCatalog().tables().getFirst().watermark().isPresent();
  }

  /** Returns the views of {@link #getCatalog} whose windows are those of the arrival time. */
  public List<ViewDefinition> listArrivalViews() {
    return getCatalog().views().stream().filter(view -> !view.isByEventTime()).toList();
  }

  private static String addEventTime(String script) {
    return script.replace("arrival_time AS", EventTimeView.COLUMNS + "arrival_time AS");
  }

  /** Returns the id of the table whose input is in {@code windows}. */
  public int getTableId(PublishedWindows windows) {
    Catalog catalog = catalogVersions.get(1);
    return OutputId.isDeadLetters(windows.outputId())
        ? catalog.findTable(windows.outputName()).orElseThrow().id()
        : catalog.findView(windows.outputId()).orElseThrow().tableId();
  }

  @Override
  public String toString() {
    return getCatalog().views().stream().map(ViewDefinition::name).toList().toString();
  }

  /** Returns the share of a record's cost that a scan with the views of {@code plan} has. */
  double getCostShare(TablePlan plan) {
    if (getCatalog().functions().isEmpty()) {
      return 1;
    }
    return plan.views().stream().anyMatch(view -> hasFunction(view.name()))
        ? 1
        : COST_SHARE_WITHOUT_FUNCTION;
  }

  /**
   * Returns the smallest size of a result chunk at which the views can keep up. A result's chunks
   * commit one after another, so a view with ten windows a second cannot have a chunk for each row.
   */
  int getMinChunkBytes() {
    return getCatalog().views().stream().anyMatch(view -> view.window().stepMillis() <= 100)
        ? 400
        : 1;
  }

  /**
   * Returns the load of a long run. With event time, a new aggregate can take a minute to apply.
   */
  int getLongRunMillis() {
    return hasEventTime() ? 75_000 : 20_000;
  }

  /** Returns whether a view calls the {@link UnreliableFunction}. */
  public static boolean hasFunction(String viewName) {
    return viewName.startsWith("unreliable_");
  }

  /** Returns the rows, in sorted order, that a window with {@code events} must have. */
  public static List<String> computeExpectedRows(String viewName, List<Event> events) {
    if (StreamViews.contains(viewName)) {
      return StreamViews.computeRows(viewName, events).stream().sorted().toList();
    }
    boolean isTotals = viewName.equals("totals") || viewName.endsWith("running_totals");
    Map<Integer, List<Event>> groups = new TreeMap<>();
    for (Event event : events) {
      if (!event.isMalformed()) {
        groups.computeIfAbsent(isTotals ? 0 : event.product(), _ -> new ArrayList<>()).add(event);
      }
    }
    if (ValueViews.contains(viewName)) {
      return ValueViews.computeRows(viewName, groups);
    }
    Set<Integer> seenCategories = new HashSet<>();
    return groups.values().stream()
        .filter(
            group -> !viewName.endsWith("frequent") || group.size() >= LongView.MIN_FREQUENT_COUNT)
        .sorted(Comparator.comparingLong(Schema::sumAmounts).reversed())
        .filter(
            group ->
                !viewName.endsWith("top_per_category")
                    || seenCategories.add(group.getFirst().product() % CATEGORY_COUNT))
        .limit(viewName.endsWith("top_products") ? TOP_PRODUCT_COUNT : Long.MAX_VALUE)
        .map(
            group ->
                (isTotals ? "{" : "{\"product\":" + group.getFirst().product() + ",")
                    + ("\"event_count\":" + group.size() + ",\"total\":" + sumAmounts(group) + "}"))
        .sorted()
        .toList();
  }

  private static long sumAmounts(List<Event> events) {
    return events.stream().mapToLong(Event::amount).sum();
  }

  private static List<Catalog> planCatalogs(String script, String changes) {
    SqlPlanner planner = new SqlPlanner(Schema.class.getClassLoader());
    Catalog deployed = planner.apply(Catalog.EMPTY, script);
    Catalog extended = planner.apply(deployed, CREATE_TEMPORARY_VIEW + REPLACE_VIEWS + changes);
    String replacement =
        deployed.tables().getFirst().watermark().isEmpty()
            ? REPLACE_TABLE
            : addEventTime(REPLACE_TABLE).replace(";", " WITH (" + EventTimeView.OPTION + ");");
    return List.of(
        deployed, extended, planner.apply(extended, "DROP VIEW temporary_view;" + replacement));
  }
}
