package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How JSON values become times. */
class TimeInputTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TIMESTAMP | auto | 946684800 | 2000-01-01T00:00:00Z
          TIMESTAMP | auto | 4102444799999 | 2099-12-31T23:59:59.999Z
          TIMESTAMP | auto | "946684800000000" | 2000-01-01T00:00:00Z
          TIMESTAMP | auto | "20270131" | 2027-01-31T00:00:00Z
          TIMESTAMP | seconds | 0 | 1970-01-01T00:00:00Z
          TIMESTAMP | seconds | -0.0001 | 1969-12-31T23:59:59.999Z
          TIMESTAMP | seconds | 1e-999999999 | 1970-01-01T00:00:00Z
          TIMESTAMP | seconds | "2026010912" | 2034-03-15T04:48:32Z
          TIMESTAMP | seconds | "-1.5" | 1969-12-31T23:59:58.500Z
          TIMESTAMP | milliseconds | 5097600000 | 1970-03-01T00:00:00Z
          TIMESTAMP | milliseconds | 1800000000 | 1970-01-21T20:00:00Z
          TIMESTAMP | milliseconds | "50970101" | 1970-01-01T14:09:30.101Z
          TIMESTAMP | milliseconds | 253402300799000 | 9999-12-31T23:59:59Z
          TIMESTAMP | milliseconds | "2027-01-31 08:00" | 2027-01-31T08:00:00Z
          TIMESTAMP | microseconds | -1 | 1969-12-31T23:59:59.999Z
          TIMESTAMP | nanoseconds | 253402300799999999999 | 9999-12-31T23:59:59.999Z
          DATE | auto | "2027-03-01" | 2027-03-01
          DATE | auto | "20270301" | 2027-03-01
          DATE | auto | "1969-03-01T08:15:00" | 1969-03-01
          DATE | auto | "2027-03-01T00:00:00+01:00" | 2027-03-01
          DATE | auto | "2027-03-01 23:30 -08" | 2027-03-01
          DATE | auto | 1800000000 | 2027-01-15
          DATE | milliseconds | -1 | 1969-12-31
          """)
  void valueIsReadAtAnyPosition(String type, String unit, String json, String expected) {
    for (String expression : List.of("v", "r.v", "a[1]", "m['v'].v", "e")) {
      assertThat(runView(type, unit, expression, json).finishView(0).rows())
          .as(expression)
          .containsExactly("{\"x\":\"" + expected + "\"}");
    }
    assertThat(runView(type, unit, "ARRAY_CONTAINS(a, v)", json).finishView(0).rows())
        .containsExactly("{\"x\":true}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          TIMESTAMP | auto | 5097600000 | 'timestamp-unit'
          TIMESTAMP | auto | "5097600000" | 'timestamp-unit'
          TIMESTAMP | auto | 946684799999 | 'timestamp-unit'
          TIMESTAMP | auto | 4102444800 | 'timestamp-unit'
          TIMESTAMP | auto | 0 | 'timestamp-unit'
          TIMESTAMP | auto | 1800000000000000000000 | 'timestamp-unit'
          TIMESTAMP | seconds | 1800000000000 | outside the years 0 to 9999
          TIMESTAMP | seconds | 18446744073709551616 | outside the years 0 to 9999
          TIMESTAMP | seconds | -1e999999999 | outside the years 0 to 9999
          TIMESTAMP | seconds | "20270131" | may be a date or an epoch number
          DATE | auto | "2027-02-29" | a date such as 2027-01-31
          DATE | auto | "2027-02-28T25:00:00" | a date such as 2027-01-31
          DATE | seconds | "31.12.2027" | a date such as 2027-01-31
          DATE | auto | 20819 | 'timestamp-unit'
          """)
  void invalidValueIsADeadLetter(String type, String unit, String json, String expectedReason) {
    assertThat(runView(type, unit, "v", json).finishDeadLetters().rows())
        .singleElement()
        .asString()
        .contains(expectedReason);
  }

  @Test
  void changedUnitRedefinesTheTable() {
    Catalog catalog = Fixtures.PLANNER.apply(Catalog.EMPTY, "CREATE TABLE t (v TIMESTAMP)");
    Catalog altered =
        Fixtures.PLANNER.apply(
            catalog,
            """
            ALTER TABLE t SET ('timestamp-unit' = 'Seconds');
            ALTER TABLE t SET ('delivery' = 'at-least-once');
            ALTER TABLE t ADD w INT""");

    TableDefinition table = altered.tables().getFirst();
    assertThat(table.epochUnit()).isEqualTo(EpochUnit.SECONDS);
    assertThat(table.extendsColumnsOf(catalog.tables().getFirst())).isFalse();
  }

  private static LocalPipeline runView(String type, String unit, String expression, String json) {
    String script =
        """
        CREATE TABLE events (v %1$s, r ROW<v %1$s>, a ARRAY<%1$s>, m MAP<STRING, ROW<v %1$s>>,
          arrival AS PROCTIME()) WITH ('timestamp-unit' = '%2$s');
        CREATE VIEW totals AS SELECT MAX(%3$s) AS x FROM $windows %4$s $group"""
            .formatted(type, unit, expression, expression.equals("e") ? ", UNNEST(a) AS e" : "");
    WireWriter writer = new WireWriter();
    Fixtures.PLANNER.apply(Catalog.EMPTY, Fixtures.expand(script)).writeTo(writer);
    Catalog catalog = Catalog.readFrom(new WireReader(writer.toBuffer()));
    String record =
        "{\"v\":%1$s,\"r\":{\"v\":%1$s},\"a\":[%1$s],\"m\":{\"v\":{\"v\":%1$s}}}".formatted(json);
    return new LocalPipeline(
        catalog.getTablePlan(catalog.tables().getFirst()),
        LocalPipeline.encode(List.of(record)),
        0);
  }
}
