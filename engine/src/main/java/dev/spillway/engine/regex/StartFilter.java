package dev.spillway.engine.regex;

import dev.spillway.engine.regex.RegexNode.Symbol;
import java.util.HashSet;
import java.util.Set;

/** Skips the ASCII characters with which no match can start. */
final class StartFilter {
  private final boolean[] canBeFirst = new boolean[SymbolMatcher.ASCII_SIZE];
  private final boolean canBeEmpty;
  private final boolean isAnchored;

  StartFilter(RegexNode root) {
    canBeEmpty = root.canBeEmpty();
    Set<Symbol> symbols = listFirstSymbols(root);
    isAnchored = symbols.isEmpty();
    for (Symbol symbol : symbols) {
      SymbolMatcher matcher = new SymbolMatcher(symbol);
      for (int character = 0; character < canBeFirst.length; character++) {
        canBeFirst[character] = canBeFirst[character] || matcher.matches(character);
      }
    }
  }

  static Set<Symbol> listFirstSymbols(RegexNode root) {
    Set<Symbol> symbols = new HashSet<>();
    root.addFirstCharacters(symbols);
    return symbols;
  }

  /**
   * Returns the first index from {@code start} on at which a match may begin, or the input's
   * length.
   */
  int findCandidate(String input, int start) {
    if (start == 0 || canBeEmpty) {
      return start;
    }
    for (int index = start; !isAnchored && index < input.length(); index++) {
      char character = input.charAt(index);
      if (character >= canBeFirst.length || canBeFirst[character]) {
        return index;
      }
    }
    return input.length();
  }
}
