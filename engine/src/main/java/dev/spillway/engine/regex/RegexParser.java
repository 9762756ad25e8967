package dev.spillway.engine.regex;

import dev.spillway.engine.regex.RegexNode.Alternation;
import dev.spillway.engine.regex.RegexNode.Assertion;
import dev.spillway.engine.regex.RegexNode.Group;
import dev.spillway.engine.regex.RegexNode.Repetition;
import dev.spillway.engine.regex.RegexNode.Sequence;
import dev.spillway.engine.regex.RegexNode.Symbol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Parses the structure of a pattern that the JDK accepts: groups, alternatives and repetitions. It
 * only finds the end of each character class, escape and anchor, so the JDK gives those their
 * meaning.
 */
final class RegexParser {
  /** Bounds the recursion over the nodes. */
  private static final int MAX_DEPTH = 250;

  private static final List<String> FLAG_LETTERS = List.of("U", "d", "i", "m", "s", "u");

  private static final Pattern ESCAPE =
      Pattern.compile(
          """
          \\\\ (?: [pPxN] \\{ [^}]* } | [pPc] . | x .. | 0 (?: [0-3][0-7][0-7] | [0-7][0-7]? )
            | u[dD][89abAB].. \\\\u[dD][c-fC-F].. | u .... | . )
          """,
          Pattern.COMMENTS | Pattern.DOTALL);
  private static final Pattern QUANTIFIER = Pattern.compile("[*+?]|\\{(\\d+)(,(\\d+)?)?}");
  private static final Pattern GROUP_NAME = Pattern.compile("\\?P?<(\\w+)>");
  private static final Pattern NAME_OUTSIDE_JAVA =
      Pattern.compile("\\?(?:P<|<(?!\\p{Alpha}\\p{Alnum}*>))\\w+>");
  private static final Pattern FLAGS = Pattern.compile("\\?([-a-zA-Z]*)([:)])");
  private static final Pattern POSIX_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");

  private final ParsedRegex result;
  private final String text;
  private final Matcher token;
  private int position;

  /** The text without the group names before the position, since the JDK accepts fewer names. */
  private final StringBuilder jdkText;

  /** The active ones of the {@link #FLAG_LETTERS}, in that order. */
  private String flags = "";

  /** The capturing groups of a fixed length that are repeated. */
  private final BitSet repeatedFixedGroups = new BitSet();

  private RegexParser(String regex) {
    result = new ParsedRegex(regex);
    text = expandQuotations(regex);
    jdkText = new StringBuilder(text);
    token = ESCAPE.matcher(text);
  }

  static ParsedRegex parse(String regex) {
    RegexParser parser = new RegexParser(regex);
    // The parser needs valid text. Only it can tell a group name from the same text in a class.
    String javaText = NAME_OUTSIDE_JAVA.matcher(parser.text).replaceAll("?:");
    parser.checkWithJdk(javaText);
    parser.result.root = parser.parseAlternatives(0);
    parser.result.jdkText = parser.result.groupByName.isEmpty() ? regex : parser.jdkText.toString();
    if (!parser.result.jdkText.equals(javaText)) {
      parser.checkWithJdk(parser.result.jdkText);
    }
    return parser.result;
  }

  /** Replaces each character between {@code \Q} and {@code \E} by its escape. */
  private static String expandQuotations(String regex) {
    StringBuilder expanded = new StringBuilder();
    boolean isQuoted = false;
    int index = 0;
    while (index < regex.length()) {
      int codePoint = regex.codePointAt(index);
      int end = index + Character.charCount(codePoint);
      if (regex.startsWith(isQuoted ? "\\E" : "\\Q", index)) {
        isQuoted = !isQuoted;
        end++;
      } else if (isQuoted) {
        expanded.append("\\x{").append(Integer.toHexString(codePoint)).append('}');
      } else {
        end += regex.startsWith("\\\\", index) ? 1 : 0;
        expanded.append(regex, index, end);
      }
      index = end;
    }
    return expanded.toString();
  }

  private void checkWithJdk(String regex) {
    try {
      var _ = Pattern.compile(regex);
    } catch (PatternSyntaxException e) {
      throw createException(e.getDescription());
    }
  }

