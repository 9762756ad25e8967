package dev.spillway.testkit.report;

import dev.spillway.testkit.report.LoadReport.SecondFigures;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.DoubleFunction;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Draws the input rate, workers and p99 delay of several runs over time, as one SVG image. */
public final class ReportPlot {
  private static final int WIDTH = 900;
  private static final int LEFT = 84;
  private static final int RIGHT = WIDTH - 64;
  private static final int LEGEND_HEIGHT = 40;
  private static final int TITLE_HEIGHT = 36;
  private static final double DELAY_LIMIT_MILLIS = 500;

  /** Distinguishable with color vision deficiencies. */
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");

  private final SequencedMap<String, LoadReport> reportsByLabel;
  private final double endSeconds;
  private final StringBuilder svg = new StringBuilder();
  private int bottom = LEGEND_HEIGHT;

  private ReportPlot(SequencedMap<String, LoadReport> reportsByLabel) {
    this.reportsByLabel = reportsByLabel;
    endSeconds = 1 + findMaximum(SecondFigures::second);
  }

  public static String drawSvg(SequencedMap<String, LoadReport> reportsByLabel) {
    reportsByLabel.forEach(
        (label, report) -> {
          if (!report.check().exact()) {
            throw new IllegalArgumentException("run " + label + " is not exact and has no figures");
          }
        });
    ReportPlot plot = new ReportPlot(reportsByLabel);
    plot.drawLegend();
    plot.drawLinearPanel("Offered input (events/s)", SecondFigures::eventCount);
    plot.drawLinearPanel(
        "Workers", second -> second.workerCount() == null ? Double.NaN : second.workerCount());
    plot.drawDelayPanel();
    plot.drawTimeAxis();
    return """
        <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %s %s" font-family="sans-serif" \
        font-size="13" fill="#333">
        <rect width="100%%" height="100%%" fill="#fff"/>
        %s</svg>
        """
        .formatted(WIDTH, plot.bottom + 48, plot.svg);
  }

  private void drawLegend() {
    double x = LEFT;
    int index = 0;
    for (String label : reportsByLabel.keySet()) {
      drawLine(x, x + 24, 20, "stroke-width=\"3\" stroke=\"" + getColor(index++) + "\"");
      drawText(x + 30, 24, "start", label);
      x += 56 + 7 * label.length();
    }
  }

  private void drawLinearPanel(String title, ToDoubleFunction<SecondFigures> value) {
    double maximum = Math.max(1, findMaximum(value));
    double step = chooseStep(maximum / 4);
    double top = step * Math.ceil(maximum / step);
    DoubleStream ticks = DoubleStream.iterate(0, tick -> tick <= top, tick -> tick + step);
    drawPanel(title, 110, value, y -> y / top, ticks, ReportPlot::formatCount);
  }

  private void drawDelayPanel() {
    ToDoubleFunction<SecondFigures> p99 =
        second -> second.unsentCount() > 0 ? Double.NaN : second.delay().p99();
    double decadeCount = Math.ceil(Math.log10(Math.max(1000, findMaximum(p99)))) - 1;
    boolean hasUnsentEvents = findMaximum(SecondFigures::unsentCount) > 0;
    double totalDecades = decadeCount + (hasUnsentEvents ? 0.5 : 0);
    DoubleUnaryOperator toFraction = y -> (Math.log10(Math.max(10, y)) - 1) / totalDecades;
    DoubleStream ticks = DoubleStream.iterate(10, tick -> tick * 10).limit((long) decadeCount + 1);
    int height = 260;
    drawPanel(
        "p99 delay of each second's events (log scale)",
        height,
        p99,
        toFraction,
        ticks,
        ReportPlot::formatDuration);
    double y = bottom - height * toFraction.applyAsDouble(DELAY_LIMIT_MILLIS);
    drawLine(LEFT, RIGHT, y, "stroke=\"#555\" stroke-dasharray=\"5 4\"");
    drawText(RIGHT + 6, y - 3, "start", "500 ms");
    drawText(RIGHT + 6, y + 12, "start", "limit");
    if (hasUnsentEvents) {
      drawUnsentEvents(bottom - height);
    }
  }

