package dev.spillway.engine.regex;

import java.util.List;
import java.util.Set;

/**
 * The structure of a pattern. Its leaves are patterns of {@code java.util.regex} with their flags.
 */
sealed interface RegexNode {
  /** Returns whether some match consumes no character. */
  boolean canBeEmpty();

  /** Returns whether the node has neither alternatives nor a variable number of repetitions. */
  boolean isFixed();

  /**
   * Returns the size that limits apply to, which is proportional to the work per character.
   *
   * @param weight the cost of one instruction here, which grows in nested repetitions of an empty
   *     match
   */
  double countInstructions(int weight);

  /** Adds the characters with which a match can start past index 0 of the input. */
  void addFirstCharacters(Set<Symbol> symbols);

  /**
   * One character of the input.
   *
   * @param codePoint the only one that matches, or -1 if {@code regex} decides
   * @param copyCount {@code regex} is tested on this many copies of a character
   */
  record Symbol(String regex, int codePoint, int copyCount) implements RegexNode {
    @Override
    public boolean canBeEmpty() {
      return false;
    }

    @Override
    public boolean isFixed() {
      return true;
    }

    @Override
    public double countInstructions(int weight) {
      return 1;
    }

    @Override
    public void addFirstCharacters(Set<Symbol> symbols) {
      symbols.add(this);
    }
  }

  /** A condition on a position, such as {@code $}. */
  record Assertion(String regex, boolean isInputStart) implements RegexNode {
    @Override
    public boolean canBeEmpty() {
      return true;
    }

    @Override
    public boolean isFixed() {
      return true;
    }

    @Override
    public double countInstructions(int weight) {
      return Math.max(1, weight);
    }

    @Override
    public void addFirstCharacters(Set<Symbol> symbols) {}
  }

  record Sequence(List<RegexNode> terms, boolean canBeEmpty, boolean isFixed) implements RegexNode {
    @Override
    public double countInstructions(int weight) {
      double count = 0;
      for (RegexNode term : terms) {
        count += term.countInstructions(weight);
      }
      return count;
    }

    @Override
    public void addFirstCharacters(Set<Symbol> symbols) {
      for (RegexNode term : terms) {
        term.addFirstCharacters(symbols);
        if (!term.canBeEmpty() || (term instanceof Assertion assertion && assertion.isInputStart)) {
          return;
        }
      }
    }
  }

  /** Two or more alternatives, the preferred one first. */
  record Alternation(List<RegexNode> alternatives, boolean canBeEmpty) implements RegexNode {
    @Override
    public boolean isFixed() {
      return false;
    }

    @Override
    public double countInstructions(int weight) {
      double count = (alternatives.size() - 1.0) * Math.max(1, weight);
      for (RegexNode alternative : alternatives) {
        count += alternative.countInstructions(weight);
      }
      return count;
    }

    @Override
    public void addFirstCharacters(Set<Symbol> symbols) {
      for (RegexNode alternative : alternatives) {
        alternative.addFirstCharacters(symbols);
      }
    }
  }

  /** A capturing group. */
  record Group(int number, RegexNode body) implements RegexNode {
    @Override
    public boolean canBeEmpty() {
      return body.canBeEmpty();
    }

    @Override
    public boolean isFixed() {
      return body.isFixed();
    }

    @Override
    public double countInstructions(int weight) {
      return 2.0 * Math.max(1, weight) + body.countInstructions(weight);
    }

    @Override
    public void addFirstCharacters(Set<Symbol> symbols) {
      body.addFirstCharacters(symbols);
    }
  }

  record Repetition(RegexNode body, int minCount, int maxCount, boolean isLazy)
      implements RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** Returns whether an iteration can be empty, which ends the repetition in Java. */
    boolean hasEmptyIterations() {
      return maxCount > 1 && body.canBeEmpty();
    }

    /** Returns how often a program holds the body. */
    int getCopyCount() {
      return maxCount == UNBOUNDED ? Math.max(1, minCount) : maxCount;
    }

    @Override
    public boolean canBeEmpty() {
      return minCount == 0 || body.canBeEmpty();
    }

    @Override
    public boolean isFixed() {
      return minCount == maxCount && body.isFixed();
    }

    @Override
    public double countInstructions(int weight) {
      if (maxCount == 0) {
        return 0;
      }
      double splitCount = maxCount == UNBOUNDED ? 1 : maxCount - minCount;
      return splitCount * Math.max(1, weight)
          + getCopyCount() * body.countInstructions(hasEmptyIterations() ? weight + 1 : weight);
    }

    @Override
    public void addFirstCharacters(Set<Symbol> symbols) {
      body.addFirstCharacters(symbols);
    }
  }
}
