package dev.spillway.engine.regex;

import dev.spillway.engine.regex.RegexProgram.Instruction;
import dev.spillway.engine.regex.RegexProgram.Operation;
import java.util.Arrays;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * Finds the matches of {@code java.util.regex} without backtracking, by Pike's algorithm: all
 * attempts, called threads, advance together through the input. One match is linear in the input,
 * but all matches can be quadratic.
 *
 * <p>Threads are listed in the order in which backtracking would try them. Two threads with the
 * same state at the same position have the same future, so only the first is kept. A state is an
 * instruction, and the number of enclosing iterations that have consumed nothing so far, because
 * Java ends a repetition after such an iteration. For {@code a|ab} on "ab", both alternatives
 * consume "a". The first then matches, which drops the second.
 *
 * <p>A thread records the bounds of one group, so reading a group repeats the search on its match.
 */
final class LinearSearch implements RegexSearch {
  /**
   * Bounds the positions visited times the instructions, and separately the reads of assertions.
   */
  private static final long MAX_STEP_COUNT = 500_000_000;

  // The fields of a thread. On the stack, the second is the number of empty iterations instead.
  private static final int INSTRUCTION = 0;
  private static final int MATCH_START = 1;
  private static final int GROUP_START = 2;
  private static final int GROUP_END = 3;
  private static final int THREAD_SIZE = 4;

  private final Instruction[] instructions;
  private final SymbolMatcher[] symbols;
  private final Matcher[] assertions;
  private final StartFilter startFilter;
  private final long maxPositionCount;

  private int[] threads = new int[4 * THREAD_SIZE];
  private int threadsEnd;
  private int[] previousThreads = new int[4 * THREAD_SIZE];

  /** The branches that {@link #addThreads} has yet to follow. */
  private int[] stack = new int[4 * THREAD_SIZE];

  /** Changes with the position, which invalidates the entries of the following arrays. */
  private long generation;

  private final long[] generationByState;
  private final long[] generationByAssertion;
  private final boolean[] resultByAssertion;

  private String input = "";
  private long remainingPositionCount;
  private int searchStart;
  private int recordedGroup;
  private final int[] matchedThread = new int[THREAD_SIZE];
  private int matchEnd;

  LinearSearch(ParsedRegex regex) {
    RegexProgram program = new RegexProgram(regex.root);
    instructions = program.instructions.toArray(new Instruction[0]);
    symbols = program.symbols.toArray(new SymbolMatcher[0]);
    assertions = program.assertions.toArray(new Matcher[0]);
    startFilter = new StartFilter(regex.root);
    maxPositionCount = MAX_STEP_COUNT / regex.countInstructions();
    generationByState = new long[program.stateCount];
    generationByAssertion = new long[assertions.length];
    resultByAssertion = new boolean[assertions.length];
  }

  /** Returns the length of input up to which even a quadratic search is within the limit. */
  static int getMaxUnlimitedLength(ParsedRegex regex) {
    return (int) Math.sqrt((double) MAX_STEP_COUNT / regex.countInstructions());
  }

  @Override
  public void setInput(String input) {
    this.input = input;
    searchStart = 0;
    remainingPositionCount = maxPositionCount;
    MeteredText text = new MeteredText(input, MAX_STEP_COUNT);
    for (Matcher assertion : assertions) {
      assertion.reset(text);
    }
  }

  @Override
  public boolean findNext() {
    recordedGroup = 0;
    if (searchStart > input.length() || !runThreads(searchStart, input.length())) {
      return false;
    }
    searchStart = matchEnd == getMatchStart() ? getNextPosition(matchEnd) : matchEnd;
    return true;
  }

  @Override
  public int getMatchStart() {
    return matchedThread[MATCH_START];
  }

  @Override
  public int getMatchEnd() {
    return matchEnd;
  }

  @Override
  public @Nullable String getGroup(int group) {
    if (group == 0) {
      return input.substring(getMatchStart(), matchEnd);
    }
    if (group != recordedGroup) {
      recordedGroup = group;
      runThreads(getMatchStart(), matchEnd);
    }
    int start = matchedThread[GROUP_START];
    return start < 0 ? null : input.substring(start, matchedThread[GROUP_END]);
  }

  private int getNextPosition(int position) {
    return position
        + (position < input.length() ? Character.charCount(input.codePointAt(position)) : 1);
  }

