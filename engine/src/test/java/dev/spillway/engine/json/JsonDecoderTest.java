package dev.spillway.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonDecoderTest {
  private static final List<String> UNKNOWN_NAMES =
      List.of(
          "",
          "x",
          "long_member_name_2",
          "a name that is longer than a separator",
          "\\u0069",
          "\\ude00",
          "fifteen_letters",
          "sixteen__letters",
          "8letters",
          "\\u00e9",
          "PRICE",
          "Row",
          "É",
          "Long_Member_Name_1",
          "S",
          "after");
  private static final List<String> STRING_PARTS =
      List.of(
          "a",
          "plain text",
          "é",
          "漢",
          "😀",
          "\\n",
          "\\\"",
          "\\\\",
          "\\/",
          "\\u0041",
          "\\u20AC",
          "\\ud83d\\ude00",
          "\\ud83d",
          "\\ude00",
          "\\u0000",
          "}",
          " ",
          "!");
  private static final List<String> NUMBERS =
      List.of(
          "0",
          "-0",
          "-0.0",
          "1.0",
          "1e3",
          "1E-2",
          "2147483647",
          "2147483648",
          "-2147483648",
          "9223372036854775807",
          "9223372036854775808",
          "-9223372036854775808",
          "9999999999.995",
          "0.005",
          "-0.005",
          "1e400",
          "1e-400",
          "0e99",
          "1e999999999",
          "4.9e-324",
          "18446744073709551617");
  private static final byte[] MUTATION_BYTES = "{}[]\",:\\ \t0159.eE-+untf\0é😀".getBytes(UTF_8);

  private static final Pattern NAME_OR_SCALAR =
      Pattern.compile("\"([^\"\\\\]|\\\\.)*\"(\\s*:)?|[-+.\\w]+");

  private final SplittableRandom random = new SplittableRandom(20270108);

  @Test
  void agreesWithJacksonOnGeneratedAndMutatedRecords() {
    JsonFuzzTarget target = new JsonFuzzTarget();
    int validCount = 0;
    int recordCount = 0;
    for (int round = 0; round < 30_000; round++) {
      byte[] text = wrapRecord(generateObject(List.of(), 0)).getBytes(UTF_8);
      // The first decode teaches the separators that the mutants then nearly match.
      for (int variant = 0; variant < 4; variant++) {
        validCount += target.checkRecord(variant == 0 ? text : mutateText(text)) ? 1 : 0;
        recordCount++;
      }
      target = round % 5000 == 0 ? new JsonFuzzTarget() : target;
    }
    assertThat(validCount).isBetween(recordCount / 10, recordCount * 9 / 10);
  }

  @Test
  void generatedCodeAgreesWithJacksonOnOtherValuesAndMutatedRecords() {
    int variantCount = 0;
    int matchCount = 0;
    int cleanCount = 0;
    int compiledCount = 0;
    for (int round = 0; round < 3_000; round++) {
      String text = generateObject(List.of(), 0);
      byte[] bytes = text.getBytes(UTF_8);
      JsonFuzzTarget target = new JsonFuzzTarget();
      boolean isClean =
          JacksonReader.readRecord(bytes)
              .filter(values -> !values.containsValue(JacksonReader.FAILURE))
              .isPresent();
      boolean isCompiled = target.compileShape(bytes);
      // A failure that a duplicate member replaces also prevents the compilation.
      assertThat(isClean || !isCompiled).as(text).isTrue();
      cleanCount += isClean ? 1 : 0;
      compiledCount += isCompiled ? 1 : 0;
      target.checkRecord(bytes);
      for (int count = 0; count < 10; count++) {
        byte[] variant = replaceScalars(text).getBytes(UTF_8);
        matchCount += target.checkRecord(variant) && target.hasCompiledShape(variant) ? 1 : 0;
        variantCount++;
        target.checkRecord(mutateText(variant));
      }
    }
    assertThat(compiledCount).isGreaterThan(cleanCount * 9 / 10);
    assertThat(matchCount).isBetween(variantCount / 5, variantCount * 9 / 10);
  }

  @Test
  void decodesRecordsThatAreTooLargeForGeneratedCode() {
    for (String member :
        List.of("\"x\":[" + "1,".repeat(300) + "1]", " ".repeat(300) + "\"x\":1")) {
      byte[] text = ("{" + member + ",\"i\":7}").getBytes(UTF_8);
      JsonFuzzTarget target = new JsonFuzzTarget();

      assertThat(target.compileShape(text)).isFalse();
      assertThat(target.checkRecord(text)).isTrue();
    }
  }

  @Test
  void generatesCodeOnlyForTheDominantShape() {
    byte[] first = "{\"i\":1,\"b\":true}".getBytes(UTF_8);
    byte[] second = "{\"b\":true}".getBytes(UTF_8);
    JsonFuzzTarget target = new JsonFuzzTarget();
    assertThat(target.compileShape(first)).isTrue();

    for (int count = 0; count < 2_000; count++) {
      target.checkRecord(count % 11 == 0 ? first : second);
    }
    assertThat(target.hasCompiledShape(second)).isTrue();

    for (int count = 0; count < 2_000; count++) {
      target.checkRecord(count % 7 < 3 ? first : second);
    }
    assertThat(List.of(first, second)).noneMatch(target::hasCompiledShape);
  }

  @Test
  void agreesWithJacksonOnUtf8Sequences() {
    JsonFuzzTarget target = new JsonFuzzTarget();
    int validCount = 0;
    for (int lead = 0x80; lead <= 0xFF; lead++) {
      for (int second = 0; second <= 0xFF; second++) {
        for (int continuationCount = 0; continuationCount < 3; continuationCount++) {
          ByteArrayOutputStream text = new ByteArrayOutputStream();
          text.writeBytes("{\"x\":\"".getBytes(UTF_8));
          text.write(lead);
          text.write(second);
          text.write(new byte[] {(byte) 0x80, (byte) 0xBF}, 0, continuationCount);
          text.writeBytes("\"}".getBytes(UTF_8));
          validCount += target.checkRecord(text.toByteArray()) ? 1 : 0;
        }
      }
    }
    // Valid lead and second bytes of sequences of 2, 3 and 4 bytes.
    assertThat(validCount).isEqualTo(1920 + 960 + 256);
  }

  @Test
  void decodesCorrectlyAfterTheLimitOfLearnedNames() {
    JsonFuzzTarget target = new JsonFuzzTarget();
    for (int index = 0; index < 5000; index++) {
      String text =
          "{\"k%d\":{\"n%d\":1,\"i\":\"x\"},\"i\":%d,\"row\":{\"r%d\":[],\"i\":7}}"
              .formatted(index, index, index, index);
      assertThat(target.checkRecord(text.getBytes(UTF_8))).isTrue();
      String wrapper = "{\"w%d\":{\"price\":1}}".formatted(index);
      assertThat(target.checkRecord(wrapper.getBytes(UTF_8))).isFalse();
    }
  }

  @Test
  void roundsLongDoublesAsTheJdkDoes() {
    for (int round = 0; round < 50_000; round++) {
      // An odd multiple of 2^-2 with 54 significant bits is halfway between two doubles.
      long halfway = ((1L << 53 | random.nextLong(1L << 53) | 1) * 25) + random.nextInt(-1, 2);
      BigDecimal number =
          round % 2 == 0
              ? BigDecimal.valueOf(halfway, 2)
              : BigDecimal.valueOf(random.nextLong(), random.nextInt(19));
      String text = number.toPlainString();
      assertThat(decodeValue("{\"v\":" + text + "}", DataType.DOUBLE).getDouble(0))
          .as(text)
          .isEqualTo(Double.parseDouble(text));
    }
  }

  @Test
  void acceptsByteOrderMarkAndSurroundingWhitespace() {
    assertThat(decodeValue("\uFEFF \r\n{ \"v\" :\t5 }\r\n", DataType.INT).values[0]).isEqualTo(5);
  }

  @Test
  void limitsNesting() {
    String deepest = "{\"x\":" + "[".repeat(127) + "]".repeat(127) + "}";
    assertThat(decodeValue(deepest, DataType.INT).isAbsent(0)).isTrue();
    assertThatThrownBy(() -> decodeValue("{\"x\":" + "[".repeat(1_000_000), DataType.INT))
        .hasMessage("invalid JSON at byte 132: nesting exceeds 128 levels");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''|invalid JSON at byte 0: unexpected end of text
          1|invalid JSON at byte 0: expected an object
          [1]|invalid JSON at byte 0: found an array, but a record must hold one JSON object
          {"v":1|invalid JSON at byte 6: unexpected end of text
          {"v":1,}|invalid JSON at byte 7: expected a member name
          {"v":01}|invalid JSON at byte 5: number has a leading zero
          {"v":1}{}|invalid JSON at byte 7: unexpected text after the object; a record must hold one JSON object
          {"v":[1,]}|invalid JSON at byte 8: expected a value
          {"data":{"V":1}}|the record has no column of the table, but its member data has V; declare data as a ROW
          {"schema":{},"payload":null}|the envelope's member payload is not an object
          {"op":"u","after":{"v":1}}|the Debezium event has op "u"; only "c" and "r" are new events. To read others, declare the columns op and after, or a PRIMARY KEY and 'format' = 'debezium-json'
          {"v":"one"}|column v: 'one' is not a number
          {"v":true}|column v: expected INT, found a boolean
          {"v":1.5}|column v: expected INT, found the fraction 1.5
          {"v":3000000000}|column v: value 3000000000 is out of range for INT
          """)
  void namesTheCause(String text, String expectedReason) {
    assertThatThrownBy(() -> decodeValue(text, DataType.INT)).hasMessage(expectedReason);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-08T03:04:05Z, 2027-01-08T03:04:05Z",
    "2027-01-08 03:04:05.678999, 2027-01-08T03:04:05.678Z",
    "2027-01-08T03:04:05.5+02:30, 2027-01-08T00:34:05.500Z",
    "1969-12-31T23:59:59-0100, 1970-01-01T00:59:59Z",
    "2028-02-29, 2028-02-29T00:00:00Z",
    "2027-01-08T03:04, 2027-01-08T03:04:00Z",
    "2027-01-08T03:04-07:00, 2027-01-08T10:04:00Z",
    "2027-01-08T03:04+01:00[Europe/Oslo], 2027-01-08T02:04:00Z",
    "2027-01-08T03.5Z, 2027-01-08T03:30:00Z",
    "'2027-01-08T03:04:05,25Z', 2027-01-08T03:04:05.250Z",
    "2027-01-08 03:04:05.250731+02, 2027-01-08T01:04:05.250Z",
    "2027-01-08 03:04:05 UTC, 2027-01-08T03:04:05Z",
    "2027-01-08 03:04:05 -0500, 2027-01-08T08:04:05Z",
    "2027-01-08 03:04:05.1234567 +01:00, 2027-01-08T02:04:05.123Z",
    "2027-01-08 03:04:05 +0100 CET, 2027-01-08T02:04:05Z",
    "20270108T030405Z, 2027-01-08T03:04:05Z",
    "20270108, 2027-01-08T00:00:00Z",
    "2027-008T03:04:05Z, 2027-01-08T03:04:05Z",
    "2027-W01-5, 2027-01-08T00:00:00Z",
    "2027-01-08T24:00:00, 2027-01-09T00:00:00Z",
    "2016-12-31T23:59:60Z, 2016-12-31T23:59:59Z",
    "1800000000250, 2027-01-15T08:00:00.250Z"
  })
  void parsesTimestamps(String text, Instant expected) {
    assertThat(decodeValue("{\"v\":\"" + text + "\"}", DataType.TIMESTAMP).values[0])
        .isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "2027-02-29",
        "20x7-01-08",
        "2027-01-08T24:00:01",
        "2027-01-08T23:58:60",
        "2027-W53-1",
        "01/02/2027",
        "2027-01-08 03:04:05 CET",
        "2027-01-08T03:04:05.",
        "2027-01-08T03:04:05+2",
        "2027-01-08T03:04:05*02:00",
        "2027-01-08T03:4"
      })
  void rejectsInvalidTimestamps(String text) {
    assertThatThrownBy(() -> decodeValue("{\"v\":\"" + text + "\"}", DataType.TIMESTAMP))
        .hasMessageContaining("is not a timestamp");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1800000000.25",
        "1800000000250",
        "1800000000250999",
        "1800000000250999999",
        "1.80000000025e12"
      })
  void readsEpochNumbersInEachUnit(String number) {
    assertThat(decodeValue("{\"v\":" + number + "}", DataType.TIMESTAMP).values[0])
        .isEqualTo(1_800_000_000_250L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"20270108", "50000000000", "20270108030405", "-1800000000", "1e99999"})
  void rejectsEpochNumbersOfAnAmbiguousUnit(String number) {
    assertThatThrownBy(() -> decodeValue("{\"v\":" + number + "}", DataType.TIMESTAMP))
        .hasMessageContaining("TO_TIMESTAMP_LTZ");
  }

  private static ValueVector decodeValue(String text, DataType type) {
    ByteArena arena = new ByteArena(0);
    JsonDecoder decoder = new JsonDecoder(arena, (Executor) null);
    ValueVector vector = decoder.bindColumn(new Column(List.of("v"), type), 1, EpochUnit.AUTO);
    arena.append(text.getBytes(UTF_8));
    decoder.decode(arena.getSliceFrom(0), 0);
    if (vector.states[0] == ValueVector.FAILED) {
      throw new DataException(vector.getFailure(0));
    }
    return vector;
  }

  private String wrapRecord(String event) {
    return switch (random.nextInt(16)) {
      case 0 -> "\0\0\0\1\"" + event;
      case 1 -> wrapRecord("{\"schema\":{\"i\":1},\"payload\":" + event + "}");
      case 2 ->
          wrapRecord(
              "{\"before\":null,\"after\":"
                  + event
                  + ",\"op\":\""
                  + chooseFrom(List.of("c", "r", "u"))
                  + "\"}");
      case 3 -> "{\"data\":" + event + "}";
      case 4 -> "{\"i\":1,\"" + chooseFrom(List.of("batch", "x")) + "\":[" + event + "]}";
      case 5 -> "{\"é\":\"\\n\",\"op\":\"c\",\"source\":{},\"after\":" + event + "}";
      default -> event;
    };
  }

  private String generateObject(List<String> path, int depth) {
    List<Column> columns =
        JsonFuzzTarget.COLUMNS.stream()
            .filter(column -> column.path().subList(0, column.path().size() - 1).equals(path))
            .toList();
    List<String> members = new ArrayList<>();
    for (int count = random.nextInt(depth > 3 ? 2 : 6); count > 0; count--) {
      boolean isKnown = !columns.isEmpty() && random.nextInt(4) > 0;
      Column column =
          isKnown
              ? chooseFrom(columns)
              : new Column(
                  List.of(chooseFrom(UNKNOWN_NAMES)), chooseFrom(JsonFuzzTarget.COLUMNS).type());
      String name = '"' + column.path().getLast() + '"';
      members.add(padToken(name) + ":" + padToken(generateValue(column, depth)));
    }
    return "{" + padToken(String.join(",", members)) + "}";
  }

  private String generateValue(Column column, int depth) {
    int variant = random.nextInt(25);
    if (variant < 2) {
      return variant == 0 ? "null" : "[" + generateValue(column, depth + 1) + ", [], 1]";
    }
    if (variant == 24) {
      String scalar = generateValue(chooseFrom(JsonFuzzTarget.COLUMNS.subList(0, 6)), depth);
      return scalar.contains("\"")
          ? scalar
          : '"' + chooseFrom(List.of("", "", "", " ", "+", "0")) + scalar + '"';
    }
    return switch (column.type().kind()) {
      case ARRAY ->
          Stream.generate(() -> padToken(generateValue(JsonFuzzTarget.COLUMNS.get(1), depth + 1)))
              .limit(variant % 4)
              .collect(Collectors.joining(",", "[", "]"));
      case MAP -> generateObject(List.of(), depth + 2);
      case ROW -> generateObject(column.path(), depth + 1);
      case BOOLEAN -> Boolean.toString(random.nextBoolean());
      case STRING ->
          '"'
              + String.join(
                  "", Stream.generate(() -> chooseFrom(STRING_PARTS)).limit(variant / 3).toList())
              + '"';
      case INT -> variant < 6 ? chooseFrom(NUMBERS) : "" + (random.nextInt() >> random.nextInt(32));
      case BIGINT ->
          variant < 6 ? chooseFrom(NUMBERS) : "" + (random.nextLong() >> random.nextInt(64));
      default ->
          variant < 6
              ? chooseFrom(NUMBERS)
              : BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(22))
                  .toString();
    };
  }

  /** Replaces about a quarter of the scalars with values of any type. */
  private String replaceScalars(String text) {
    return NAME_OR_SCALAR
        .matcher(text)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    match.group().endsWith(":") || random.nextInt(4) > 0
                        ? match.group()
                        : generateValue(chooseFrom(JsonFuzzTarget.COLUMNS), 4)));
  }

  private String padToken(String token) {
    return random.nextInt(8) > 0 ? token : chooseFrom(List.of(" ", "\r\n\t")) + token + " ";
  }

  private byte[] mutateText(byte[] text) {
    int position = random.nextInt(text.length);
    int resumePosition = random.nextInt(10) == 0 ? text.length : position + random.nextInt(2);
    ByteArrayOutputStream mutant = new ByteArrayOutputStream();
    mutant.write(text, 0, position);
    switch (random.nextInt(3)) {
      case 0 -> mutant.write(random.nextInt(256));
      case 1 -> mutant.write(MUTATION_BYTES[random.nextInt(MUTATION_BYTES.length)]);
      default -> {}
    }
    mutant.write(text, resumePosition, text.length - resumePosition);
    return mutant.toByteArray();
  }

  private <T> T chooseFrom(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
