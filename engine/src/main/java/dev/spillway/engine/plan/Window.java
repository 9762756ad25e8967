package dev.spillway.engine.plan;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The windows of a view. Time is divided into <em>steps</em>, and exactly one window ends at the
 * end of each step, so a window's end identifies it. A window consists of whole steps.
 *
 * <p>With a step of 1 s and a size of 3 s, the windows that end at 4, 5, 6 and 7 s start at 1, 2, 3
 * and 4 s for {@link Kind#HOP}, and at 3, 3, 3 and 6 s for {@link Kind#CUMULATE}.
 *
 * @param sizeMillis the length of the longest window; a multiple of {@code stepMillis}
 * @param offsetMillis the start of some window. It is reduced to the first one from the epoch on
 * @param eventTime the record expression of the window's time, unless that is the arrival time
 * @param assignment present only in the window of a {@link Collector}
 * @param isInherited whether the windows are those of inner views, whose rows cover them wholly.
 *     Each step then has only its own input
 */
public record Window(
    Kind kind,
    long sizeMillis,
    long stepMillis,
    long offsetMillis,
    Optional<Expression> eventTime,
    Optional<StepAssignment> assignment,
    boolean isInherited) {
  /** The longest TUMBLE that is merged from its panes at its end, without running state. */
  private static final long MAX_STATELESS_MILLIS = 60_000;

  /** The first plan format with other windows than TUMBLE. */
  private static final int KIND_VERSION = 4;

  /** The ordinals are part of the plan encoding. */
  public enum Kind {
    TUMBLE,
    HOP,
    CUMULATE,
    /**
     * Each window starts at the epoch, and its {@code sizeMillis} is that of a step. Only an
     * <em>updating view</em> has it, whose HAVING selects the groups with input in the last step.
     */
    UNBOUNDED
  }

  /** Bounded windows of a single step are always of the kind {@link Kind#TUMBLE}. */
  public Window {
    if (stepMillis < 1
        || sizeMillis < stepMillis
        || sizeMillis % stepMillis != 0
        || ((kind == Kind.TUMBLE || kind == Kind.UNBOUNDED) && sizeMillis != stepMillis)) {
      throw new IllegalArgumentException(
          "%s cannot have sizeMillis %d and stepMillis %d".formatted(kind, sizeMillis, stepMillis));
    }
    kind = sizeMillis == stepMillis && kind != Kind.UNBOUNDED ? Kind.TUMBLE : kind;
    offsetMillis = Math.floorMod(offsetMillis, kind == Kind.HOP ? stepMillis : sizeMillis);
  }

  /** Creates windows of arrival time. */
  public Window(Kind kind, long sizeMillis, long stepMillis, long offsetMillis) {
    this(kind, sizeMillis, stepMillis, offsetMillis, Optional.empty(), Optional.empty(), false);
  }

  /** Returns the same windows for a view that reads the rows of these. */
  public Window toInherited() {
    return new Window(
        kind, sizeMillis, stepMillis, offsetMillis, Optional.empty(), Optional.empty(), true);
  }

  public static Window tumble(long sizeMillis) {
    return new Window(Kind.TUMBLE, sizeMillis, sizeMillis, 0);
  }

  public static Window unbounded(long stepMillis) {
    return new Window(Kind.UNBOUNDED, stepMillis, stepMillis, 0);
  }

  public boolean isUnbounded() {
    return kind == Kind.UNBOUNDED;
  }

  public Window withEventTime(Optional<Expression> time) {
    return new Window(kind, sizeMillis, stepMillis, offsetMillis, time, assignment, isInherited);
  }

  Window withAssignment(StepAssignment steps) {
    return new Window(
        kind, sizeMillis, stepMillis, offsetMillis, eventTime, Optional.of(steps), isInherited);
  }

  public boolean isByEventTime() {
    return eventTime.isPresent();
  }

  /** Returns the event time that its view or its collector reads. */
  public Optional<Expression> findTimeExpression() {
    return assignment.isPresent() ? assignment.get().window().eventTime : eventTime;
  }

  /** Returns a copy with {@code mapper} applied to {@link #findTimeExpression}. */
  Window mapTimeExpression(UnaryOperator<Expression> mapper) {
    return assignment
        .map(
            steps ->
                withAssignment(
                    new StepAssignment(
                        steps.window().mapTimeExpression(mapper),
                        steps.startMillis(),
                        steps.endMillis())))
        .orElseGet(() -> withEventTime(eventTime.map(mapper)));
  }

  /** Returns whether a new view starts inside a window, instead of waiting for the next one. */
  public boolean isLong() {
    return kind != Kind.TUMBLE || sizeMillis > MAX_STATELESS_MILLIS;
  }

  /** Returns whether the view keeps its aggregates from one pane to the next. */
  public boolean hasRunningState() {
    return !isInherited && (isByEventTime() ? kind != Kind.TUMBLE : isLong() || offsetMillis != 0);
  }

  /** Returns the number of steps of the longest window. */
  public int getStepCount() {
    return Math.toIntExact(sizeMillis / stepMillis);
  }

  /** Returns the start of the step that contains {@code timeMillis}. */
  public long getStepStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis - offsetMillis, stepMillis);
  }

  /** Returns the exclusive end of the step that contains {@code timeMillis}. */
  public long getStepEnd(long timeMillis) {
    return getStepStart(timeMillis) + stepMillis;
  }

  public boolean isStepBoundary(long timeMillis) {
    return getStepStart(timeMillis) == timeMillis;
  }

  /** Returns the start of the window that ends at the step boundary {@code endMillis}. */
  public long getStart(long endMillis) {
    return switch (kind) {
      case TUMBLE, HOP -> endMillis - sizeMillis;
      case CUMULATE -> endMillis - 1 - Math.floorMod(endMillis - 1 - offsetMillis, sizeMillis);
      case UNBOUNDED -> 0;
    };
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarLong(sizeMillis).writeEnum(kind);
    writer.writeVarLong(stepMillis).writeVarLong(offsetMillis).writeBoolean(isInherited);
    writer.writeBoolean(isByEventTime()).writeBoolean(assignment.isPresent());
    if (eventTime.isPresent()) {
      eventTime.get().writeTo(writer);
    }
    if (assignment.isPresent()) {
      assignment.get().writeTo(writer);
    }
  }

  public static Window readFrom(WireReader reader) {
    long sizeMillis = reader.readVarLong();
    try {
      return reader.getVersion() < KIND_VERSION
          ? tumble(sizeMillis)
          : readFields(reader, sizeMillis);
    } catch (IllegalArgumentException e) {
      throw new FormatException("invalid window: " + e.getMessage());
    }
  }

  private static Window readFields(WireReader reader, long sizeMillis) {
    Kind kind = reader.readEnum(Kind.values());
    long stepMillis = reader.readVarLong();
    long offsetMillis = reader.readVarLong();
    boolean isInherited = reader.readBoolean();
    boolean hasEventTime = reader.readBoolean();
    boolean hasAssignment = reader.readBoolean();
    return new Window(
        kind,
        sizeMillis,
        stepMillis,
        offsetMillis,
        hasEventTime ? Optional.of(Expression.readFrom(reader)) : Optional.empty(),
        hasAssignment ? Optional.of(StepAssignment.readFrom(reader)) : Optional.empty(),
        isInherited);
  }
}