  /** Marks the seconds whose delay is unknown, above the scale. */
  private void drawUnsentEvents(double y) {
    drawText(LEFT - 6, y + 10, "end", "never sent");
    int index = 0;
    for (LoadReport report : reportsByLabel.values()) {
      IntSummaryStatistics seconds =
          report.seconds().stream()
              .filter(second -> second.unsentCount() > 0)
              .mapToInt(SecondFigures::second)
              .summaryStatistics();
      if (seconds.getCount() > 0) {
        String style =
            "stroke-width=\"3\" stroke-dasharray=\"3 3\" stroke=\"" + getColor(index) + "\"";
        drawLine(toX(seconds.getMin()), toX(seconds.getMax() + 1.0), y + 5 + 4 * index, style);
      }
      index++;
    }
  }

  private static String formatDuration(double millis) {
    return millis < 1000 ? formatCount(millis) + " ms" : formatCount(millis / 1000) + " s";
  }

  private static String formatCount(double count) {
    return String.format(Locale.ROOT, "%,.0f", count);
  }

  private void drawPanel(
      String title,
      int height,
      ToDoubleFunction<SecondFigures> value,
      DoubleUnaryOperator toFraction,
      DoubleStream ticks,
      DoubleFunction<String> formatTick) {
    drawText(LEFT, bottom + TITLE_HEIGHT - 10, "start", title);
    bottom += TITLE_HEIGHT + height;
    DoubleUnaryOperator toY = y -> bottom - height * toFraction.applyAsDouble(y);
    ticks.forEach(
        tick -> {
          drawLine(LEFT, RIGHT, toY.applyAsDouble(tick), "stroke=\"#ddd\"");
          String label = formatTick.apply(tick);
          drawText(LEFT - 6, toY.applyAsDouble(tick) + 4, "end", label);
        });
    int index = 0;
    for (Map.Entry<String, LoadReport> entry : reportsByLabel.entrySet()) {
      svg.append("<polyline fill=\"none\" stroke-width=\"1.8\" stroke=\"");
      svg.append(getColor(index++)).append("\" points=\"");
      for (SecondFigures second : selectSeconds(entry.getValue(), value).toList()) {
        svg.append(formatNumber(toX(second.second() + 0.5))).append(',');
        svg.append(formatNumber(toY.applyAsDouble(value.applyAsDouble(second)))).append(' ');
      }
      svg.append("\"/>\n");
    }
  }

  private void drawTimeAxis() {
    long step = (long) chooseStep(endSeconds / 12);
    for (long second = 0; second <= endSeconds; second += step) {
      drawText(toX((double) second), bottom + 18, "middle", Long.toString(second));
    }
    drawText((LEFT + RIGHT) / 2.0, bottom + 38, "middle", "Time (s)");
  }

  private void drawLine(double fromX, double toX, double y, String attributes) {
    svg.append(
        "<path d=\"M%s %sH%s\" %s/>\n"
            .formatted(formatNumber(fromX), formatNumber(y), formatNumber(toX), attributes));
  }

  private void drawText(double x, double y, String anchor, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    svg.append(
        "<text x=\"%s\" y=\"%s\" text-anchor=\"%s\">%s</text>\n"
            .formatted(formatNumber(x), formatNumber(y), anchor, escaped));
  }

  private double toX(double seconds) {
    return LEFT + (RIGHT - LEFT) * seconds / endSeconds;
  }

  private double findMaximum(ToDoubleFunction<SecondFigures> value) {
    return reportsByLabel.values().stream()
        .flatMap(report -> selectSeconds(report, value))
        .mapToDouble(value)
        .max()
        .orElse(0);
  }

  /** Omits the warm-up, which is not timed, and the seconds without a sample. */
  private static Stream<SecondFigures> selectSeconds(
      LoadReport report, ToDoubleFunction<SecondFigures> value) {
    return report.seconds().stream()
        .filter(second -> second.second() >= report.spec().rates().warmUpSeconds())
        .filter(second -> !Double.isNaN(value.applyAsDouble(second)));
  }

  /** Returns the smallest of 1, 2, 5, 10, 20, ... that is at least {@code minimum}. */
  private static double chooseStep(double minimum) {
    double power = Math.pow(10, Math.floor(Math.log10(Math.max(1, minimum))));
    return DoubleStream.of(1, 2, 5)
        .map(x -> x * power)
        .filter(x -> x >= minimum)
        .min()
        .orElse(10 * power);
  }

  private static String getColor(int index) {
    return COLORS.get(index % COLORS.size());
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
