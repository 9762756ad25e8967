package dev.spillway.engine.regex;

import dev.spillway.engine.regex.RegexNode.Alternation;
import dev.spillway.engine.regex.RegexNode.Assertion;
import dev.spillway.engine.regex.RegexNode.Group;
import dev.spillway.engine.regex.RegexNode.Repetition;
import dev.spillway.engine.regex.RegexNode.Sequence;
import dev.spillway.engine.regex.RegexNode.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The instructions of a pattern for {@link LinearSearch}. Execution starts at index 0, and
 * continues with the next instruction unless the operation says otherwise. {@code a|b} is {@code 0:
 * PREFER_NEXT 3, 1: SYMBOL a, 2: JUMP 4, 3: SYMBOL b, 4: MATCH}.
 */
final class RegexProgram {
  enum Operation {
    /** Consumes a character that the symbol with the argument's index matches. */
    SYMBOL,
    MATCH,
    /** Continues only if the assertion with the argument's index holds. */
    ASSERTION,
    JUMP,
    /** Tries the next instruction, and then the one at the argument. */
    PREFER_NEXT,
    /** Tries the instruction at the argument, and then the next one. */
    PREFER_TARGET,
    GROUP_START,
    GROUP_END,
    /** Starts an iteration that can be empty. */
    ITERATION_START,
    /** Jumps to the argument, after the repetition, if the iteration was empty. */
    ITERATION_END
  }

  static final class Instruction {
    final Operation operation;
    int argument;

    /**
     * The first of this instruction's states: it has one more for each enclosing ITERATION_START.
     */
    final int firstState;

    private Instruction(Operation operation, int argument, int firstState) {
      this.operation = operation;
      this.argument = argument;
      this.firstState = firstState;
    }
  }

  final List<Instruction> instructions = new ArrayList<>();
  final List<SymbolMatcher> symbols = new ArrayList<>();
  final List<Matcher> assertions = new ArrayList<>();
  int stateCount;

  private final Map<String, Integer> indexByLeafRegex = new HashMap<>();
  private int iterationDepth;

  RegexProgram(RegexNode root) {
    addNode(root);
    addInstruction(Operation.MATCH, 0);
  }

  private void addNode(RegexNode node) {
    // A pattern switch would generate a class, which delays the first search of a worker.
    if (node instanceof Symbol symbol) {
      if (indexByLeafRegex.putIfAbsent(symbol.regex(), symbols.size()) == null) {
        symbols.add(new SymbolMatcher(symbol));
      }
      addInstruction(Operation.SYMBOL, indexByLeafRegex.getOrDefault(symbol.regex(), -1));
    } else if (node instanceof Assertion(String regex, var _)) {
      if (indexByLeafRegex.putIfAbsent(regex, assertions.size()) == null) {
        assertions.add(
            Pattern.compile(regex)
                .matcher("")
                .useTransparentBounds(true)
                .useAnchoringBounds(false));
      }
      addInstruction(Operation.ASSERTION, indexByLeafRegex.getOrDefault(regex, -1));
    } else if (node instanceof Sequence sequence) {
      for (RegexNode term : sequence.terms()) {
        addNode(term);
      }
    } else if (node instanceof Group group) {
      addInstruction(Operation.GROUP_START, group.number());
      addNode(group.body());
      addInstruction(Operation.GROUP_END, group.number());
    } else if (node instanceof Alternation alternation) {
      addAlternatives(alternation.alternatives());
    } else {
      addRepetition((Repetition) node);
    }
  }

  private void addAlternatives(List<RegexNode> alternatives) {
    List<Instruction> exits = new ArrayList<>();
    for (RegexNode alternative : alternatives.subList(0, alternatives.size() - 1)) {
      Instruction split = addInstruction(Operation.PREFER_NEXT, -1);
      addNode(alternative);
      exits.add(addInstruction(Operation.JUMP, -1));
      split.argument = instructions.size();
    }
    addNode(alternatives.getLast());
    resolveExits(exits);
  }

  private void addRepetition(Repetition repetition) {
    List<Instruction> exits = new ArrayList<>();
    int iterationStart = 0;
    for (int copy = 0; copy < repetition.getCopyCount(); copy++) {
      if (copy >= repetition.minCount()) {
        exits.add(
            addInstruction(
                repetition.isLazy() ? Operation.PREFER_TARGET : Operation.PREFER_NEXT, -1));
      }
      iterationStart = instructions.size();
      if (repetition.hasEmptyIterations()) {
        addInstruction(Operation.ITERATION_START, 0);
        iterationDepth++;
        addNode(repetition.body());
        exits.add(addInstruction(Operation.ITERATION_END, -1));
        iterationDepth--;
      } else {
        addNode(repetition.body());
      }
    }
    if (repetition.maxCount() == Repetition.UNBOUNDED) {
      addInstruction(
          repetition.isLazy() ? Operation.PREFER_NEXT : Operation.PREFER_TARGET, iterationStart);
    }
    resolveExits(exits);
  }

  private void resolveExits(List<Instruction> exits) {
    for (Instruction exit : exits) {
      exit.argument = instructions.size();
    }
  }

  private Instruction addInstruction(Operation operation, int argument) {
    Instruction instruction = new Instruction(operation, argument, stateCount);
    stateCount += 1 + iterationDepth;
    instructions.add(instruction);
    return instruction;
  }
}
