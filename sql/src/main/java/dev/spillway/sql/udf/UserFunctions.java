package dev.spillway.sql.udf;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.UdfCall;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.FunctionSignature;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.Arguments;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Types;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.net.URLClassLoader;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.flink.sql.parser.ddl.SqlCreateFunction;

/**
 * Finds the Java methods behind CREATE FUNCTION and types their calls. It runs no user code. Every
 * binder has one, so it also holds the feature level for which they compile.
 */
public final class UserFunctions {
  private static final DataType DECIMAL_RESULT = DataType.decimal(DataType.MAX_PRECISION, 18);

  private static final Map<Class<?>, DataType> SQL_TYPES =
      Map.ofEntries(
          Map.entry(boolean.class, DataType.BOOLEAN),
          Map.entry(Boolean.class, DataType.BOOLEAN),
          Map.entry(int.class, DataType.INT),
          Map.entry(Integer.class, DataType.INT),
          Map.entry(long.class, DataType.BIGINT),
          Map.entry(Long.class, DataType.BIGINT),
          Map.entry(double.class, DataType.DOUBLE),
          Map.entry(Double.class, DataType.DOUBLE),
          Map.entry(String.class, DataType.STRING),
          Map.entry(BigDecimal.class, DECIMAL_RESULT),
          Map.entry(Instant.class, DataType.TIMESTAMP),
          Map.entry(LocalDate.class, DataType.DATE));

  private final UdfLoader udfs;
  private final Supplier<List<String>> jarHashes;
  private final int featureLevel;

  public UserFunctions(UdfLoader udfs, Supplier<List<String>> jarHashes, int featureLevel) {
    this.udfs = udfs;
    this.jarHashes = jarHashes;
    this.featureLevel = featureLevel;
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  public UserFunctions withFeatureLevel(int level) {
    return new UserFunctions(udfs, jarHashes, level);
  }

  public FunctionDefinition define(String name, SqlCreateFunction statement) {
    String language = statement.getFunctionLanguage();
    if (language != null && !language.equalsIgnoreCase("JAVA")) {
      throw new SqlException(statement, "LANGUAGE " + language + " is not supported; use JAVA");
    }
    if (!statement.getResourceInfos().isEmpty() || !statement.getProperties().isEmpty()) {
      throw new SqlException(
          statement, "USING JAR and WITH are not supported; start the cluster with --udf-jar");
    }
    SqlCharStringLiteral source = statement.getFunctionClassName();
    String target = source.getValueAs(String.class).strip();
    int separator = target.lastIndexOf('.');
    if (separator <= 0) {
      throw new SqlException(source, "expected 'class.method', but found '" + target + "'");
    }
    FunctionDefinition function =
        pinToJars(source, name, target.substring(0, separator), target.substring(separator + 1));
    Method method = findMethod(source, function);
    Optional<String> missingClass =
        UdfDependencies.findMissingClass(method.getDeclaringClass(), method.getName());
    if (missingClass.isPresent()) {
      throw new SqlException(source, missingClass.get() + "; pass its jar with --udf-jar");
    }
    return function;
  }

  /** Returns a definition with the present content of the configured jars. */
  public FunctionDefinition pinToJars(
      SqlNode source, String name, String className, String methodName) {
    try {
      var function = new FunctionDefinition(name, className, methodName, jarHashes.get());
      return function.withSignature(getSignature(source, findMethod(source, function)));
    } catch (UncheckedIOException e) {
      throw new SqlException(source, "cannot read the UDF jars: " + e.getCause());
    }
  }

  public Expression bindCall(SqlCall call, FunctionDefinition function, Arguments arguments) {
    FunctionSignature signature = getSignature(call, findMethod(call, function));
    int arity = signature.parameters().size();
    BuiltinFunctions.checkArity(call, arity, arity);
    List<Expression> operands = new ArrayList<>();
    for (int index = 0; index < arity; index++) {
      DataType type = signature.parameters().get(index);
      if (type.kind() == TypeKind.DECIMAL) {
        // A BigDecimal parameter takes any precision and scale.
        DataType actual = Types.toDecimal(arguments.getNumber(index).type());
        type = actual.kind() == TypeKind.DECIMAL ? actual : type;
      }
      operands.add(arguments.get(index, type));
    }
    return new UdfCall(signature.result(), function, operands);
  }

  private Method findMethod(SqlNode source, FunctionDefinition function) {
    List<Method> methods;
    try {
      methods =
          Arrays.stream(
                  loadClass(source, udfs.getClassLoader(function), function.className())
                      .getMethods())
              .filter(method -> method.getName().equals(function.methodName()))
              .filter(method -> Modifier.isStatic(method.getModifiers()))
              .toList();
    } catch (ClassNotFoundException e) {
      if (function.methodName().matches("\\p{Lu}.*")) {
        throw new SqlException(
            source,
            "expected 'class.method' of a public static method in a UDF jar; a function class of Flink, such as %s, is not supported"
                .formatted(function.methodName()));
      }
      throw createMissingClassError(source, function.className());
    } catch (LinkageError e) {
      throw new SqlException(source, "class " + function.className() + " cannot be loaded: " + e);
    }
    if (methods.size() != 1) {
      throw new SqlException(
          source,
          "class %s has %d public static methods named %s, expected exactly 1"
              .formatted(function.className(), methods.size(), function.methodName()));
    }
    return methods.getFirst();
  }

  private static FunctionSignature getSignature(SqlNode source, Method method) {
    return new FunctionSignature(
        getSqlType(source, method.getReturnType()),
        Arrays.stream(method.getParameterTypes()).map(type -> getSqlType(source, type)).toList());
  }

  /** Refuses classes of the JDK and of the server: SQL must not reach System.getenv or exit. */
  private static Class<?> loadClass(SqlNode source, ClassLoader classLoader, String className)
      throws ClassNotFoundException {
    Class<?> type = Class.forName(className, false, classLoader);
    boolean isInherited =
        classLoader instanceof URLClassLoader jars
            && jars.findResource(className.replace('.', '/') + ".class") == null;
    if (isInherited || type.getModule().isNamed()) {
      throw createMissingClassError(source, className);
    }
    if (!Modifier.isPublic(type.getModifiers())) {
      throw new SqlException(source, "class " + className + " is not public");
    }
    return type;
  }

  private static SqlException createMissingClassError(SqlNode source, String className) {
    return new SqlException(
        source, "class " + className + " is not in a UDF jar; pass its jar with --udf-jar");
  }

  private static DataType getSqlType(SqlNode source, Class<?> javaType) {
    DataType type = SQL_TYPES.get(javaType);
    if (type == null) {
      throw new SqlException(
          source,
          "Java type %s has no SQL type; use boolean, int, long, double, String, BigDecimal, Instant or LocalDate"
              .formatted(javaType.getTypeName()));
    }
    return type;
  }
}
