package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.ViewDefinition;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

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
            .map(output -> "`" + output.name().replace("`", "``") + "`")
            .collect(Collectors.joining(", "));
    return "%s SELECT %s FROM (%s)"
        .formatted(sql.substring(0, queryOffset), names, sql.substring(queryOffset).strip());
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
