package dev.spillway.engine.json;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ValueVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text of a valid record without its scalar values, and what the decoder did with each value.
 * Replacing scalars keeps JSON valid, so a record with the same text around valid scalars is
 * decoded by repeating these steps.
 */
final class RecordShape {
  // These keep each generated method below the JIT compilers' size limit.
  private static final int MAX_STEP_COUNT = 256;
  private static final int MAX_LITERAL_BYTES = 256;

  /** Text that must match exactly, and then a method of {@link ShapeOperations}. */
  static final class Step {
    final byte[] literal;
    final String operation;
    final @Nullable ValueVector vector;

    private Step(byte[] literal, String operation, @Nullable ValueVector vector) {
      this.literal = literal;
      this.operation = operation;
      this.vector = vector;
    }
  }

  private final List<Step> steps = new ArrayList<>();
  private int literalStart;
  private boolean isUnsupported;

  RecordShape(int recordStart) {
    literalStart = recordStart;
  }

  /** Adds a valid value, after any values that it contains. {@code vector} has received it. */
  void addValue(byte[] bytes, int start, int end, @Nullable ValueVector vector) {
    byte first = bytes[start];
    if (vector != null && vector.type.kind() == TypeKind.ROW) {
      addStep(new byte[0], first == '{' ? "setTrue" : "setNull", vector);
    } else if (vector != null || !JsonScanner.isContainerStart(first)) {
      addStep(copyLiteral(bytes, start), selectOperation(first, vector), vector);
      literalStart = end;
    }
  }

  /** Notes that {@code vector} is NULL unless a later step sets it. */
  void addNull(ValueVector vector) {
    addStep(new byte[0], "setNull", vector);
  }

  /** Notes that the decoder did something that no step repeats. */
  void markUnsupported() {
    isUnsupported = true;
  }

  /** Adds the text after the last scalar. */
  void finish(byte[] bytes, int recordEnd) {
    addStep(copyLiteral(bytes, recordEnd), "getPosition", null);
  }

  List<Step> getSteps() {
    return steps;
  }

  /** Returns whether both can be compiled, and have the same text. */
  boolean matches(RecordShape other) {
    boolean isEqual = !isUnsupported && !other.isUnsupported && steps.size() == other.steps.size();
    for (int index = 0; isEqual && index < steps.size(); index++) {
      isEqual = Arrays.equals(steps.get(index).literal, other.steps.get(index).literal);
    }
    return isEqual;
  }

  private byte[] copyLiteral(byte[] bytes, int end) {
    isUnsupported |= end - literalStart > MAX_LITERAL_BYTES;
    return isUnsupported ? new byte[0] : Arrays.copyOfRange(bytes, literalStart, end);
  }

  private void addStep(byte[] literal, String operation, @Nullable ValueVector vector) {
    isUnsupported |= steps.size() == MAX_STEP_COUNT;
    if (!isUnsupported) {
      // A step without text only sets a constant, which this one overwrites.
      steps.removeIf(step -> step.literal.length == 0 && step.vector == vector);
      steps.add(new Step(literal, operation, vector));
    }
  }

  private static String selectOperation(byte firstByte, @Nullable ValueVector vector) {
    if (vector == null) {
      return firstByte == '"' ? "skipLikelyString" : "skipLikelyInteger";
    }
    return switch (vector.type.kind()) {
      case STRING, TIMESTAMP, DATE -> "decodeString";
      case INT, BIGINT -> "decodeInteger";
      case DECIMAL, DOUBLE -> "decodeNumber";
      case BOOLEAN, ROW -> "decodeBoolean";
      case ARRAY, MAP, ELEMENT_ROW -> "decodeAny";
    };
  }
}
