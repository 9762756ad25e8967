package dev.spillway.engine.expression;

import com.google.re2j.Pattern;
import dev.spillway.engine.vector.DataException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression. RE2/J defines every result and failure. Not thread-safe. */
final class Regex {
  private final int groupCount;
  private final Re2Search re2Search;
  private final @Nullable BacktrackingSearch backtrackingSearch;
  private Replacement lastReplacement = new Replacement("", "", 0, true);

  /** {@code isCommon} states that both libraries expand {@code template} alike. */
  private record Replacement(String text, String template, long referenceCount, boolean isCommon) {}

  Regex(String regex, boolean mayBacktrack) {
    Pattern pattern = Pattern.compile(regex);
    groupCount = pattern.groupCount();
    re2Search = new Re2Search(pattern);
    backtrackingSearch =
        mayBacktrack
            ? BacktrackingSearch.tryCreate(regex, re2Search.getMaxUnmeteredLength())
            : null;
  }

  boolean hasMatch(String input) {
    return runSearch(input, true, RegexSearch::findNext);
  }

  @Nullable String extractGroup(String input, long group) {
    if (group < 0 || group > groupCount) {
      return null;
    }
    return this.<@Nullable String>runSearch(
        input, true, search -> search.findNext() ? search.getGroup((int) group) : null);
  }

  String replaceAll(String input, String replacementText) {
    if (!replacementText.equals(lastReplacement.text)) {
      lastReplacement = parseReplacement(replacementText);
    }
    return runSearch(
        input, lastReplacement.isCommon, search -> replaceMatches(search, input, lastReplacement));
  }

  private <T extends @Nullable Object> T runSearch(
      String input, boolean mayBacktrack, Function<RegexSearch, T> operation) {
    if (mayBacktrack && backtrackingSearch != null && backtrackingSearch.supportsInput(input)) {
      try {
        backtrackingSearch.setInput(input);
        return operation.apply(backtrackingSearch);
      } catch (DataException _) {
        // It exceeded a limit. RE2/J decides whether the row fails.
      }
    }
    re2Search.setInput(input);
    return operation.apply(re2Search);
  }

  private Replacement parseReplacement(String text) {
    long referenceCount = 0;
    boolean isCommon = true;
    for (int index = text.indexOf('$'); index >= 0; index = text.indexOf('$', index + 1)) {
      referenceCount++;
      int group = getDigit(text, index + 1);
      isCommon &= group >= 0 && group <= groupCount && getDigit(text, index + 2) < 0;
    }
    // A backslash escapes only a dollar sign.
    String template = text.replace("\\", "\\\\").replace("\\\\$", "\\$");
    return new Replacement(text, template, referenceCount, isCommon);
  }

  /** Returns the value of the ASCII digit at {@code index}, or -1. */
  private static int getDigit(String text, int index) {
    return index < text.length() ? "0123456789".indexOf(text.charAt(index)) : -1;
  }

  private static String replaceMatches(RegexSearch search, String input, Replacement replacement) {
    StringBuilder output = new StringBuilder();
    try {
      while (search.findNext()) {
        // One replacement can repeat the match many times, so check before it is built.
        StringFunctions.checkResultLength(
            (replacement.referenceCount - 1) * search.getMatchLength());
        search.appendReplacement(output, replacement.template);
        StringFunctions.checkResultLength(output.length() - input.length());
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new DataException("invalid replacement '" + replacement.text + "': " + e.getMessage());
    }
    search.appendTail(output);
    return output.toString();
  }
}
