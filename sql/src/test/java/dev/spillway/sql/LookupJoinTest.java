package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LookupJoinTest {
  private static final String PRODUCTS =
      "(id INT PRIMARY KEY NOT ENFORCED, title STRING, size ROW<w INT>, tags ARRAY<STRING>, twice AS id * 2, unit AS 1)";
  private static final Catalog CATALOG =
      Fixtures.applyScript(
          Fixtures.CATALOG,
          "CREATE TABLE products "
              + PRODUCTS
              + "; CREATE VIEW counts AS SELECT window_start, window_end, window_time, k, d, COUNT(*) AS n FROM $windows $group, window_time, k, d");
  private static final String JOIN =
      " FROM counts r LEFT JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON ";

  @Test
  void joinedColumnsMayBeNestedComputedAndLong() {
    String title = "x".repeat(100_000);
    Catalog catalog =
        deploy(
            "SELECT k, p.size.w, tags[1] AS tag, twice, unit, CHAR_LENGTH(REPLACE(title, 'x', 'y')) AS length_, REPLACE(title, 'x', 'y') AS title"
                + JOIN
                + "k = id");
    LocalTable products =
        new LocalTable(PRODUCTS)
            .write("{'id':1,'size':{'w':3},'tags':['a'],'title':'" + title + "'}");

    assertThat(
            new LocalPipeline(
                    catalog.getTablePlan(catalog.tables().getFirst()),
                    LocalPipeline.encode(List.of("{\"k\":1}", "{\"k\":2}")),
                    Map.of("products", products),
                    0)
                .finishView(1)
                .rows())
        .map(row -> row.replace('"', '\''))
        .containsExactlyInAnyOrder(
            "{'k':1,'w':3,'tag':'a','twice':2,'unit':1,'length_':100000,'title':'"
                + title.replace('x', 'y')
                + "'}",
            "{'k':2,'w':null,'tag':null,'twice':null,'unit':null,'length_':null,'title':null}");
  }

  @Test
  void topKReadsOnlyTheRowsOfItsResult() {
    Catalog catalog =
        deploy(
            "SELECT k, title FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY k DESC) AS rank_ FROM counts) r"
                + " LEFT JOIN products FOR SYSTEM_TIME AS OF r.window_time ON k = id WHERE rank_ <= 2");
    List<String> records = IntStream.range(0, 100).mapToObj("{\"k\":%d}"::formatted).toList();
    for (long seed = 0; seed < 4; seed++) {
      LocalTable products = new LocalTable(PRODUCTS).write("{'id':98,'title':'a'}");
      LocalPipeline pipeline =
          new LocalPipeline(
              catalog.getTablePlan(catalog.tables().getFirst()),
              LocalPipeline.encode(records),
              Map.of("products", products),
              seed);

      assertThat(pipeline.finishView(1).rows())
          .containsExactly("{\"k\":99,\"title\":null}", "{\"k\":98,\"title\":\"a\"}");
      assertThat(products.getReadCount()).isEqualTo(2);
    }
  }

  @Test
  void materializedViewHasTheNestedColumnsOfAJoinedRow() {
    String declaration =
        "(k INT PRIMARY KEY NOT ENFORCED, size ROW<w INT>, times ARRAY<TIMESTAMP(3)>) WITH ('timestamp-unit' = 'milliseconds')";
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            "CREATE TABLE t "
                + declaration
                + "; CREATE MATERIALIZED VIEW v AS SELECT k, t.size, times, sku, items FROM events LEFT JOIN t FOR SYSTEM_TIME AS OF arrival USING (k), UNNEST(items)");
    LocalTable table = new LocalTable(declaration).write("{'k':1,'size':{},'times':[1800000000]}");

    assertThat(
            runView(
                catalog,
                Map.of("t", table),
                "{'k':1,'items':[{'sku':'a'}]}",
                "{'k':2,'items':[null]}"))
        .containsExactly(
            "{'k':1,'size':{'w':null},'times':['1970-01-21T20:00:00Z'],'sku':'a','items':[{'sku':'a','quantity':null}]}",
            "{'k':2,'size':null,'times':null,'sku':null,'items':[null]}");
  }

  @Test
  void joinAfterTheAggregatePublishesOnlyDeclaredMembers() {
    String declaration = "(k INT PRIMARY KEY NOT ENFORCED, offers ARRAY<ROW<sku STRING>>)";
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            "CREATE TABLE t "
                + declaration
                + "; CREATE VIEW v AS SELECT offers, offers[1] AS offer FROM (SELECT window_time, k FROM $windows $group, window_time, k) r JOIN t FOR SYSTEM_TIME AS OF r.window_time USING (k)");
    // Level 1 stores the text of the producer.
    LocalTable table =
        new LocalTable(declaration, 1).write("{'k':1,'offers':[{'sku':7,'cost':3}]}");

    assertThat(runView(catalog, Map.of("t", table), "{'k':1}"))
        .containsExactly("{'offers':[{'sku':'7'}],'offer':{'sku':'7'}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VIEW v AS SELECT offers, offers[1] AS offer FROM (SELECT window_time, k FROM $windows $group, window_time, k) r JOIN t FOR SYSTEM_TIME AS OF r.window_time USING (k)",
        "MATERIALIZED VIEW v AS SELECT offers, offers[1] AS offer FROM events JOIN t FOR SYSTEM_TIME AS OF arrival USING (k)"
      })
  void joinPublishesTheNullMembersThatAreNotStored(String view) {
    String declaration = "(k INT PRIMARY KEY NOT ENFORCED, offers ARRAY<ROW<sku STRING, n INT>>)";
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG, "CREATE TABLE t " + declaration + "; CREATE " + view);
    LocalTable table = new LocalTable(declaration).write("{'k':1,'offers':[{'n':3}]}");

    assertThat(runView(catalog, Map.of("t", table), "{'k':1}"))
        .containsExactly("{'offers':[{'sku':null,'n':3}],'offer':{'sku':null,'n':3}}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT title, COUNT(*) FROM %s $group, title",
        "SELECT DISTINCT window_end, title FROM %s",
        "SELECT title FROM %s QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY arrival) = 1"
      })
  void lookupWithAConstantKeyStaysBeforeTheAggregate(String query) {
    for (String key : List.of("1", "EXTRACT(DAY FROM window_start)")) {
      String source = "$windows JOIN products FOR SYSTEM_TIME AS OF arrival ON id = " + key;

      assertThat(deploy(query.formatted(source)).views().getLast().listLookups()).isEmpty();
    }
  }

  @Test
  void planOfTheFirstLevelPublishesNoLineEnd() {
    String declaration = "(k INT PRIMARY KEY NOT ENFORCED, tags ARRAY<STRING>)";
    Catalog catalog =
        Fixtures.PLANNER
            .withFeatureLevel(1)
            .apply(
                Fixtures.CATALOG,
                Fixtures.expand(
                    "CREATE TABLE t "
                        + declaration
                        + "; CREATE VIEW v AS SELECT tags FROM (SELECT window_time, k FROM $windows $group, window_time, k) r JOIN t FOR SYSTEM_TIME AS OF r.window_time USING (k)"));
    LocalTable table = new LocalTable(declaration, 1).write("{'k':1,'tags':[\r\n'a'\n]}");

    assertThat(runView(catalog, Map.of("t", table), "{'k':1}"))
        .containsExactly("{'tags':[  'a' ]}");
  }

  @Test
  void lookupInWindowsOverAnAggregationIsRefusedWithARemedy() {
    assertThatThrownBy(
            () ->
                deploy(
                    "SELECT title FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(window_time), INTERVAL '2' SECOND)) c JOIN products FOR SYSTEM_TIME AS OF c.window_time ON k = id $group, title"))
        .hasMessageContaining("move the join into the subquery");
  }

  /** Only the first record passes. Each other one would fail in the key or in the WHERE. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM $windows e JOIN t FOR SYSTEM_TIME AS OF e.arrival ON id = CAST(s AS INT) WHERE 6 / k > 2 $group, k",
        "SELECT k FROM $windows e LEFT JOIN t FOR SYSTEM_TIME AS OF e.arrival ON id = CAST(s AS INT) WHERE id IS NOT NULL AND 6 / k > 2 $group, k",
        "SELECT k FROM $windows e JOIN t FOR SYSTEM_TIME AS OF e.arrival ON id = CAST(s AS INT) LEFT JOIN UNNEST(sizes) AS size ON TRUE WHERE 6 / k > 2 $group, k",
        "SELECT k FROM (SELECT window_time, k, s FROM $windows $group, window_time, k, s) r JOIN t FOR SYSTEM_TIME AS OF r.window_time ON id = CAST(s AS INT) WHERE 6 / k > 2",
      })
  void joinAndWhereGuardEachOther(String query) {
    String declaration = "(id INT PRIMARY KEY NOT ENFORCED)";
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG, "CREATE TABLE t " + declaration + "; CREATE VIEW v AS " + query);
    List<String> records =
        List.of(
            "{\"k\":1,\"s\":\"7\"}",
            "{\"k\":3,\"s\":\"x\"}",
            "{\"s\":\"x\"}",
            "{\"k\":0,\"s\":\"8\"}");
    var pipeline =
        new LocalPipeline(
            catalog.getTablePlan(catalog.tables().getFirst()),
            LocalPipeline.encode(records),
            Map.of("t", new LocalTable(declaration).write("{'id':7}")),
            0);

    assertThat(pipeline.finishView(0)).isEqualTo(new LocalPipeline.Result(List.of("{\"k\":1}"), 0));
  }

  @Test
  void columnsOfEachTypeAreJoinedBeforeTheAggregate() {
    String columns =
        "(day_ DATE, code STRING, ratio DOUBLE, huge DECIMAL(30, 2), small DECIMAL(4, 2), low BIGINT, ok BOOLEAN, at_ TIMESTAMP(3), size ROW<w INT>, tags ARRAY<STRING>, twice AS small * 2, PRIMARY KEY (day_, code) NOT ENFORCED)";
    String keys = "ratio, huge, small, low, ok, at_, p.size.w, twice, tag_";
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            """
            CREATE TABLE t %s;
            CREATE VIEW v AS SELECT %s, COUNT(*) AS n FROM $windows e
            LEFT JOIN t FOR SYSTEM_TIME AS OF e.arrival AS p ON p.code = e.s AND p.day_ = e.due
            LEFT JOIN UNNEST(tags) AS u (tag_) ON TRUE $group, %s
            """
                .formatted(columns, keys, keys));
    LocalTable table =
        new LocalTable(columns)
            .write(
                "{'day_':'2027-01-02','code':'é\\n','ratio':-0.25,'huge':1234567890123456789012345.5,'small':-1.5,'low':-9223372036854775808,'ok':false,'at_':'2027-01-02T03:04:05.006Z','size':{'w':0},'tags':['a\\tb']}",
                "{'day_':'2027-01-02','code':'x'}");

    assertThat(
            runView(
                catalog,
                Map.of("t", table),
                "{'s':'\\u00e9\\n','due':'2027-01-02'}",
                "{'s':'x','due':'2027-01-02'}",
                "{'s':'x','due':'2027-01-03'}",
                "{'s':'x'}"))
        .containsExactlyInAnyOrder(
            "{'ratio':-0.25,'huge':1234567890123456789012345.50,'small':-1.50,'low':-9223372036854775808,'ok':false,'at_':'2027-01-02T03:04:05.006Z','w':0,'twice':-3.00,'tag_':'a\\u0009b','n':1}",
            "{'ratio':null,'huge':null,'small':null,'low':null,'ok':null,'at_':null,'w':null,'twice':null,'tag_':null,'n':3}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT times[1] AS time_ FROM counts r JOIN t FOR SYSTEM_TIME AS OF r.window_time ON k = id",
        "SELECT times[k] AS time_ FROM $windows e LEFT JOIN t FOR SYSTEM_TIME AS OF e.arrival ON k = id AND k > 0 $group, times[k]",
        "SELECT time_ FROM $windows e JOIN t FOR SYSTEM_TIME AS OF e.arrival ON k = id CROSS JOIN UNNEST(times) AS u (time_) $group, time_",
        "SELECT times[index_] AS time_ FROM $windows e JOIN t FOR SYSTEM_TIME AS OF e.arrival ON k = id CROSS JOIN UNNEST(sizes) AS u (index_) $group, times[index_]",
      })
  void timeInAJoinedCollectionHasTheUnitOfItsTable(String query) {
    String declaration =
        "(id INT PRIMARY KEY NOT ENFORCED, times ARRAY<TIMESTAMP(3)>) WITH ('timestamp-unit' = 'milliseconds')";
    Catalog catalog =
        Fixtures.applyScript(
            CATALOG, "CREATE TABLE t " + declaration + "; CREATE VIEW v AS " + query);
    LocalTable table = new LocalTable(declaration).write("{'id':1,'times':[1800000000]}");

    assertThat(runView(catalog, Map.of("t", table), "{'k':1,'sizes':[1]}"))
        .containsExactly("{'time_':'1970-01-21T20:00:00Z'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, title FROM counts r LEFT JOIN products FOR SYSTEM_TIME AS OF r.window_time ON $on",
        "SELECT k, title FROM $windows e LEFT JOIN products FOR SYSTEM_TIME AS OF e.arrival ON $on $group, k, title",
      })
  void earlierConditionGuardsTheKey(String query) {
    Catalog catalog = deploy(query.replace("$on", "k <> 0 AND id = 10 / k"));
    LocalTable products = new LocalTable(PRODUCTS).write("{'id':5,'title':'a'}");

    assertThat(runView(catalog, Map.of("products", products), "{'k':0}", "{'k':2}"))
        .containsExactlyInAnyOrder("{'k':0,'title':null}", "{'k':2,'title':'a'}");
  }

  /** A full vector of such rows would take 1.5 GiB. */
  @Test
  void eachElementOfARecordMayJoinALongRow() {
    Catalog catalog =
        deploy(
            "SELECT SUM(CHAR_LENGTH(title)) AS length_ FROM $windows e CROSS JOIN UNNEST(sizes) AS u (id_) JOIN products FOR SYSTEM_TIME AS OF e.arrival AS p ON p.id = id_ $group");
    LocalTable products =
        new LocalTable(PRODUCTS).write("{'id':1,'title':'" + "x".repeat(3_000_000) + "'}");

    assertThat(
            runView(catalog, Map.of("products", products), "{'sizes':[" + "1,".repeat(520) + "2]}"))
        .containsExactly("{'length_':" + 520 * 3_000_000 + "}");
  }

  @Test
  void joinBeforeTheAggregateDependsOnlyOnTheColumnsThatItReads() {
    Catalog catalog =
        deploy(
            "SELECT title, COUNT(*) AS n FROM $windows e JOIN products FOR SYSTEM_TIME AS OF e.arrival AS p ON k = id $group, title");
    Catalog changed =
        Fixtures.applyScript(
            catalog,
            "CREATE OR REPLACE TABLE products " + PRODUCTS.replace("(id", "(note STRING, id"));

    assertThat(changed.views()).isEqualTo(catalog.views());
    assertThat(Projection.collect(changed.views().getLast()))
        .singleElement()
        .extracting(projection -> projection.rowType().toString())
        .isEqualTo("ROW<title STRING>");
    assertThat(Fixtures.PLANNER.explain(changed, "v")).contains("as of the arrival time");
    assertThatThrownBy(() -> Fixtures.applyScript(changed, "DROP TABLE products"))
        .hasMessageContaining("products is used by v");
  }

  /** Returns the rows of the last view. Single quotes stand for double quotes. */
  private static List<String> runView(
      Catalog catalog, Map<String, LocalTable> tables, String... events) {
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    List<String> records = Stream.of(events).map(event -> event.replace('\'', '"')).toList();
    return new LocalPipeline(plan, LocalPipeline.encode(records), tables, 0)
        .finishView(plan.views().size() - 1).rows().stream()
            .map(row -> row.replace('"', '\''))
            .toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT k $join k > id | has none for id
      SELECT k $join k = id OR n = id | has none for id
      SELECT k $join id = id + 1 | has none for id
      SELECT k $join d = id | a DOUBLE cannot name a row
      SELECT k $join title = id | has none for id
      SELECT k FROM counts r JOIN products p ON k = id | FOR SYSTEM_TIME AS OF time
      SELECT k FROM counts r RIGHT JOIN products FOR SYSTEM_TIME AS OF r.window_time AS p ON k = id | expected [LEFT] JOIN
      SELECT k FROM counts r JOIN products FOR SYSTEM_TIME AS OF r.window_end AS p ON k = id | is AS OF window_time
      SELECT k FROM counts r JOIN events FOR SYSTEM_TIME AS OF r.window_time AS p ON k = id | is no table with a PRIMARY KEY
      SELECT k FROM events e JOIN products FOR SYSTEM_TIME AS OF e.ts AS p ON k = id | is AS OF the arrival time
      """)
  void unsupportedJoinIsRefused(String query, String message) {
    assertThatThrownBy(() -> deploy(query.replace("$join", JOIN)))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(message);
  }

  @Test
  void bothTablesMayChangeButTheJoinedOneCannotBeDropped() {
    Catalog catalog = deploy("SELECT k, title" + JOIN + "r.k = p.id");
    Catalog changed =
        Fixtures.applyScript(
            catalog,
            "ALTER TABLE products ADD note STRING;"
                + Fixtures.TABLE
                    .replace("CREATE", "CREATE OR REPLACE")
                    .replace("k INT,", "added INT, k INT,"));

    assertThat(Fixtures.PLANNER.explain(changed, "v"))
        .contains("products by [k], as of window_time", "products[k].title");
    assertThatThrownBy(() -> Fixtures.applyScript(changed, "DROP TABLE products"))
        .hasMessageContaining("products is used by v");
  }

  @ParameterizedTest
  @CsvSource({"10000, 8000", "10001, 9000", "10100, 9000", "11000, 9000"})
  void windowSeesTheChangesUntilOneSecondBeforeItsLastSecond(long endMillis, long versionMillis) {
    assertThat(Lookup.getVersionMillis(endMillis)).isEqualTo(versionMillis);
  }

  private static Catalog deploy(String query) {
    return Fixtures.applyScript(CATALOG, "CREATE VIEW v AS " + query);
  }
}
