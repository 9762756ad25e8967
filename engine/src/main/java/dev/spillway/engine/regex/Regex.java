package dev.spillway.engine.regex;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A compiled regular expression with the results of {@code java.util.regex}, except that no match
 * splits a surrogate pair. Not thread-safe.
 */
public final class Regex {
  /** A plan can have thousands of patterns, so none keeps a longer text after its search. */
  private static final int MAX_RETAINED_LENGTH = 256;

  private final ParsedRegex parsed;
  private final @Nullable BacktrackingSearch backtrackingSearch;

  /** Created at its first use, which most patterns never have. */
  private @Nullable LinearSearch linearSearch;

  private @Nullable RegexReplacement lastReplacement;

  public Regex(ParsedRegex parsed) {
    this(parsed, BacktrackingSearch.tryCreate(parsed));
  }

  Regex(ParsedRegex parsed, @Nullable BacktrackingSearch backtrackingSearch) {
    this.parsed = parsed;
    this.backtrackingSearch = backtrackingSearch;
  }

  public boolean hasMatch(String input) {
    return runSearch(input, RegexSearch::findNext);
  }

  public @Nullable String extractGroup(String input, long group) {
    if (group < 0 || group > parsed.groupCount) {
      return null;
    }
    return this.<@Nullable String>runSearch(
        input, search -> search.findNext() ? search.getGroup((int) group) : null);
  }

  public String replaceAll(String input, String replacementText) {
    return runSearch(input, search -> replaceMatches(search, input, replacementText));
  }

  private <T extends @Nullable Object> T runSearch(
      String input, Function<RegexSearch, T> operation) {
    if (backtrackingSearch != null && backtrackingSearch.supportsInput(input)) {
      try {
        return applySearch(backtrackingSearch, input, operation);
      } catch (RegexException _) {
        // It exceeded a limit. The linear search decides whether the row fails.
      }
    }
    if (linearSearch == null) {
      linearSearch = new LinearSearch(parsed);
    }
    return applySearch(linearSearch, input, operation);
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
      replacement = new RegexReplacement(replacementText, parsed);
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
