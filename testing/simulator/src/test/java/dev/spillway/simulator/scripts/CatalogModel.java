package dev.spillway.simulator.scripts;

import dev.spillway.simulator.scripts.ViewModel.Measure;
import dev.spillway.simulator.scripts.ViewModel.Shape;
import dev.spillway.simulator.scripts.ViewModel.WindowKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes random scripts, and knows what each view means after them. It uses no product code. */
public final class CatalogModel {
  static final int PRODUCT_COUNT = 6;
  static final long WATERMARK_DELAY_MILLIS = 3000;

  private static final int MAX_READER_COUNT = 3;
  private static final List<String> FUNCTION_METHODS =
      List.of("multiplyByOne", "multiplyByTwo", "multiplyByThree");

  private final Random random;
  private final List<String> columns =
      new ArrayList<>(
          List.of(
              "product BIGINT", "amount BIGINT", "created_at TIMESTAMP", "received_at TIMESTAMP"));
  private final List<String> rateColumns = new ArrayList<>(List.of("id BIGINT", "rate BIGINT"));
  private final Map<Measure, Integer> factors = new EnumMap<>(Measure.class);
  private final Map<String, ViewModel> views = new LinkedHashMap<>();
  private final Map<String, String> upstreamByReader = new LinkedHashMap<>();
  private String timeColumn = "created_at";
  private int nextColumnNumber;

  /** What a view computes: its query, with all that the query names. */
  record Meaning(ViewModel view, int factor, String timeColumn) {
    boolean hasSameAggregate(Meaning other) {
      return view.describeAggregate().equals(other.view.describeAggregate())
          && factor == other.factor
          && timeColumn.equals(other.timeColumn);
    }
  }

  CatalogModel(Random random) {
    this.random = random;
    Stream.of(Measure.values()).forEach(measure -> factors.put(measure, 1));
    for (Shape shape : Shape.values()) {
      views.put("arrival_" + shape, createView(false, shape));
      views.put("event_" + shape, createView(true, shape));
    }
  }

  public static long multiplyByOne(long amount) {
    return amount;
  }

  public static long multiplyByTwo(long amount) {
    return 2 * amount;
  }

  public static long multiplyByThree(long amount) {
    return 3 * amount;
  }

  String formatFirstScript() {
    return formatFunction() + formatTable() + formatRates() + formatViews();
  }

  Map<String, Meaning> getMeanings() {
    Map<String, Meaning> meanings = new LinkedHashMap<>();
    views.forEach(
        (name, view) ->
            meanings.put(
                name,
                new Meaning(
                    view,
                    getFactor(view.measure()),
                    view.isByEventTime() ? timeColumn : "arrival_time")));
    upstreamByReader.forEach((name, upstream) -> meanings.put(name, meanings.get(upstream)));
    return meanings;
  }

  String getUpstreamName(String readerName) {
    return Objects.requireNonNull(upstreamByReader.get(readerName));
  }

  /** Changes the model, and returns the script that makes the same change. It can be empty. */
  String createScript() {
    String name = pick(List.copyOf(views.keySet()));
    ViewModel view = Objects.requireNonNull(views.get(name));
    return switch (random.nextInt(14)) {
      case 0, 1, 2 ->
          replaceView(name, view.withSelection(random.nextInt(3), view.conditionColumns()));
      case 3, 4, 5 -> replaceView(name, changeAggregate(view));
      case 6 -> {
        columns.add(random.nextInt(columns.size()), createColumnName() + " STRING");
        Collections.shuffle(columns, random);
        yield formatTable();
      }
      case 7 -> addColumn("sales", columns, createColumnName());
      case 8 -> addColumn("rates", rateColumns, createColumnName());
      case 9 -> changeFactor(Measure.FUNCTION, this::formatFunction);
      case 10 ->
          random.nextBoolean()
              ? changeFactor(Measure.COMPUTED_COLUMN, this::formatTable)
              : changeFactor(Measure.JOINED_COLUMN, this::formatRates);
      case 11 -> prepareRepair();
      case 12 -> addReader(name, view);
      default -> random.nextInt(4) == 0 ? moveWatermark() : "";
    };
  }

