package dev.spillway.engine.regex.migration;

import dev.spillway.engine.regex.ParsedRegex;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * Converts the patterns of plan formats 1 to 3, which have RE2's syntax. What only RE2 can spell
 * keeps its meaning, and so do LIKE and the case folding of letters outside ASCII. Anything else
 * takes Java's meaning, as its statement has today.
 */
public final class Re2Patterns {
  private static final String ESCAPE = "\\\\(?:[pPx]\\{[^}]*}|[0-7]{1,3}|.)";
  private static final String POSIX_CLASS = "\\[:\\^?[a-z]+:]";
  private static final Pattern CLASS_TOKEN =
      Pattern.compile(ESCAPE + "|" + POSIX_CLASS + "|[\\[&]", Pattern.DOTALL);
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\\\Q .*? (?: \\\\E | \\z ) | %1$s | (?<class> \\[ \\^? ]? (?: %1$s | %2$s | [^]] )*+ ] )
            | \\( (?: \\?P?< \\w+ > | \\? (?<flags> [-imsU]* ) [:)] )?
            | (?<quantifier> [*+?] | \\{ (?: 0 | [1-9]\\d* ) (?: , (?: 0 | [1-9]\\d* )? )? } ) \\??
            | [){$]
          """
              .formatted(ESCAPE, POSIX_CLASS),
          Pattern.COMMENTS | Pattern.DOTALL);

  private final String stored;
  private final boolean escapesBrackets;
  private final boolean isLike;

  /**
   * RE2's flag U swaps greedy and lazy quantifiers. The deque has its value outside each open
   * group.
   */
  private boolean isUngreedy;

  private final Deque<Boolean> outerUngreedyFlags = new ArrayDeque<>();

  private Re2Patterns(String stored, boolean escapesBrackets) {
    this.stored = stored;
    this.escapesBrackets = escapesBrackets;
    isLike = (stored.startsWith("(?s)^") || stored.startsWith("(?is)^")) && stored.endsWith("$");
  }

  /** Returns null if {@link ParsedRegex} accepts no reading of {@code stored}. */
  public static @Nullable String tryConvert(String stored) {
    // A bracket in a class starts a nested class if Java can read it so, and is a member otherwise.
    String regex = new Re2Patterns(stored, false).tryConvertTokens();
    return regex != null ? regex : new Re2Patterns(stored, true).tryConvertTokens();
  }

  private @Nullable String tryConvertTokens() {
    String regex =
        TOKEN.matcher(stored).replaceAll(token -> Matcher.quoteReplacement(convertToken(token)));
    try {
      return ParsedRegex.parse(regex).getText();
    } catch (PatternSyntaxException _) {
      return null;
    }
  }

  private String convertToken(MatchResult token) {
    String text = token.group();
    if (token.group("class") != null) {
      return "["
          + CLASS_TOKEN
              .matcher(text.substring(1))
              .replaceAll(member -> Matcher.quoteReplacement(convertClassMember(member.group())));
    }
    String quantifier = token.group("quantifier");
    if (quantifier != null) {
      return quantifier + (text.equals(quantifier) == isUngreedy ? "?" : "");
    }
    return switch (text.charAt(0)) {
      case '(' -> convertGroupStart(token);
      case ')' -> {
        isUngreedy = !outerUngreedyFlags.isEmpty() && outerUngreedyFlags.pop();
        yield text;
      }
      case '{' -> "\\{";
      case '$' -> isLike && token.end() == stored.length() ? "\\z" : text;
      default -> convertEscape(text);
    };
  }

  private String convertGroupStart(MatchResult token) {
    if (!token.group().endsWith(")")) {
      outerUngreedyFlags.push(isUngreedy);
    }
    String flags = token.group("flags");
    if (flags == null) {
      return token.group();
    }
    if (flags.contains("U")) {
      isUngreedy = !flags.matches(".*-.*U.*");
    }
    boolean foldsUnicode = isLike || stored.contains("\\x") || !stored.matches("\\p{ASCII}*");
    return token.group().replace("U", "").replace("i", foldsUnicode ? "iu" : "i");
  }

  private String convertClassMember(String member) {
    if (member.length() == 1) {
      return escapesBrackets ? "\\" + member : member;
    } else if (member.startsWith("\\")) {
      return convertEscape(member);
    }
    boolean isNegated = member.contains("^");
    String name = member.replaceAll("\\W", "");
    return switch (name) {
      case "word" -> isNegated ? "\\W" : "\\w";
      case "ascii" -> formatProperty(isNegated, "ASCII");
      case "xdigit" -> formatProperty(isNegated, "XDigit");
      default ->
          formatProperty(isNegated, Character.toUpperCase(name.charAt(0)) + name.substring(1));
    };
  }

  private static String convertEscape(String escape) {
    if (escape.matches("\\\\[0-7]+")) {
      return "\\x{" + Integer.toHexString(Integer.parseInt(escape.substring(1), 8)) + "}";
    } else if (!escape.matches("\\\\[pP]\\{.*")) {
      return escape;
    }
    boolean isNegated = escape.startsWith("\\P") != escape.contains("^");
    String name = escape.substring(2).replaceAll("\\W", "");
    if (name.equals("Any")) {
      return formatProperty(isNegated, "all");
    }
    boolean isCategory = name.matches("[CLMNPSZ][a-z]?");
    return formatProperty(isNegated, isCategory ? name : "Is" + name);
  }

  private static String formatProperty(boolean isNegated, String name) {
    return (isNegated ? "\\P{" : "\\p{") + name + "}";
  }
}
