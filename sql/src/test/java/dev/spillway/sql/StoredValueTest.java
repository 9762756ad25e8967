package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.json.JsonCursor;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed tables and inner views store their values as JSON, so each text must be readable again. */
class StoredValueTest {
  private static final int RANDOM_VALUE_COUNT = 2000;

  static Stream<DataType> listScalarTypes() {
    return Stream.of(
        DataType.BOOLEAN,
        DataType.INT,
        DataType.BIGINT,
        DataType.DOUBLE,
        DataType.STRING,
        DataType.TIMESTAMP,
        DataType.DATE,
        DataType.decimal(1, 0),
        DataType.decimal(18, 18),
        DataType.decimal(19, 0),
        DataType.decimal(19, 19),
        DataType.decimal(38, 0),
        DataType.decimal(38, 18),
        DataType.decimal(38, 38));
  }

  @ParameterizedTest
  @MethodSource("listScalarTypes")
  void textOfEveryValueIsReadAsThatValue(DataType type) {
    for (Object value : generateValues(type, new Random(1))) {
      for (EpochUnit unit : EpochUnit.values()) {
        ByteArena arena = new ByteArena(64);
        ValueVector vector = new ValueVector(type, arena, 2, unit);
        vector.enableEpochDays();
        vector.setObject(0, value);
        String text = formatValue(vector, 0);
        int start = arena.getSize();
        JsonOutput.appendSyntax(arena, "[" + text + "]");
        JsonCursor cursor = new JsonCursor(arena);

        cursor.decode(cursor.findElement(arena.getSliceFrom(start), 0), vector, 1);

        assertThat(formatValue(vector, 1)).as("%s in %s", value, unit).isEqualTo(text);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"9999-12-31T23:59:59-05:00", "0000-01-01T00:00:00+01:00"})
  void joinReadsATimeOutsideTheYears0To9999(String time) {
    String declaration = "(k INT PRIMARY KEY NOT ENFORCED, t TIMESTAMP(3), r ROW<t TIMESTAMP(3)>)";
    LocalTable table =
        new LocalTable(declaration).write("{'k':1,'t':'%1$s','r':{'t':'%1$s'}}".formatted(time));

    assertThat(
            joinTable(declaration, table, "t.t = ts AND t.r.t = ts", "{'k':1,'ts':'" + time + "'}"))
        .isEqualTo(new LocalPipeline.Result(List.of("{\"k\":1}"), 0));
  }

  @Test
  void storedValueThatDoesNotConvertFailsOnlyTheEventsThatReadIt() {
    LocalTable table =
        new LocalTable("(k INT PRIMARY KEY NOT ENFORCED, n STRING)")
            .write("{'k':1,'n':'x'}", "{'k':2,'n':'7'}");

    assertThat(
            joinTable(
                "(k INT PRIMARY KEY NOT ENFORCED, n INT)",
                table,
                "flag OR n = 7",
                "{'k':1}",
                "{'k':1,'flag':true}",
                "{'k':2}"))
        .satisfies(
            result -> {
              assertThat(result.rows()).containsExactlyInAnyOrder("{\"k\":1}", "{\"k\":2}");
              assertThat(result.deadLetterCount()).isEqualTo(1);
            });
  }

  @Test
  void innerRowMayHaveAnyTime() {
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            """
            CREATE VIEW v AS SELECT MAX(t) AS t, MAX(next_day) AS next_day, MIN(first_time) AS first_time FROM (
              SELECT window_start, window_end, MAX(ts) AS t, MAX(due + INTERVAL '1' DAY) AS next_day,
                MIN(ts - INTERVAL '99' YEAR) AS first_time
              FROM $windows $group, k) $group""");
    List<String> records =
        List.of(
            "{\"k\":1,\"ts\":\"9999-12-31T23:59:59-05:00\",\"due\":\"9999-12-31\"}",
            "{\"k\":2,\"ts\":\"0001-01-01\"}");

    assertThat(
            LocalPipeline.runView(
                    catalog,
                    catalog.views().getFirst(),
                    Map.of(catalog.tables().getFirst().id(), records),
                    new Random(0))
                .rows())
        .containsExactly(
            "{\"t\":\"+10000-01-01T04:59:59Z\",\"next_day\":\"+10000-01-01\",\"first_time\":\"-0098-01-01T00:00:00Z\"}");
  }

  private static LocalPipeline.Result joinTable(
      String declaration, LocalTable table, String condition, String... records) {
    Catalog catalog =
        Fixtures.applyScript(
            Fixtures.CATALOG,
            "CREATE TABLE t %s; CREATE VIEW v AS SELECT k FROM $windows JOIN t FOR SYSTEM_TIME AS OF arrival USING (k) WHERE %s $group, k"
                .formatted(declaration, condition));
    return new LocalPipeline(
            catalog.getTablePlan(catalog.tables().getFirst()),
            LocalPipeline.encode(Stream.of(records).map(text -> text.replace('\'', '"')).toList()),
            Map.of("t", table),
            0)
        .finishView(0);
  }

  private static String formatValue(ValueVector vector, int row) {
    ByteArena text = new ByteArena(64);
    JsonOutput.appendValue(text, vector, row);
    return text.getString(text.getSliceFrom(0));
  }

  private static List<?> generateValues(DataType type, Random random) {
    return switch (type.kind()) {
      case BOOLEAN -> List.of(true, false);
      case INT -> generateLongs(random).map(value -> value >> Integer.SIZE).boxed().toList();
      case BIGINT, TIMESTAMP -> generateLongs(random).boxed().toList();
      case DATE ->
          generateLongs(random)
              .map(value -> value - value % Timestamps.DAY_MILLIS)
              .boxed()
              .toList();
      case DOUBLE ->
          DoubleStream.concat(
                  DoubleStream.of(Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_NORMAL, 1e23),
                  generateLongs(random).mapToDouble(Double::longBitsToDouble))
              .filter(Double::isFinite)
              .boxed()
              .toList();
      case DECIMAL -> generateDecimals(type, random);
      default -> {
        assertThat(type.kind()).isEqualTo(TypeKind.STRING);
        yield Stream.concat(
                Stream.of("", "null", "{\"a\": 1}", "\\u0041"),
                IntStream.concat(IntStream.range(0, 0x900), IntStream.of(0x2028, 0xFFFF, 0x10FFFF))
                    .mapToObj(codePoint -> Character.toString(codePoint).repeat(9)))
            .toList();
      }
    };
  }

  /** Returns the limits, the bounds of the years 0 to 9999, and numbers of every magnitude. */
  private static LongStream generateLongs(Random random) {
    return LongStream.concat(
        LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE, 0, -62_167_219_200_000L, 253_402_300_800_000L)
            .flatMap(value -> LongStream.of(value - 1, value, value + 1)),
        random.longs(RANDOM_VALUE_COUNT).map(value -> value >> random.nextInt(Long.SIZE)));
  }

  private static List<BigDecimal> generateDecimals(DataType type, Random random) {
    BigInteger limit = BigInteger.TEN.pow(type.precision());
    return Stream.of(
            Stream.of(limit.subtract(BigInteger.ONE)),
            generateLongs(random).mapToObj(BigInteger::valueOf),
            Stream.generate(() -> new BigInteger(128, random)).limit(RANDOM_VALUE_COUNT))
        .flatMap(values -> values)
        .flatMap(value -> Stream.of(value, value.negate()))
        .map(value -> new BigDecimal(value.remainder(limit), type.scale()))
        .toList();
  }
}