  private ViewModel createView(boolean isByEventTime, Shape shape) {
    return new ViewModel(
        isByEventTime,
        shape,
        pick(List.of(WindowKind.TUMBLE, WindowKind.HOP, WindowKind.CUMULATE, WindowKind.CUMULATE)),
        pick(List.of(500, 1000, 2000, 4000)),
        pick(List.of(Measure.values())),
        0,
        List.of());
  }

  /** A derived view by event time must keep its shape and its windows. */
  private ViewModel changeAggregate(ViewModel view) {
    ViewModel other =
        createView(
            view.isByEventTime(),
            view.isByEventTime() ? view.shape() : pick(List.of(Shape.values())));
    boolean keepsWindow =
        random.nextBoolean() || (view.isByEventTime() && view.shape() != Shape.PLAIN);
    ViewModel window = keepsWindow ? view : other;
    return new ViewModel(
        view.isByEventTime(),
        other.shape(),
        window.windowKind(),
        window.stepMillis(),
        other.measure(),
        view.minCount(),
        view.conditionColumns());
  }

  private String replaceView(String name, ViewModel view) {
    views.put(name, view);
    return formatView(name);
  }

  private String changeFactor(Measure measure, Supplier<String> formatDefinition) {
    factors.put(measure, getFactor(measure) % FUNCTION_METHODS.size() + 1);
    return formatDefinition.get();
  }

  private int getFactor(Measure measure) {
    return Objects.requireNonNull(factors.get(measure));
  }

  private static String addColumn(String table, List<String> tableColumns, String name) {
    tableColumns.add(name + " STRING");
    return "ALTER TABLE %s ADD %s STRING;".formatted(table, name);
  }

  /** The documented first step of the repair of a dead letter. */
  private String prepareRepair() {
    String column = createColumnName();
    views.replaceAll(
        (_, view) ->
            view.withSelection(
                view.minCount(),
                Stream.concat(view.conditionColumns().stream(), Stream.of(column)).toList()));
    return addColumn("sales", columns, column) + formatViews();
  }

  private String addReader(String upstream, ViewModel view) {
    if (view.isByEventTime()
        || view.shape() == Shape.CASCADE
        || upstreamByReader.size() == MAX_READER_COUNT) {
      return "";
    }
    String name = "reader_" + upstreamByReader.size();
    upstreamByReader.put(name, upstream);
    return "CREATE VIEW %s AS SELECT * FROM %s;".formatted(name, upstream);
  }

  private String moveWatermark() {
    timeColumn = timeColumn.equals("created_at") ? "received_at" : "created_at";
    return formatTable() + formatViews();
  }

  private String createColumnName() {
    return "extra_" + nextColumnNumber++;
  }

  private String formatFunction() {
    return "CREATE OR REPLACE FUNCTION scale AS '%s.%s';"
        .formatted(getClass().getName(), FUNCTION_METHODS.get(getFactor(Measure.FUNCTION) - 1));
  }

  private String formatTable() {
    return """
        CREATE OR REPLACE TABLE sales (%s, gross AS amount * %d, arrival_time AS PROCTIME(),
          WATERMARK FOR %3$s AS %3$s - INTERVAL '%4$d' SECOND) WITH ('scan.watermark.idle-timeout' = '1h');"""
        .formatted(
            String.join(", ", columns),
            getFactor(Measure.COMPUTED_COLUMN),
            timeColumn,
            WATERMARK_DELAY_MILLIS / 1000);
  }

  private String formatRates() {
    return "CREATE OR REPLACE TABLE rates (%s, factor AS rate * %d, PRIMARY KEY (id) NOT ENFORCED);"
        .formatted(String.join(", ", rateColumns), getFactor(Measure.JOINED_COLUMN));
  }

  private String formatViews() {
    return views.keySet().stream().map(this::formatView).collect(Collectors.joining());
  }

  private String formatView(String name) {
    return "CREATE OR REPLACE VIEW %s AS %s;"
        .formatted(name, Objects.requireNonNull(views.get(name)).formatQuery(name, timeColumn));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
