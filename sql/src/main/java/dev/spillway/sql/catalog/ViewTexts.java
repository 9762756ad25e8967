package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.query.SelectItem;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.SqlParserUtil;

/** Rewrites the statement of a view, so that it compiles to the running plan again. */
public final class ViewTexts {
  /** A string literal, a quoted name, a comment or the keyword AS. */
  private static final Pattern TOKEN =
      Pattern.compile("(?is)'(?:[^']++|'')*+'|`[^`]*`|(?:--|//)[^\\r\\n]*|/\\*.*?\\*/|\\bAS\\b");

  private ViewTexts() {}

  /** Returns {@code sql} with only the columns that {@code running} publishes. */
  public static String selectColumns(String sql, ViewDefinition running) {
    int queryOffset =
        TOKEN
            .matcher(sql)
            .results()
            .filter(token -> token.group().equalsIgnoreCase("AS"))
            .mapToInt(MatchResult::end)
            .findFirst()
            .orElse(0);
    String names =
        running.outputs().stream()
            .map(output -> quoteName(output.name()))
            .collect(Collectors.joining(", "));
    return "%s SELECT %s FROM (%s)"
        .formatted(sql.substring(0, queryOffset), names, sql.substring(queryOffset).strip());
  }

  /**
   * Replaces each {@code *} of a SELECT DISTINCT among the {@code items} of {@code sql} by those of
   * its columns that are keys in {@code runningItems}. An outer SELECT cannot remove a key.
   */
  static String expandDistinctStars(
      String sql, List<SelectItem> items, List<SelectItem> runningItems) {
    List<String> keyNames =
        runningItems.stream()
            .filter(SelectItem::isDistinct)
            .flatMap(item -> item.columnNames().stream())
            .distinct()
            .toList();
    List<SelectItem> stars =
        items.stream()
            .filter(item -> item.isDistinct() && item.findStar().isPresent())
            .sorted(Comparator.comparingInt(item -> getStartOffset(sql, item)))
            .toList();
    StringBuilder text = new StringBuilder(sql);
    for (SelectItem item : stars.reversed()) {
      SqlIdentifier star = item.findStar().orElseThrow();
      String qualifier =
          star.names.subList(0, star.names.size() - 1).stream()
              .map(name -> quoteName(name) + ".")
              .collect(Collectors.joining());
      SqlParserPos position = star.getParserPosition();
      text.replace(
          getStartOffset(sql, item),
          SqlParserUtil.lineColToIndex(sql, position.getEndLineNum(), position.getEndColumnNum())
              + 1,
          keyNames.stream()
              .filter(item.columnNames()::contains)
              .map(name -> qualifier + quoteName(name))
              .collect(Collectors.joining(", ")));
    }
    return text.toString();
  }

  private static int getStartOffset(String sql, SelectItem item) {
    SqlParserPos position = item.node().getParserPosition();
    return SqlParserUtil.lineColToIndex(sql, position.getLineNum(), position.getColumnNum());
  }

  private static String quoteName(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** Returns {@code sql} with {@code mapper} applied to the value of each string literal. */
  public static String mapStrings(String sql, UnaryOperator<String> mapper) {
    return TOKEN
        .matcher(sql)
        .replaceAll(token -> Matcher.quoteReplacement(mapToken(token.group(), mapper)));
  }

  private static String mapToken(String token, UnaryOperator<String> mapper) {
    if (!token.startsWith("'")) {
      return token;
    }
    String value = token.substring(1, token.length() - 1).replace("''", "'");
    return "'" + mapper.apply(value).replace("'", "''") + "'";
  }
}
