package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression. The planner has inserted every cast, so operands have exactly the
 * types that {@link ScalarFunction} states.
 *
 * <p>A <em>record expression</em> is evaluated before aggregation. Its leaves are literals,
 * columns, unnested elements and the arrival time, and a failure makes the record a dead letter of
 * the view. A <em>group expression</em> is evaluated after aggregation. Its leaves are literals,
 * group keys, aggregate results, window bounds and the row number. It has no record to reject, so a
 * failure is reported in the result: a failing output is NULL and its row gets an {@code _error}
 * member; groups whose condition or sort key fails are omitted, and an extra row says so.
 */
public sealed interface Expression {
  DataType type();

  /** Returns the operands; empty for a leaf. */
  default List<Expression> arguments() {
    return List.of();
  }

  /** Returns a copy with {@code mapper} applied to each operand, or a leaf itself. */
  default Expression mapArguments(UnaryOperator<Expression> mapper) {
    List<Expression> mapped = arguments().stream().map(mapper).toList();
    return switch (this) {
      case Call call -> new Call(call.type(), call.function(), mapped);
      case UdfCall call -> new UdfCall(call.type(), call.function(), mapped);
      default -> this;
    };
  }

  /** Returns whether this expression, or one below it, satisfies {@code predicate}. */
  default boolean containsMatch(Predicate<Expression> predicate) {
    return predicate.test(this)
        || arguments().stream().anyMatch(argument -> argument.containsMatch(predicate));
  }

  /** Returns the function of each {@link UdfCall} at or below this expression. */
  default Stream<FunctionDefinition> listFunctions() {
    return Stream.concat(
        this instanceof UdfCall call ? Stream.of(call.function()) : Stream.empty(),
        arguments().stream().flatMap(Expression::listFunctions));
  }

  default void writeTo(WireWriter writer) {
    ExpressionEncoding.write(writer, this);
  }

  static Expression readFrom(WireReader reader) {
    return ExpressionEncoding.read(reader);
  }

  /**
   * A constant.
   *
   * @param value null, Boolean, Long (INT, BIGINT, TIMESTAMP and DATE), Double, String, or
   *     BigDecimal with the scale of {@code type}
   */
  record Literal(DataType type, @Nullable Object value) implements Expression {
    public static final Literal TRUE = new Literal(DataType.BOOLEAN, true);
  }

  /** The value of {@code TableDefinition.columns().get(index)}. */
  record ColumnReference(DataType type, int index) implements Expression {}

  /** The value of {@code ViewDefinition.groupKeys().get(index)}. */
  record GroupKeyReference(DataType type, int index) implements Expression {}

  /** The result of {@code ViewDefinition.aggregates().get(index)}. */
  record AggregateReference(DataType type, int index) implements Expression {}

  /** A part of the current element of the view's {@link Unnest}. */
  record ElementReference(DataType type, Part part) implements Expression {
    /** The ordinals are part of the plan encoding. */
    public enum Part {
      VALUE,
      /** The member name in a MAP. */
      KEY,
      /** The INT position, from 1. */
      ORDINAL
    }
  }

  /** A value that the runtime supplies. The ordinals are part of the plan encoding. */
  enum Variable implements Expression {
    /** PROCTIME(): the commit time of the record's batch. */
    ARRIVAL_TIME,
    /** Inclusive. */
    WINDOW_START,
    /** Exclusive. */
    WINDOW_END,
    /** The rank within the top-k partition, from 1. */
    ROW_NUMBER,
    /** The Kafka partition of the record. */
    RECORD_PARTITION,
    /** The offset of the record. Like its arrival time, it is known only after its commit. */
    RECORD_OFFSET,
    /** In a {@link RowView}, the text of the key that the record changes. */
    ROW_KEY,
    /** In a {@link RowView}, the key's new row as a JSON object, or no text if it is deleted. */
    ROW_TEXT,
    /**
     * In a record expression, the time before which the view's state lacks input. No window starts
     * earlier. The plan of a slice has its value instead. From feature level 2.
     */
    STATE_START;

    @Override
    public DataType type() {
      if (this == ROW_KEY || this == ROW_TEXT) {
        return DataType.STRING;
      }
      return this == ROW_NUMBER || this == RECORD_PARTITION || this == RECORD_OFFSET
          ? DataType.BIGINT
          : DataType.TIMESTAMP;
    }
  }

  /** A call of a built-in function. */
  record Call(DataType type, ScalarFunction function, List<Expression> arguments)
      implements Expression {
    public Call {
      arguments = List.copyOf(arguments);
    }
  }

  /**
   * A call of a user-defined function. A NULL argument for a primitive parameter yields NULL
   * without a call; a reference parameter receives null. A BigDecimal result is rounded half up to
   * the scale of {@code type}.
   */
  record UdfCall(DataType type, FunctionDefinition function, List<Expression> arguments)
      implements Expression {
    public UdfCall {
      arguments = List.copyOf(arguments);
    }
  }
}
