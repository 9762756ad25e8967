package dev.spillway.sql.function;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The built-in scalar functions and operators whose operands are all ordinary expressions. */
public final class BuiltinFunctions {
  public static final int UNBOUNDED = Integer.MAX_VALUE;

  private static final Set<String> NON_DETERMINISTIC =
      Set.of(
          "RAND",
          "RANDOM",
          "RAND_INTEGER",
          "UUID",
          "NOW",
          "LOCALTIME",
          "LOCALTIMESTAMP",
          "CURRENT_DATE",
          "CURRENT_TIME",
          "CURRENT_TIMESTAMP",
          "CURRENT_ROW_TIMESTAMP",
          "UNIX_TIMESTAMP");

  /** By name, what replaces a function of Flink that is not supported. */
  private static final Map<String, String> REMEDIES =
      Map.of(
          "$SESSION", "use a window of a fixed length",
          "ROLLUP", "create one view for each set of keys",
          "CUBE", "create one view for each set of keys",
          "GROUPING SETS", "create one view for each set of keys",
          "TUMBLE_PROCTIME", "use TUMBLE_END",
          "TUMBLE_ROWTIME", "use TUMBLE_END",
          "ARRAY", "select each value as a column",
          "MAP", "select each value as a column",
          "ROW", "select each value as a column");

  private static final BuiltinFunctions INSTANCE = new BuiltinFunctions();

  /** {@code lowering} checks the operand types and returns the call in the runtime's functions. */
  public record Builtin(int minArity, int maxArity, Function<Arguments, Expression> lowering) {}

  private final Map<String, Builtin> builtins = new HashMap<>();

  private BuiltinFunctions() {
    LogicFunctions.register(this);
    NumericFunctions.register(this);
    StringFunctions.register(this);
    TimeFunctions.register(this);
    TimeTextFunctions.register(this);
  }

  /** {@code name} is in upper case. */
  public static @Nullable Builtin find(String name) {
    return INSTANCE.builtins.get(name);
  }

  public static void checkDeterministic(SqlNode node, String name) {
    if (NON_DETERMINISTIC.contains(name)) {
      throw new SqlException(
          node,
          name
              + " is not deterministic: a retried task must compute the same result; use "
              + (name.startsWith("RAND") || name.equals("UUID")
                  ? "a hash of a column, such as MD5(id)"
                  : "PROCTIME() or window_end"));
    }
  }

  /** Returns why {@code name}, which is neither built in nor in the catalog, cannot be called. */
  public static String describeUnknown(String name) {
    return REMEDIES.containsKey(name)
        ? name.replace("$", "") + " is not supported; " + REMEDIES.get(name)
        : "function or operator %s is unknown or not supported; use a built-in one, or CREATE FUNCTION"
            .formatted(name);
  }

  public static void checkArity(SqlCall call, int minArity, int maxArity) {
    int count = call.operandCount();
    if (count < minArity || count > maxArity) {
      String expected =
          minArity == maxArity
              ? String.valueOf(minArity)
              : minArity + (maxArity == UNBOUNDED ? " or more" : " to " + maxArity);
      throw new SqlException(
          call,
          "the argument count of %s is %d, expected %s".formatted(getName(call), count, expected));
    }
  }

  void add(String name, int minArity, int maxArity, Function<Arguments, Expression> lowering) {
    builtins.put(name, new Builtin(minArity, maxArity, lowering));
  }

  /** Adds a function that the runtime implements with a fixed signature. */
  void add(String name, ScalarFunction function, DataType result, DataType... parameters) {
    add(
        name,
        parameters.length,
        parameters.length,
        arguments ->
            new Call(
                result,
                function,
                IntStream.range(0, parameters.length)
                    .mapToObj(index -> arguments.get(index, parameters[index]))
                    .toList()));
  }

  void addAlias(String alias, String name) {
    builtins.put(alias, Objects.requireNonNull(builtins.get(name)));
  }

  public static String getName(SqlCall call) {
    return call.getOperator().getName().toUpperCase(Locale.ROOT);
  }
}
