package dev.spillway.sql;

import static dev.spillway.sql.LocalTable.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.json.RowText;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.sql.diagnostic.SqlException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedTableTest {
  private static final String SPARSE_ELEMENT = "{'optional_attribute_0':'red'}";
  private static final String PRODUCTS = "(id BIGINT PRIMARY KEY NOT ENFORCED, title STRING)";
  private static final String DEBEZIUM = " WITH ('format' = 'debezium-json')";

  @Test
  void eachRecordReplacesTheWholeRow() {
    LocalTable table =
        new LocalTable(
                """
            (id INT, region STRING, price DECIMAL(6, 2), size ROW<box ROW<w INT>, unit STRING>,
            tags ARRAY<STRING>, due DATE, PRIMARY KEY (region, id) NOT ENFORCED)
            """)
            .write(
                "{'id':1,'region':'eu','price':1,'due':'2030-01-02'}",
                "{'ID':'1','region':'\\u0065u','price':2.5,'size':{'box':{'w':3},'unit':'cm'},'other':1}",
                "{'id':1,'region':'us','size':{'unit':'é'},'tags':['a'],'due':'2030-01-02'}");

    assertThat(table.findRow("{'id':1,'region':'eu'}"))
        .isEqualTo(
            "{'id':1,'region':'eu','price':2.50,'size':{'box':{'w':3},'unit':'cm'},'tags':null,'due':null}");
    assertThat(table.findRow("{'region':'us','id':'1'}"))
        .isEqualTo(
            "{'id':1,'region':'us','price':null,'size':{'box':null,'unit':'é'},'tags':['a'],'due':'2030-01-02'}");
    assertThat(table.findRow("{'id':2,'region':'eu'}")).isNull();
    assertThat(table.getDeadLetters()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      BIGINT | 7 | 7
      BIGINT | 7 | '7'
      BIGINT | 7 | `007`
      BIGINT | 12345678 | 12345678
      BIGINT | 7 | 0007
      INT | 1234 | 1234
      BIGINT | 7 | {'id':7}
      BIGINT | 7 | `  { 'other' : 1, 'ID' : 7 } `
      BIGINT | 7 | {'schema':{'type':'int64'},'payload':7}
      BIGINT | 7 | {'schema':{'type':'struct','fields':[{'field':'id','type':'int64'}]},'payload':{'id':7}}
      STRING | 'a b' | a b
      STRING | 'a' | 'a'
      STRING | '1.50' | 1.50
      STRING | 'null' | null
      STRING | '' | ``
      BOOLEAN | true | true
      DECIMAL(6, 2) | 19.99 | 19.990
      DECIMAL(6, 2) | 19.99 | {'schema':{'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}},'payload':'B88='}
      DATE | '1971-01-01' | 1971-01-01
      DATE | '1971-01-01' | {'schema':{'fields':[{'field':'id','name':'io.debezium.time.Date'}]},'payload':{'id':365}}
      TIMESTAMP(3) | '2030-01-01 00:00:00' | 2030-01-01T00:00:00Z
      """)
  void tombstoneDeletesTheRowThatItsKeyNames(String type, String value, String kafkaKey) {
    String row = "{'id':" + value + "}";
    LocalTable table =
        new LocalTable("(id " + type + ", PRIMARY KEY (id) NOT ENFORCED)").write(row);
    assertThat(table.findRow(row)).isNotNull();

    table.apply(createRecord(kafkaKey, null));

    assertThat(table.getDeadLetters()).isEmpty();
    assertThat(table.findRow(row)).isNull();
  }

  @Test
  void tombstoneMayHaveARegistryHeaderOrAnEnvelope() {
    LocalTable table =
        new LocalTable(PRODUCTS)
            .write("{'id':7}", "{'id':-8}", "{'id':9}", "{'id':10}", "{'id':11}")
            .apply(
                new SimpleRecord(ByteBuffer.allocate(8).putLong(7).array(), null),
                createRecord("\0\0\0\0\1{'id':9}", null),
                createRecord("10", "{'schema':null,'payload':null}"));

    assertThat(Stream.of(7, -8, 9, 10, 11).filter(id -> table.findRow("{'id':" + id + "}") != null))
        .containsExactly(7, -8, 11);
    assertThat(table.getDeadLetters()).singleElement().asString().contains("'key.format' = 'raw'");
  }

  @Test
  void rawKeyIsNeverReadAsText() {
    LocalTable table =
        new LocalTable(PRODUCTS + " WITH ('key.format' = 'raw')")
            .write("{'id':7}", "{'id':-8}", "{'id':1234}", "{'id':825373492}")
            .apply(
                new SimpleRecord(ByteBuffer.allocate(8).putLong(7).array(), null),
                new SimpleRecord(ByteBuffer.allocate(4).putInt(-8).array(), null),
                createRecord("1234", null),
                createRecord("7", null));

    assertThat(
            Stream.of(7, -8, 1234, 825373492)
                .filter(id -> table.findRow("{'id':" + id + "}") != null))
        .containsExactly(1234);
    assertThat(table.getDeadLetters()).singleElement().asString().contains("4 or 8 bytes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      7 | {'title':'new'} | column id is missing or null
        | {'id':null} | column id is missing or null
        | {'id':'seven'} | column id
        | {'id':7 | invalid JSON
        | {'op':'d','before':{'id':7}} | debezium-json
        | | has no key
      7.5 | | cannot delete the key 7.5
      {'other':7} | | column id is missing or null
      Struct{id=7} | | JsonConverter
      abcd | | 'key.format' = 'raw'
      """)
  void invalidRecordIsADeadLetterAndChangesNothing(
      @Nullable String key, @Nullable String value, String reason) {
    LocalTable table =
        new LocalTable(PRODUCTS).write("{'id':7,'title':'old'}").apply(createRecord(key, value));

    assertThat(table.getDeadLetters()).singleElement().asString().contains(reason);
    assertThat(table.findRow("{'id':7}")).isEqualTo("{'id':7,'title':'old'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "{'schema':{'type':'struct','fields':[]},'payload':%s}"})
  void debeziumEventsApplyInOrder(String envelope) {
    LocalTable table =
        new LocalTable(PRODUCTS + DEBEZIUM)
            .apply(
                Stream.of(
                        "{'op':'r','before':null,'after':{'id':1,'title':'snapshot'}}",
                        "{'op':'c','after':{'id':2,'title':'created'},'source':{'db':'shop'},'ts_ms':1}",
                        "{'op':'c','after':{'id':3,'title':'created'}}",
                        "{'op':'c','after':{'id':4,'title':'created'}}",
                        "{'op':'c','after':{'id':6,'title':'created'}}",
                        "{'op':'u','before':null,'after':{'id':2,'title':'updated'}}",
                        "{'op':'u','before':{'id':2},'after':{'id':2,'title':'updated twice'}}",
                        "{'op':'u','before':{'id':3,'title':'created'},'after':{'id':5,'title':'moved'}}",
                        "{'op':'d','before':{'id':4,'title':null},'after':null}",
                        "{'op':'d','before':null,'after':null}",
                        "{'op':'t'}",
                        "{'id':1,'title':'plain'}")
                    .map(event -> createRecord("{'id':6}", envelope.formatted(event)))
                    .toArray(SimpleRecord[]::new));

    assertThat(IntStream.rangeClosed(1, 6).mapToObj(id -> table.findRow("{'id':" + id + "}")))
        .containsExactly(
            "{'id':1,'title':'snapshot'}",
            "{'id':2,'title':'updated twice'}",
            null,
            null,
            "{'id':5,'title':'moved'}",
            null);
    assertThat(table.getDeadLetters()).hasSize(2).anyMatch(row -> row.contains("truncate"));
  }

  @Test
  void debeziumSchemaConvertsTheOldAndTheNewRow() {
    String fields = "'fields':[{'field':'due','name':'io.debezium.time.Date'}]";
    LocalTable table =
        new LocalTable("(due DATE PRIMARY KEY NOT ENFORCED)" + DEBEZIUM)
            .write(
                "{'op':'c','after':{'due':'1970-01-02'}}",
                "{'schema':{'fields':[{'field':'before',%1$s},{'field':'after',%1$s}]},"
                        .formatted(fields)
                    + "'payload':{'op':'u','before':{'due':1},'after':{'due':2}}}");

    assertThat(table.findRow("{'due':'1970-01-02'}")).isNull();
    assertThat(table.findRow("{'due':'1970-01-03'}")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "milliseconds"})
  void debeziumDateWithoutASchemaIsANumberOfDays(String unit) {
    LocalTable table =
        new LocalTable(
                "(due DATE PRIMARY KEY NOT ENFORCED, paid DATE) WITH ('format' = 'debezium-json', 'timestamp-unit' = '"
                    + unit
                    + "')")
            .write(
                "{'op':'c','after':{'due':20849,'paid':1801353600001}}",
                "{'op':'c','after':{'due':-1}}");
    assertThat(table.findRow("{'due':'2027-01-31'}"))
        .isEqualTo("{'due':'2027-01-31','paid':'2027-01-31'}");
    assertThat(table.findRow("{'due':'1969-12-31'}")).isNotNull();

    table.apply(createRecord("{'due':-1}", null));

    assertThat(table.findRow("{'due':'1969-12-31'}")).isNull();
  }

  /** Each update of the key is two changes, also as the last record of a vector. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactionKeepsTheLastChangeAndDropsDeletions(boolean isSpilled) {
    Optional<BlockStore> store =
        Optional.of(new BlockStore(512, block -> block::duplicate)).filter(_ -> isSpilled);
    LocalTable table = new LocalTable(PRODUCTS + DEBEZIUM);
    table.write(createEvents("{'op':'c','after':{'id':%d}}"));
    int initialBytes = table.compact(0, store);
    table.write(createEvents("{'op':'u','before':{'id':%1$d},'after':{'id':-%1$d}}"));

    table.compact(1, store);
    assertThat(table.findRow("{'id':1}")).isNull();
    assertThat(table.compact(0, store)).isLessThan(initialBytes * 5 / 4);
    for (int id = 1; id <= 1500; id += 7) {
      assertThat(table.findRow("{'id':" + id + "}")).isNull();
      assertThat(table.findRow("{'id':" + -id + "}")).isNotNull();
    }
    table.write(createEvents("{'op':'d','before':{'id':-%d}}"));
    assertThat(table.compact(0, store)).isZero();
  }

  private static String[] createEvents(String template) {
    return IntStream.rangeClosed(1, 1500).mapToObj(template::formatted).toArray(String[]::new);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CREATE OR REPLACE TABLE t (id BIGINT, title STRING) | PRIMARY KEY
      DROP TABLE t; CREATE TABLE t (id BIGINT, title STRING PRIMARY KEY NOT ENFORCED) | PRIMARY KEY
      CREATE OR REPLACE TABLE t (id BIGINT PRIMARY KEY NOT ENFORCED) | remove column title
      CREATE OR REPLACE TABLE t (id INT PRIMARY KEY NOT ENFORCED, title STRING) | remove column id
      CREATE VIEW v AS SELECT * FROM t | holds rows
      """)
  void scriptThatWouldMisreadTheRowsIsRefused(String script, String message) {
    Catalog catalog = Fixtures.PLANNER.apply(Catalog.EMPTY, "CREATE TABLE t " + PRODUCTS);

    assertThatThrownBy(() -> Fixtures.PLANNER.apply(catalog, script))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(message);
  }

  @Test
  void replacementMayAddAndReorderColumnsAndChangeTheFormat() {
    Catalog catalog =
        Fixtures.PLANNER.apply(
            Fixtures.PLANNER.apply(Catalog.EMPTY, "CREATE TABLE t " + PRODUCTS),
            """
            CREATE OR REPLACE TABLE t (title STRING, note STRING, id BIGINT, PRIMARY KEY (id) NOT ENFORCED);
            ALTER TABLE t ADD price INT; ALTER TABLE t SET ('format' = 'debezium-json');
            """);

    assertThat(
            RowText.formatRow(catalog.tables().getFirst().columns(), "{\"id\":7,\"title\":\"a\"}"))
        .isEqualTo("{\"title\":\"a\",\"note\":null,\"id\":7,\"price\":null}");
    assertThat(Fixtures.PLANNER.explain(catalog, "t"))
        .contains("keyed by [id], format debezium-json", "compaction");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      ARRAY<INT> | [1,'lamps'] | column v: element 2: 'lamps' is not a number
      MAP<STRING, INT> | {'a':1.5} | column v: element 1: expected INT
      ARRAY<ROW<t ARRAY<DATE>>> | [{},{'t':[true]}] | element 2: member t: element 1: expected DATE
      ROW<m MAP<STRING, ROW<n INT>>> | {'m':{'a':7}} | column v.m: element 1: expected ROW
      """)
  void elementOfAnotherTypeChangesNothing(String type, String value, String expectedReason) {
    LocalTable table =
        new LocalTable("(id INT PRIMARY KEY NOT ENFORCED, v " + type + ")")
            .write("{'id':1}", "{'id':1,'v':" + value + "}");

    assertThat(table.findRow("{'id':1}")).isEqualTo("{'id':1,'v':null}");
    assertThat(table.getDeadLetters()).singleElement().asString().contains(expectedReason);
  }

  @Test
  void elementsAreStoredInTheFormOfTheirType() {
    LocalTable table =
        new LocalTable(
                "(id INT PRIMARY KEY NOT ENFORCED, days ARRAY<DATE>, offers MAP<STRING, ROW<sku STRING, due DATE>>)"
                    + DEBEZIUM)
            .write(
                "{'op':'c','after':{'id':1,'days':[20001, null],'offers':{'a':{'SKU':7,'due':-1,'cost':3}}}}");

    assertThat(table.findRow("{'id':1}"))
        .isEqualTo(
            "{'id':1,'days':['2024-10-05',null],'offers':{'a':{'sku':'7','due':'1969-12-31'}}}");
  }

  @Test
  void nullMembersOfElementsDoNotCountTowardsTheRowLimit() {
    LocalTable table = writeSparseRow(5_000);

    String expectedElement =
        IntStream.range(1, 30)
            .mapToObj(index -> ",'optional_attribute_" + index + "':null")
            .collect(Collectors.joining("", "{'optional_attribute_0':'red'", "}"));
    assertThat(table.getDeadLetters()).isEmpty();
    assertThat(table.findRow("{'id':1}")).isEqualTo(formatArrayRow(expectedElement, 5_000));
  }

  @Test
  void readOmitsNullMembersThatWouldExceed16Mebibytes() {
    LocalTable table = writeSparseRow(25_000);

    assertThat(table.getDeadLetters()).isEmpty();
    assertThat(table.findRow("{'id':1}")).isEqualTo(formatArrayRow(SPARSE_ELEMENT, 25_000));
  }

  private static LocalTable writeSparseRow(int elementCount) {
    String members =
        IntStream.range(0, 30)
            .mapToObj(index -> "optional_attribute_" + index + " STRING")
            .collect(Collectors.joining(", "));
    return new LocalTable("(id INT PRIMARY KEY NOT ENFORCED, v ARRAY<ROW<" + members + ">>)")
        .write(formatArrayRow(SPARSE_ELEMENT, elementCount));
  }

  private static String formatArrayRow(String element, int elementCount) {
    return "{'id':1,'v':[" + String.join(",", Collections.nCopies(elementCount, element)) + "]}";
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      2 | {'a':{},'b':null} | {'a':{'n':null,'t':null},'b':null}
      2 | {'a':{'n': null,'t':[null,{'y':1},{}]}} | {'a':{'n':null,'t':[null,{'x':null,'y':1},{'x':null,'y':null}]}}
      1 | {'a':{'N':'7'},'b':{'n':1,'z':2},'c':3,'d':{'n':[],'t':{}}} | {'a':{'N':'7'},'b':{'n':1,'z':2},'c':3,'d':{'n':[],'t':{}}}
      """)
  void readAddsNullMembersAndKeepsUncheckedText(int level, String value, String expectedValue) {
    LocalTable table =
        new LocalTable(
                "(id INT PRIMARY KEY NOT ENFORCED, v MAP<STRING, ROW<n INT, t ARRAY<ROW<x INT, y INT>>>>)",
                level)
            .write("{'id':1,'v':" + value + "}");

    assertThat(table.findRow("{'id':1}")).isEqualTo("{'id':1,'v':" + expectedValue + "}");
  }

  @Test
  void firstFeatureLevelKeepsItsDeadLetters() {
    LocalTable table =
        new LocalTable("(id INT PRIMARY KEY NOT ENFORCED, v ARRAY<INT>, t TIMESTAMP(3))", 1)
            .write("{'id':1,'v':['a'],'t':'9999-12-31T23:00-05'}", "{'id':1,'t':'+10000-01-01'}");

    assertThat(table.findRow("{'id':1}"))
        .isEqualTo("{'id':1,'v':['a'],'t':'+10000-01-01T04:00:00Z'}");
    assertThat(table.getDeadLetters()).hasSize(1);
  }
}
