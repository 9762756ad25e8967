package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/** The SQL types of a user-defined function. A DECIMAL parameter takes any precision and scale. */
public record FunctionSignature(DataType result, List<DataType> parameters) {
  public FunctionSignature {
    parameters = List.copyOf(parameters);
  }

  /** Returns whether {@code call} needs no other casts than it has. */
  public boolean matches(Expression.UdfCall call) {
    List<TypeKind> argumentKinds =
        call.arguments().stream().map(argument -> argument.type().kind()).toList();
    return result.equals(call.type())
        && argumentKinds.equals(parameters.stream().map(DataType::kind).toList());
  }

  void writeTo(WireWriter writer) {
    result.writeTo(writer);
    writer.writeList(parameters, DataType::writeTo);
  }

  static FunctionSignature readFrom(WireReader reader) {
    return new FunctionSignature(DataType.readFrom(reader), reader.readList(DataType::readFrom));
  }
}