  private RegexNode parseAlternatives(int depth) {
    if (depth > MAX_DEPTH) {
      throw createException("groups are nested more than " + MAX_DEPTH + " deep");
    }
    List<RegexNode> alternatives = new ArrayList<>();
    int emptyCount = 0;
    do {
      alternatives.add(parseSequence(depth));
      emptyCount += alternatives.getLast().canBeEmpty() ? 1 : 0;
    } while (trySkip("|"));
    result.hasAmbiguousEmptyMatch |= emptyCount > 1;
    return alternatives.size() == 1
        ? alternatives.getFirst()
        : new Alternation(alternatives, emptyCount > 0);
  }

  private RegexNode parseSequence(int depth) {
    List<RegexNode> terms = new ArrayList<>();
    boolean canBeEmpty = true;
    boolean isFixed = true;
    boolean followsLiteral = false;
    while (position < text.length() && "|)".indexOf(text.charAt(position)) < 0) {
      int start = position;
      int firstGroup = result.groupCount + 1;
      RegexNode term = parseAtom(depth);
      if (trySkip(QUANTIFIER)) {
        if (text.charAt(start) == '(') {
          result.maxRepeatedGroupLength =
              Math.max(
                  result.maxRepeatedGroupLength, token.group().equals("?") ? 0 : position - start);
        }
        term = parseRepetition(term, firstGroup);
      }
      terms.add(term);
      boolean isLiteral = term instanceof Symbol && isLiteralStart(start);
      if (isLiteral && followsLiteral && flags.contains("i") && flags.contains("u")) {
        terms.subList(terms.size() - 2, terms.size()).replaceAll(RegexParser::convertToRun);
      }
      followsLiteral = isLiteral;
      canBeEmpty &= term.canBeEmpty();
      isFixed &= term.isFixed();
    }
    return new Sequence(terms, canBeEmpty, isFixed);
  }

  private boolean isLiteralStart(int start) {
    return text.charAt(start) == '\\'
        ? "dDhHpPsSvVwW".indexOf(text.charAt(start + 1)) < 0
        : ".[(".indexOf(text.charAt(start)) < 0;
  }

  /**
   * The JDK folds the case of consecutive literals by another rule than that of a single one: only
   * there does "ß" match its capital. So such a literal is tested as a run of two.
   */
  private static RegexNode convertToRun(RegexNode literal) {
    Symbol symbol = (Symbol) literal;
    String character = symbol.regex().substring(symbol.regex().indexOf(')') + 1);
    return symbol.copyCount() == 1 ? new Symbol(symbol.regex() + character, -1, 2) : symbol;
  }

  /** The token is the quantifier. The groups from {@code firstGroup} on are in {@code body}. */
  private RegexNode parseRepetition(RegexNode body, int firstGroup) {
    int minCount = token.group().equals("+") ? 1 : 0;
    int maxCount = token.group().equals("?") ? 1 : Repetition.UNBOUNDED;
    if (token.group(1) != null) {
      minCount = Integer.parseInt(token.group(1));
      if (token.group(2) == null) {
        maxCount = minCount;
      } else if (token.group(3) != null) {
        maxCount = Integer.parseInt(token.group(3));
      }
    }
    if (trySkip("+")) {
      throw createException("a possessive quantifier is not supported");
    }
    result.hasAmbiguousEmptyMatch |= body.canBeEmpty();
    if (minCount > 0 || maxCount > 1) {
      markUnreliableGroups(body, firstGroup);
    }
    // An empty match is the same each time.
    int countLimit = body.isFixed() && body.canBeEmpty() ? 1 : Repetition.UNBOUNDED;
    return new Repetition(
        body, Math.min(minCount, countLimit), Math.min(maxCount, countLimit), trySkip("?"));
  }

  /** See {@link ParsedRegex#isUnreliableGroup}. */
  private void markUnreliableGroups(RegexNode body, int firstGroup) {
    for (int group = firstGroup; group <= result.groupCount; group++) {
      if (body.isFixed() && !body.canBeEmpty() && body instanceof Group && group == firstGroup) {
        repeatedFixedGroups.set(group);
      } else if (body.isFixed() || repeatedFixedGroups.get(group)) {
        result.unreliableGroups.set(group);
      }
    }
  }

  private RegexNode parseAtom(int depth) {
    int start = position;
    if (trySkip("(")) {
      return parseGroup(depth);
    } else if (trySkip("[")) {
      skipClass();
      checkWithJdk(text.substring(start, position));
      return createClass(text.substring(start, position));
    } else if (trySkip(ESCAPE)) {
      return parseEscape(token.group());
    } else if (trySkip("^") || trySkip("$")) {
      String anchor = text.substring(start, position);
      return new Assertion(addFlags(anchor), anchor.equals("^") && !flags.contains("m"));
    } else if (trySkip(QUANTIFIER)) {
      throw createException("the quantifier " + token.group() + " has nothing to repeat");
    }
    int codePoint = text.codePointAt(position);
    position += Character.charCount(codePoint);
    String character = text.substring(start, position);
    return codePoint == '.' || flags.contains("i")
        ? createClass(character)
        : new Symbol(character, codePoint, 1);
  }

