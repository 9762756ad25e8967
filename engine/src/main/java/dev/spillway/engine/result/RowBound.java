package dev.spillway.engine.result;

import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Bounds the memory of one result row of a view. A result is encoded in chunks, but each row is in
 * memory as a whole, with all strings that are computed for it.
 *
 * @param factor the bytes of a row per byte of its group's strings
 */
public record RowBound(double factor) {
  /** A row of this size needs no reservation, because each thread encodes one at a time. */
  private static final int UNRESERVED_BYTES = 16 << 20;

  /**
   * The limit of a row's text, and of its strings. Admission rejects a batch whose own groups pass
   * it. In a group that passes it all the same, the expressions that do not fit fail.
   */
  public static final int MAX_BYTES =
      (int) Math.min(512 << 20, UNRESERVED_BYTES + Runtime.getRuntime().maxMemory() / 10);

  public static RowBound of(ViewDefinition view) {
    LengthBound text =
        LengthBound.sum(
            Stream.concat(view.outputs().stream(), view.listKeyOutputs().stream())
                .map(NamedExpression::expression)
                .toList());
    Set<Expression> calls = new LinkedHashSet<>();
    view.listGroupExpressions().forEach(root -> collectStringCalls(root, calls));
    return new RowBound(
        Math.max(text.getMaxFactor(), 1 + LengthBound.sum(List.copyOf(calls)).getMaxFactor()));
  }

  /** Returns the size of the row of a group whose strings have {@code textBytes}. */
  public double computeBytes(double textBytes) {
    return factor * textBytes;
  }

  /** Returns the part of {@link #computeBytes} that counts as window state. */
  public double computeReservedBytes(double textBytes) {
    return Math.max(0, computeBytes(textBytes) - UNRESERVED_BYTES);
  }

  /** Equal calls are evaluated once. */
  private static void collectStringCalls(Expression expression, Set<Expression> calls) {
    if (!expression.arguments().isEmpty()
        && (expression.type().kind() != TypeKind.STRING || calls.add(expression))) {
      expression.arguments().forEach(argument -> collectStringCalls(argument, calls));
    }
  }
}
