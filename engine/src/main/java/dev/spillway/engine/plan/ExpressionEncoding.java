package dev.spillway.engine.plan;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.regex.migration.Re2Patterns;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The binary format of expressions: the type, a tag, then the node's components. */
final class ExpressionEncoding {
  private enum Tag {
    LITERAL,
    COLUMN,
    GROUP_KEY,
    AGGREGATE,
    VARIABLE,
    CALL,
    UDF_CALL,
    ELEMENT
  }

  private ExpressionEncoding() {}

  static void write(WireWriter writer, Expression expression) {
    expression.type().writeTo(writer);
    // A pattern switch would generate a class, which delays the start of every worker.
    if (expression instanceof Expression.Literal literal) {
      writer.writeEnum(Tag.LITERAL);
      writeValue(writer, literal);
    } else if (expression instanceof Expression.ColumnReference column) {
      writer.writeEnum(Tag.COLUMN).writeVarInt(column.index());
    } else if (expression instanceof Expression.GroupKeyReference key) {
      writer.writeEnum(Tag.GROUP_KEY).writeVarInt(key.index());
    } else if (expression instanceof Expression.AggregateReference aggregate) {
      writer.writeEnum(Tag.AGGREGATE).writeVarInt(aggregate.index());
    } else if (expression instanceof Expression.Variable variable) {
      writer.writeEnum(Tag.VARIABLE).writeEnum(variable);
    } else if (expression instanceof Expression.ElementReference element) {
      writer.writeEnum(Tag.ELEMENT).writeEnum(element.part());
    } else if (expression instanceof Expression.Call call) {
      writer.writeEnum(Tag.CALL).writeEnum(call.function());
      writer.writeList(call.arguments(), Expression::writeTo);
    } else {
      Expression.UdfCall call = (Expression.UdfCall) expression;
      writer.writeEnum(Tag.UDF_CALL);
      call.function().writeTo(writer);
      writer.writeList(call.arguments(), Expression::writeTo);
    }
  }

  static Expression read(WireReader reader) {
    DataType type = DataType.readFrom(reader);
    return switch (reader.readEnum(Tag.values())) {
      case LITERAL ->
          new Expression.Literal(type, reader.readBoolean() ? readValue(reader, type) : null);
      case COLUMN -> new Expression.ColumnReference(type, reader.readVarInt());
      case GROUP_KEY -> new Expression.GroupKeyReference(type, reader.readVarInt());
      case AGGREGATE -> new Expression.AggregateReference(type, reader.readVarInt());
      case VARIABLE -> reader.readEnum(Expression.Variable.values());
      case ELEMENT ->
          new Expression.ElementReference(
              type, reader.readEnum(Expression.ElementReference.Part.values()));
      case CALL -> {
        Expression.Call call =
            new Expression.Call(
                type,
                reader.readEnum(ScalarFunction.values()),
                reader.readList(Expression::readFrom));
        yield reader.getVersion() > 3 ? call : convertRe2Call(call);
      }
      case UDF_CALL ->
          new Expression.UdfCall(
              type, FunctionDefinition.readFrom(reader), reader.readList(Expression::readFrom));
    };
  }

  /** Returns {@code call} itself unless it has a pattern. */
  private static Expression convertRe2Call(Expression.Call call) {
    String stored = PatternSize.findRegex(call);
    if (stored == null) {
      return call;
    }
    String regex = Re2Patterns.tryConvert(stored);
    if (regex == null) {
      // The catalog must open, so the view gets a cast that fails with the cause for each record.
      Expression reason =
          new Expression.Literal(DataType.STRING, "replace the unsupported pattern " + stored);
      Expression failure = new Expression.Call(DataType.INT, ScalarFunction.CAST, List.of(reason));
      return new Expression.Call(call.type(), ScalarFunction.CAST, List.of(failure));
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.set(1, new Expression.Literal(DataType.STRING, regex));
    return new Expression.Call(call.type(), call.function(), arguments);
  }

  private static void writeValue(WireWriter writer, Expression.Literal literal) {
    Object value = literal.value();
    writer.writeBoolean(value != null);
    if (value == null) {
      return;
    }
    switch (literal.type().kind()) {
      case BOOLEAN -> writer.writeBoolean((Boolean) value);
      case INT, BIGINT, TIMESTAMP, DATE -> writer.writeSignedVarLong((Long) value);
      case DOUBLE -> writer.writeDouble((Double) value);
      case DECIMAL, STRING -> writer.writeString(value.toString());
      default ->
          throw new IllegalArgumentException("a literal of " + literal.type() + " must be NULL");
    }
  }

  private static Object readValue(WireReader reader, DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> reader.readBoolean();
      case INT, BIGINT, TIMESTAMP, DATE -> reader.readSignedVarLong();
      case DOUBLE -> reader.readDouble();
      case DECIMAL -> parseDecimal(reader.readString());
      case STRING -> reader.readString();
      default -> throw new FormatException("a literal of " + type.kind() + " must be NULL");
    };
  }

  private static BigDecimal parseDecimal(String text) {
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new FormatException("DECIMAL literal '" + text + "' is not a number");
    }
  }
}