  private RegexNode parseEscape(String escape) {
    char letter = escape.charAt(1);
    if (letter == 'k' || (letter >= '1' && letter <= '9')) {
      throw createException("the backreference " + escape + " is not supported");
    } else if (letter == 'R') {
      throw createException("\\R is not supported; write (?:\\r\\n|\\v)");
    } else if (letter == 'G' || letter == 'X' || (letter == 'b' && trySkip("{g}"))) {
      throw createException("\\G, \\X and \\b{g} are not supported");
    }
    return "AbBzZ".indexOf(letter) >= 0
        ? new Assertion(addFlags(escape), letter == 'A')
        : createClass(escape);
  }

  private RegexNode parseGroup(int depth) {
    String outerFlags = flags;
    int number = 0;
    if (trySkip(FLAGS)) {
      setFlags(token.group(1));
      if (token.group(2).equals(")")) {
        if (trySkip(QUANTIFIER)) {
          throw createException("the quantifier " + token.group() + " has nothing to repeat");
        }
        return new Sequence(List.of(), true, true);
      }
    } else if (trySkip(GROUP_NAME)) {
      number = ++result.groupCount;
      if (result.groupByName.put(token.group(1), number) != null) {
        throw createException("two groups have the name " + token.group(1));
      }
      int removedLength = text.length() - jdkText.length();
      jdkText.delete(token.start() - removedLength, token.end() - removedLength);
    } else if (trySkip("?")) {
      throw createException(
          trySkip(">") ? "an atomic group is not supported" : "lookaround is not supported");
    } else {
      number = ++result.groupCount;
    }
    RegexNode body = parseAlternatives(depth + 1);
    position++;
    flags = outerFlags;
    return number == 0 ? body : new Group(number, body);
  }

  /** Applies letters such as {@code is-m}. The flag U includes u. */
  private void setFlags(String letters) {
    if (letters.contains("x") || letters.contains("c")) {
      throw createException("the flags x and c are not supported");
    }
    String[] addedAndRemoved = (letters.replace("U", "Uu") + "-").split("-", -1);
    StringBuilder activeLetters = new StringBuilder();
    for (String letter : FLAG_LETTERS) {
      if ((flags + addedAndRemoved[0]).contains(letter) && !addedAndRemoved[1].contains(letter)) {
        activeLetters.append(letter);
      }
    }
    flags = activeLetters.toString();
  }

  private String addFlags(String regex) {
    return flags.isEmpty() ? regex : "(?" + flags + (flags.contains("u") ? ")" : "-u)") + regex;
  }

  private Symbol createClass(String regex) {
    Symbol symbol = new Symbol(addFlags(regex), -1, 1);
    result.characterClasses.add(symbol.regex());
    return symbol;
  }

  /** Moves past the class whose opening bracket precedes the position, with its nested classes. */
  private void skipClass() {
    skipClassStart();
    int depth = 1;
    while (depth > 0 && position < text.length()) {
      if (trySkip(POSIX_CLASS)) {
        throw createException(
            token.group() + " is no POSIX class in Java; write a class such as \\p{Alpha}");
      } else if (trySkip("&&]") || trySkip("&&&")) {
        throw createException("the intersection && in a character class lacks its right side");
      } else if (trySkip("[")) {
        depth++;
        skipClassStart();
      } else if (trySkip("]")) {
        depth--;
      } else if (!trySkip(ESCAPE)) {
        position++;
      }
    }
  }

  /** A closing bracket is a member if it is the first. */
  private void skipClassStart() {
    trySkip("^");
    trySkip("]");
  }

  private boolean trySkip(String expected) {
    boolean isFound = text.startsWith(expected, position);
    position += isFound ? expected.length() : 0;
    return isFound;
  }

  /** Leaves the match in {@link #token}. */
  private boolean trySkip(Pattern expected) {
    return token.usePattern(expected).region(position, text.length()).lookingAt()
        && trySkip(token.group());
  }

  private PatternSyntaxException createException(String reason) {
    return new PatternSyntaxException(reason, result.text, -1);
  }
}
