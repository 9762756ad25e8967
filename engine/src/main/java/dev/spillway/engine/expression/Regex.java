package dev.spillway.engine.expression;

import com.google.re2j.Pattern;
import dev.spillway.engine.plan.PatternSize;
import dev.spillway.engine.vector.DataException;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression. RE2/J defines every result and failure. Not thread-safe. */
final class Regex {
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
        backtrackingSearch.setInput(input);
        return operation.apply(backtrackingSearch);
      } catch (DataException _) {
        // It exceeded a limit. RE2/J decides whether the row fails.
      }
    }
    re2Search.setInput(input);
    return operation.apply(re2Search);
  }

  private String replaceMatches(RegexSearch search, String input, String replacementText) {
    if (!search.findNext()) {
      return input;
    }
    if (lastReplacement == null || !lastReplacement.hasText(replacementText)) {
      lastReplacement = new RegexReplacement(replacementText, groupCount, groupByName);
    }
    StringBuilder output = new StringBuilder();
    int copiedEnd = 0;
    do {
      output.append(input, copiedEnd, search.getMatchStart());
      copiedEnd = search.getMatchEnd();
      lastReplacement.appendTo(output, search, input.length());
    } while (search.findNext());
    return output.append(input, copiedEnd, input.length()).toString();
  }
}
