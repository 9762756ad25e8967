package dev.spillway.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.TypeKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The documented rules of JSON input for {@link JsonFuzzTarget#COLUMNS}, on Jackson's parser. */
final class JacksonReader {
  /** The value of a column that does not convert. */
  static final Object FAILURE = Optional.of("failure");

  private static final JsonFactory JACKSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(JsonScanner.MAX_DEPTH)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** Matches each escape sequence in turn; group 1 is an unpaired surrogate. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\u[dD][89abAB]\\p{XDigit}{2}\\\\u[dD][c-fC-F]\\p{XDigit}{2}"
              + "|(\\\\u[dD][89a-fA-F]\\p{XDigit}{2})|\\\\.");

  private static final Pattern STRING_OR_SPACE =
      Pattern.compile("(\"(?:[^\"\\\\]++|\\\\.)*+\")|\\s+");

  /** {@code text} is a scalar's value, or a container's source. */
  private record Node(String name, JsonToken token, String text, List<Node> children) {}

  private JacksonReader() {}

  /** Returns the columns that are not NULL, or nothing for an invalid record. */
  static Optional<Map<List<String>, Object>> readRecord(byte[] bytes) {
    try {
      int start = bytes.length > 5 && bytes[0] == 0 ? 5 : 0;
      // The JDK decodes the bytes, because Jackson's own UTF-8 reader accepts overlong forms.
      String source =
          UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, bytes.length - start)).toString();
      source = start == 0 ? source.replaceFirst("^\uFEFF", "") : source;
      try (JsonParser parser = JACKSON.createParser(replaceUnpairedSurrogates(source))) {
        require(parser.nextToken() == JsonToken.START_OBJECT);
        Node record = readNode(parser, "", source);
        require(parser.nextToken() == null);
        Map<List<String>, Object> values = new HashMap<>();
        for (Node layer : unwrap(record, 0)) {
          readColumns(layer, List.of(), values);
        }
        return Optional.of(values);
      }
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** The grammar allows them, and the decoder reads U+FFFD. Jackson refuses them in names. */
  private static String replaceUnpairedSurrogates(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            match ->
                match.group(1) != null ? "\\\\ufffd" : Matcher.quoteReplacement(match.group()));
  }

  private static Node readNode(JsonParser parser, String name, String source) throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isScalarValue()) {
      return new Node(name, token, parser.getText(), List.of());
    }
    int start = (int) parser.currentTokenLocation().getCharOffset();
    List<Node> children = new ArrayList<>();
    while (!parser.nextValue().isStructEnd()) {
      children.add(readNode(parser, String.valueOf(parser.currentName()), source));
    }
    int end = (int) parser.currentTokenLocation().getCharOffset() + 1;
    return new Node(name, token, source.substring(start, end), children);
  }

  /** Returns the envelopes from the outside in, and then the event. */
  private static List<Node> unwrap(Node record, int depth) throws IOException {
    Map<String, Node> members = new HashMap<>();
    record.children.forEach(member -> members.put(member.name, member));
    Node event;
    if (members.keySet().equals(Set.of("schema", "payload"))) {
      event = members.get("payload");
    } else if (isDebeziumEnvelope(record, members)) {
      require(Set.of("c", "r").contains(Objects.requireNonNull(members.get("op")).text));
      event = members.get("after");
    } else {
      require(record.children.stream().noneMatch(member -> isWrapper(record, member)));
      return List.of(record);
    }
    require(
        event != null
            && event.token == JsonToken.START_OBJECT
            && depth < JsonDecoder.MAX_ENVELOPE_DEPTH);
    List<Node> layers = new ArrayList<>(List.of(record));
    layers.addAll(unwrap(Objects.requireNonNull(event), depth + 1));
    return layers;
  }

  private static boolean isDebeziumEnvelope(Node record, Map<String, Node> members) {
    Node operation = members.get("op");
    Node source = members.get("source");
    boolean hasRow = members.containsKey("before") || members.containsKey("after");
    if (operation == null) {
      return false;
    }
    return (hasRow
            && members.keySet().stream()
                .allMatch(
                    name ->
                        name.matches(
                            "before|after|op|source|ts_[mun]s|transaction|updateDescription")))
        || (source != null
            && source.token == JsonToken.START_OBJECT
            && operation.text.matches(
                hasRow || listPresentColumns(record).isEmpty() ? "[crudtm]" : "[tm]")
            && !isTopLevelEvent(record, source, members));
  }

  private static boolean isTopLevelEvent(Node record, Node source, Map<String, Node> members) {
    Set<Column> present = listPresentColumns(record);
    return !present.isEmpty()
        && source.children.stream().noneMatch(member -> member.name.matches("(?i)connector|db"))
        && members.values().stream()
            .filter(member -> member.name.matches("before|after"))
            .allMatch(row -> present.containsAll(listPresentColumns(row)));
  }

  /**
   * The generated records have no JSON text in strings and no envelope of a cloud service, which
   * {@code EnvelopeTest} covers.
   */
  private static boolean isWrapper(Node record, Node member) {
    Set<Column> present = listPresentColumns(record);
    return findColumns(List.of(), member.name).isEmpty()
        && (present.isEmpty()
            || member.name.matches("(?i)data|payload|records")
            || (member.name.matches("(?i)before|after")
                && record.children.stream().anyMatch(other -> other.name.matches("(?i)op"))))
        && listDescendants(member, 16)
            .anyMatch(nested -> !present.containsAll(listPresentColumns(nested)));
  }

  private static Stream<Node> listDescendants(Node node, int depth) {
    return depth == 0
        ? Stream.empty()
        : Stream.concat(
            Stream.of(node),
            node.children.stream().flatMap(child -> listDescendants(child, depth - 1)));
  }

  private static Set<Column> listPresentColumns(Node node) {
    return node.children.stream()
        .filter(_ -> node.token == JsonToken.START_OBJECT)
        .flatMap(member -> findColumns(List.of(), member.name).stream())
        .collect(Collectors.toSet());
  }

  private static List<Column> listColumns(List<String> parent) {
    return JsonFuzzTarget.COLUMNS.stream()
        .filter(column -> column.path().subList(0, column.path().size() - 1).equals(parent))
        .toList();
  }

  private static List<Column> findColumns(List<String> parent, String name) {
    return listColumns(parent).stream()
        .filter(
            column ->
                column
                    .path()
                    .getLast()
                    .toLowerCase(Locale.ROOT)
                    .equals(name.toLowerCase(Locale.ROOT)))
        .toList();
  }

  private static void readColumns(
      Node object, List<String> parent, Map<List<String>, Object> values) {
    for (Column column : listColumns(parent)) {
      List<Node> members = object.children.reversed();
      Optional<Node> member =
          members.stream()
              .filter(node -> node.name.equals(column.path().getLast()))
              .findFirst()
              .or(
                  () ->
                      members.stream()
                          .filter(node -> findColumns(parent, node.name).equals(List.of(column)))
                          .findFirst());
      if (member.isPresent()) {
        values.keySet().removeIf(path -> Collections.indexOfSubList(path, column.path()) == 0);
      }
      if (member.isEmpty() || member.get().token == JsonToken.VALUE_NULL) {
        continue;
      }
      Object value = readValue(member.get(), column.type());
      values.put(column.path(), value);
      if (value.equals(FAILURE)) {
        JsonFuzzTarget.COLUMNS.stream()
            .filter(other -> Collections.indexOfSubList(other.path(), column.path()) == 0)
            .forEach(other -> values.put(other.path(), FAILURE));
      } else {
        readColumns(member.get(), column.path(), values);
      }
    }
  }

  private static Object readValue(Node node, DataType type) {
    try {
      return node.token == JsonToken.VALUE_NULL ? Optional.empty() : convert(node, type);
    } catch (IOException | ArithmeticException | NumberFormatException e) {
      return FAILURE;
    }
  }

  private static Object convert(Node node, DataType type) throws IOException {
    String text = node.text.trim();
    return switch (type.kind()) {
      case ROW -> {
        require(node.token == JsonToken.START_OBJECT);
        yield true;
      }
      case ARRAY, MAP -> {
        boolean isMap = type.kind() == TypeKind.MAP;
        require(node.token == (isMap ? JsonToken.START_OBJECT : JsonToken.START_ARRAY));
        List<Object> values = new ArrayList<>();
        for (Node child : node.children) {
          values.addAll(isMap ? List.of(child.name) : List.of());
          values.add(readValue(child, type.getElementType()));
        }
        yield values;
      }
      case BOOLEAN -> {
        require(text.matches("(?i)true|t|yes|y|1|false|f|no|n|0"));
        yield text.matches("(?i)[ty1].*");
      }
      case STRING ->
          node.token.isScalarValue() ? node.text : STRING_OR_SPACE.matcher(text).replaceAll("$1");
      case DOUBLE -> {
        require(node.token.isNumeric() || text.length() <= 1000);
        double value =
            node.token.isNumeric() ? Double.parseDouble(text) : new BigDecimal(text).doubleValue();
        require(Double.isFinite(value));
        yield value;
      }
      default -> {
        require(text.length() <= 1000);
        yield convertExactNumber(new BigDecimal(text), type);
      }
    };
  }

  private static BigDecimal convertExactNumber(BigDecimal number, DataType type)
      throws IOException {
    if (type.kind() != TypeKind.DECIMAL) {
      require(number.abs().compareTo(new BigDecimal("1e19")) < 0);
      return BigDecimal.valueOf(
          type.kind() == TypeKind.INT ? number.intValueExact() : number.longValueExact());
    }
    require(number.abs().compareTo(new BigDecimal("1e38")) < 0);
    boolean isTiny = number.abs().compareTo(new BigDecimal("1e-50")) < 0;
    BigDecimal rounded =
        (isTiny ? BigDecimal.ZERO : number).setScale(type.scale(), RoundingMode.HALF_UP);
    require(rounded.precision() <= type.precision());
    return rounded;
  }

  private static void require(boolean condition) throws IOException {
    if (!condition) {
      throw new IOException("the text breaks a rule of the input format");
    }
  }
}
