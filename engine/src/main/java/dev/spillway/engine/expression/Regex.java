package dev.spillway.engine.expression;

import com.google.re2j.Pattern;
import dev.spillway.engine.plan.PatternSize;
import dev.spillway.engine.vector.DataException;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression. RE2/J defines every result and failure. Not thread-safe. */
final class Regex {
  /** A plan can have thousands of patterns, so none keeps a longer text after its search. */
  private static final int MAX_RETAINED_LENGTH = 256;

  private final int groupCount;
  private final long byteCount;
  private final Re2Search re2Search;
  private final @Nullable BacktrackingSearch backtrackingSearch;
  private final Map<String, Integer> groupByName;
  private @Nullable RegexReplacement lastReplacement;

  Regex(String regex, boolean mayBacktrack) {
    Pattern pattern = Pattern.compile(regex);
    groupCount = pattern.groupCount();
    byteCount = PatternSize.estimateBytes(pattern);
    groupByName = pattern.namedGroups();
    re2Search = new Re2Search(pattern);
    backtrackingSearch =
        mayBacktrack
            ? BacktrackingSearch.tryCreate(regex, re2Search.getMaxUnmeteredLength())
            : null;
  }

  long estimateBytes() {
    return byteCount;
  }

  boolean hasMatch(String input) {
    return runSearch(input, RegexSearch::findNext);
  }

  @Nullable String extractGroup(String input, long group) {
    if (group < 0 || group > groupCount) {
      return null;
    }
    return this.<@Nullable String>runSearch(
        input, search -> search.findNext() ? search.getGroup((int) group) : null);
  }

  String replaceAll(String input, String replacementText) {
    return runSearch(input, search -> replaceMatches(search, input, replacementText));
  }

  private <T extends @Nullable Object> T runSearch(
      String input, Function<RegexSearch, T> operation) {
    if (backtrackingSearch != null && backtrackingSearch.supportsInput(input)) {
      try {
        return applySearch(backtrackingSearch, input, operation);
      } catch (DataException _) {
        // It exceeded a limit. RE2/J decides whether the row fails.
      }
    }
    return applySearch(re2Search, input, operation);
  }

  private static <T extends @Nullable Object> T applySearch(
      RegexSearch search, String input, Function<RegexSearch, T> operation) {
    search.setInput(input);
    try {
      return operation.apply(search);
    } finally {
      if (input.length() > MAX_RETAINED_LENGTH) {
        search.setInput("");
      }
    }
  }

  private String replaceMatches(RegexSearch search, String input, String replacementText) {
    if (!search.findNext()) {
      return input;
    }
    RegexReplacement replacement = lastReplacement;
    if (replacement == null || !replacement.hasText(replacementText)) {
      replacement = new RegexReplacement(replacementText, groupCount, groupByName);
      lastReplacement = replacementText.length() > MAX_RETAINED_LENGTH ? null : replacement;
    }
    StringBuilder output = new StringBuilder();
    int copiedEnd = 0;
    do {
      output.append(input, copiedEnd, search.getMatchStart());
      copiedEnd = search.getMatchEnd();
      replacement.appendTo(output, search, input.length());
    } while (search.findNext());
    return output.append(input, copiedEnd, input.length()).toString();
  }
}
