package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * A user-defined function: the only public static method of that name in the class.
 *
 * <p>Java types map to SQL types as follows: boolean, int, long, double (primitive or boxed),
 * String, BigDecimal (DECIMAL), Instant (TIMESTAMP) and LocalDate (DATE).
 *
 * @param jarHashes the function's class path: the SHA-256 of each jar, in hexadecimal. If it is
 *     empty, as in plan version 1, each process uses its configured jars
 */
public record FunctionDefinition(
    String name, String className, String methodName, List<String> jarHashes) {
  public FunctionDefinition {
    jarHashes = List.copyOf(jarHashes);
  }

  public void writeTo(WireWriter writer) {
    writer.writeString(name);
    writer.writeString(className);
    writer.writeString(methodName);
    writer.writeList(jarHashes, (hash, output) -> output.writeString(hash));
  }

  public static FunctionDefinition readFrom(WireReader reader) {
    return new FunctionDefinition(
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.getVersion() == 1 ? List.of() : reader.readList(WireReader::readString));
  }
}
