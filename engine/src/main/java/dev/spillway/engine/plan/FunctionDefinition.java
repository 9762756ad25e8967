package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A user-defined function: the only public static method of that name in the class.
 *
 * <p>Java types map to SQL types as follows: boolean, int, long, double (primitive or boxed),
 * String, BigDecimal (DECIMAL), Instant (TIMESTAMP) and LocalDate (DATE).
 *
 * @param jarHashes the function's class path: the SHA-256 of each jar, in hexadecimal. If it is
 *     empty, as in plan version 1, each process uses its configured jars
 * @param signature absent before plan version 4. It follows from the method, so equality ignores it
 */
public record FunctionDefinition(
    String name,
    String className,
    String methodName,
    List<String> jarHashes,
    Optional<FunctionSignature> signature) {
  public FunctionDefinition {
    jarHashes = List.copyOf(jarHashes);
  }

  public FunctionDefinition(
      String name, String className, String methodName, List<String> jarHashes) {
    this(name, className, methodName, jarHashes, Optional.empty());
  }

  public FunctionDefinition withSignature(FunctionSignature types) {
    return new FunctionDefinition(name, className, methodName, jarHashes, Optional.of(types));
  }

  /** Returns whether it can take the place of the function of {@code call}. */
  public boolean canReplace(Expression.UdfCall call) {
    return name.equals(call.function().name)
        && signature.filter(types -> types.matches(call)).isPresent();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FunctionDefinition function
        && name.equals(function.name)
        && className.equals(function.className)
        && methodName.equals(function.methodName)
        && jarHashes.equals(function.jarHashes);
  }

  @Override
  public int hashCode() {
    return Objects.hash(name, className, methodName, jarHashes);
  }

  public void writeTo(WireWriter writer) {
    writer.writeString(name);
    writer.writeString(className);
    writer.writeString(methodName);
    writer.writeList(jarHashes, (hash, output) -> output.writeString(hash));
    writer.writeOptional(signature, FunctionSignature::writeTo);
  }

  public static FunctionDefinition readFrom(WireReader reader) {
    return new FunctionDefinition(
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.getVersion() == 1 ? List.of() : reader.readList(WireReader::readString),
        reader.getVersion() > 3
            ? reader.readOptional(FunctionSignature::readFrom)
            : Optional.empty());
  }
}
