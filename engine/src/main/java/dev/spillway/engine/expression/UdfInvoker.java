package dev.spillway.engine.expression;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Calls a user-defined function. Whatever it throws fails the row, except an OutOfMemoryError and
 * what {@link UdfLoader#reportFailure} rethrows: those depend on the process, and end the task.
 */
final class UdfInvoker implements RowFunction {
  private final FunctionDefinition function;
  private final UdfLoader udfs;
  private final ClassLoader classLoader;
  private final String name;
  private final Method method;
  private final Class<?>[] parameterTypes;
  private final ValueVector[] arguments;
  private final @Nullable Object[] argumentValues;
  private final ValueVector result;
  private final EvaluationProgress progress;

  UdfInvoker(
      FunctionDefinition function,
      UdfLoader udfs,
      ValueVector[] arguments,
      ValueVector result,
      EvaluationProgress progress) {
    this.progress = progress;
    this.function = function;
    this.udfs = udfs;
    this.arguments = arguments;
    this.result = result;
    name = function.name();
    classLoader = udfs.getClassLoader(function);
    method = findMethod(function, classLoader, arguments.length);
    parameterTypes = method.getParameterTypes();
    argumentValues = new Object[arguments.length];
  }

  private static Method findMethod(FunctionDefinition function, ClassLoader udfs, int arity) {
    try {
      for (Method method : Class.forName(function.className(), false, udfs).getMethods()) {
        if (method.getName().equals(function.methodName())
            && Modifier.isStatic(method.getModifiers())
            && method.getParameterCount() == arity) {
          return method;
        }
      }
      throw new NoSuchMethodException(function.methodName());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "function %s: no UDF jar of this process has the method %s.%s"
              .formatted(function.name(), function.className(), function.methodName()),
          e);
    }
  }

  @Override
  public void apply(int row) {
    for (int index = 0; index < arguments.length; index++) {
      boolean isNull = arguments[index].isAbsent(row);
      if (isNull && parameterTypes[index].isPrimitive()) {
        result.setNull(row);
        return;
      }
      argumentValues[index] = isNull ? null : getJavaValue(arguments[index], row);
    }
    Object value = invokeMethod();
    if (value instanceof Instant instant) {
      value = getEpochMillis(instant);
    } else if (value instanceof LocalDate date) {
      value = getEpochMillis(date.atStartOfDay().toInstant(ZoneOffset.UTC));
    }
    result.setObject(row, value);
  }

  /** Hashes the function's version and its arguments to an id below those of all outputs. */
  private int computeCallId() {
    WireWriter writer = new WireWriter();
    function.writeTo(writer);
    for (Object value : argumentValues) {
      writer.writeBoolean(value == null).writeString(String.valueOf(value));
    }
    CRC32C checksum = new CRC32C();
    checksum.update(writer.toBuffer());
    return Integer.MIN_VALUE + (int) (checksum.getValue() >>> 2);
  }

  private @Nullable Object invokeMethod() {
    if (progress.needsCallIds()) {
      progress.startCall(computeCallId());
    }
    udfs.prepareCall(classLoader);
    try {
      Object value = invokeAgainAfterStackOverflow();
      progress.reportStage(EvaluationProgress.NO_CALL);
      return value;
    } catch (InvocationTargetException | LinkageError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      udfs.reportFailure(function, e instanceof LinkageError ? e : cause);
      if (cause instanceof OutOfMemoryError error) {
        throw error;
      }
      progress.reportStage(EvaluationProgress.NO_CALL);
      throw new DataException("function " + name + " threw " + cause);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("function " + name + " is not public", e);
    } finally {
      udfs.finishCall();
    }
  }

  /**
   * The stack trace of a StackOverflowError is too short to show whether a static initializer threw
   * it. If one did, the second call fails with a {@link LinkageError}.
   */
  private @Nullable Object invokeAgainAfterStackOverflow()
      throws InvocationTargetException, IllegalAccessException {
    try {
      return method.invoke(null, argumentValues);
    } catch (InvocationTargetException e) {
      if (!(e.getCause() instanceof StackOverflowError)) {
        throw e;
      }
    } catch (StackOverflowError _) {
      // Reflection does not wrap an error of the initializer of the method's own class.
    }
    return method.invoke(null, argumentValues);
  }

  private long getEpochMillis(Instant instant) {
    try {
      return instant.toEpochMilli();
    } catch (ArithmeticException e) {
      throw new DataException("function " + name + " returned the out-of-range time " + instant);
    }
  }

  private static Object getJavaValue(ValueVector vector, int row) {
    return switch (vector.type.kind()) {
      case BOOLEAN, ROW -> vector.isTrue(row);
      case INT -> (int) vector.values[row];
      case BIGINT -> vector.values[row];
      case DOUBLE -> vector.getDouble(row);
      case DECIMAL -> vector.getDecimal(row);
      case STRING, ARRAY, MAP, ELEMENT_ROW -> vector.getString(row);
      case TIMESTAMP -> Instant.ofEpochMilli(vector.values[row]);
      case DATE -> Timestamps.toLocalDate(vector.values[row]);
    };
  }
}
