package dev.spillway.engine.regex;

import dev.spillway.engine.regex.RegexNode.Symbol;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Asks the JDK whether a code point matches a {@link Symbol}, and caches the answers. */
final class SymbolMatcher {
  static final int ASCII_SIZE = 128;

  private final int onlyCodePoint;
  private final int copyCount;
  private final @Nullable Matcher matcher;

  /** Holds twice a code point, plus 1 if it matches, at the index of its lowest bits. */
  private final int[] cache;

  SymbolMatcher(Symbol symbol) {
    onlyCodePoint = symbol.codePoint();
    copyCount = symbol.copyCount();
    matcher = onlyCodePoint < 0 ? Pattern.compile(symbol.regex()).matcher("") : null;
    cache = new int[matcher == null ? 0 : ASCII_SIZE];
    Arrays.fill(cache, -1);
  }

  boolean matches(int codePoint) {
    if (matcher == null) {
      return codePoint == onlyCodePoint;
    }
    int index = codePoint & (ASCII_SIZE - 1);
    if (cache[index] >> 1 != codePoint) {
      cache[index] =
          codePoint << 1
              | (matcher.reset(Character.toString(codePoint).repeat(copyCount)).matches() ? 1 : 0);
    }
    return (cache[index] & 1) != 0;
  }
}
