package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * A user-defined function: the only public static method of that name in the class.
 *
 * <p>Java types map to SQL types as follows: boolean, int, long, double (primitive or boxed),
 * String, BigDecimal (DECIMAL) and Instant (TIMESTAMP).
 */
public record FunctionDefinition(String name, String className, String methodName) {
  public void writeTo(WireWriter writer) {
    writer.writeString(name);
    writer.writeString(className);
    writer.writeString(methodName);
  }

  public static FunctionDefinition readFrom(WireReader reader) {
    return new FunctionDefinition(reader.readString(), reader.readString(), reader.readString());
  }
}