  /**
   * Finds the preferred match from {@code start} to {@code end}, and returns whether there is one.
   */
  private boolean runThreads(int start, int end) {
    boolean isMatched = false;
    threadsEnd = 0;
    int position = start;
    while (position <= end && (threadsEnd > 0 || !isMatched)) {
      if (threadsEnd == 0) {
        position = startFilter.findCandidate(input, position);
        generation++;
      }
      if (!isMatched && (recordedGroup == 0 || position == start)) {
        addThreads(0, position, position, -1, -1);
      }
      if (--remainingPositionCount < 0) {
        throw MeteredText.createException(input.length());
      }
      int nextPosition = getNextPosition(position);
      isMatched |= advanceThreads(position, nextPosition);
      position = nextPosition;
    }
    return isMatched;
  }

  /** Consumes the character at {@code position}. Returns whether a thread has matched before it. */
  private boolean advanceThreads(int position, int nextPosition) {
    int[] current = threads;
    int currentEnd = threadsEnd;
    threads = previousThreads;
    previousThreads = current;
    threadsEnd = 0;
    generation++;
    int codePoint = position < input.length() ? input.codePointAt(position) : -1;
    for (int offset = 0; offset < currentEnd; offset += THREAD_SIZE) {
      int index = current[offset + INSTRUCTION];
      Instruction instruction = instructions[index];
      if (instruction.operation == Operation.MATCH) {
        System.arraycopy(current, offset, matchedThread, 0, THREAD_SIZE);
        matchEnd = position;
        return true;
      }
      if (codePoint >= 0 && symbols[instruction.argument].matches(codePoint)) {
        addThreads(
            index + 1,
            nextPosition,
            current[offset + MATCH_START],
            current[offset + GROUP_START],
            current[offset + GROUP_END]);
      }
    }
    return false;
  }

  /**
   * Appends a thread for each SYMBOL or MATCH that follows {@code firstIndex} without consuming
   * input.
   */
  private void addThreads(
      int firstIndex, int position, int matchStart, int firstGroupStart, int firstGroupEnd) {
    int index = firstIndex;
    int emptyCount = 0;
    int groupStart = firstGroupStart;
    int groupEnd = firstGroupEnd;
    int stackEnd = 0;
    while (true) {
      Instruction instruction = instructions[index];
      Operation operation = instruction.operation;
      int argument = instruction.argument;
      boolean isThread = operation == Operation.SYMBOL || operation == Operation.MATCH;
      int state = instruction.firstState + (isThread ? 0 : emptyCount);
      int nextIndex = -1;
      if (generationByState[state] != generation) {
        generationByState[state] = generation;
        nextIndex = index + 1;
        switch (operation) {
          case SYMBOL, MATCH -> {
            threads = appendEntry(threads, threadsEnd, index, matchStart, groupStart, groupEnd);
            threadsEnd += THREAD_SIZE;
            nextIndex = -1;
          }
          case ASSERTION -> nextIndex = testAssertion(argument, position) ? nextIndex : -1;
          case JUMP -> nextIndex = argument;
          case PREFER_NEXT, PREFER_TARGET -> {
            int laterIndex = operation == Operation.PREFER_NEXT ? argument : nextIndex;
            nextIndex = operation == Operation.PREFER_NEXT ? nextIndex : argument;
            stack = appendEntry(stack, stackEnd, laterIndex, emptyCount, groupStart, groupEnd);
            stackEnd += THREAD_SIZE;
          }
          case GROUP_START -> groupStart = argument == recordedGroup ? position : groupStart;
          case GROUP_END -> groupEnd = argument == recordedGroup ? position : groupEnd;
          case ITERATION_START -> emptyCount++;
          case ITERATION_END -> {
            if (emptyCount > 0) {
              emptyCount--;
              nextIndex = argument;
            }
          }
        }
      }
      if (nextIndex >= 0) {
        index = nextIndex;
      } else if (stackEnd == 0) {
        return;
      } else {
        stackEnd -= THREAD_SIZE;
        index = stack[stackEnd + INSTRUCTION];
        emptyCount = stack[stackEnd + MATCH_START];
        groupStart = stack[stackEnd + GROUP_START];
        groupEnd = stack[stackEnd + GROUP_END];
      }
    }
  }

  /** Returns {@code entries}, or a larger copy, with a thread's fields at {@code offset}. */
  private static int[] appendEntry(
      int[] entries, int offset, int index, int matchStart, int groupStart, int groupEnd) {
    int[] target = offset < entries.length ? entries : Arrays.copyOf(entries, 2 * offset);
    target[offset + INSTRUCTION] = index;
    target[offset + MATCH_START] = matchStart;
    target[offset + GROUP_START] = groupStart;
    target[offset + GROUP_END] = groupEnd;
    return target;
  }

  private boolean testAssertion(int assertion, int position) {
    if (generationByAssertion[assertion] != generation) {
      generationByAssertion[assertion] = generation;
      resultByAssertion[assertion] =
          assertions[assertion].region(position, input.length()).lookingAt();
    }
    return resultByAssertion[assertion];
  }
}
