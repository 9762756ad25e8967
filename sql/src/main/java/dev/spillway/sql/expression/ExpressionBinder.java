package dev.spillway.sql.expression;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Call;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.sql.diagnostic.SizeLimit;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.function.Arguments;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.function.JsonPath;
import dev.spillway.sql.function.Literals;
import dev.spillway.sql.function.LogicFunctions;
import dev.spillway.sql.function.StringFunctions;
import dev.spillway.sql.function.TimeFunctions;
import dev.spillway.sql.function.Types;
import dev.spillway.sql.udf.UserFunctions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlTypeNameSpec;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlLikeOperator;
import org.apache.calcite.sql.fun.SqlLiteralChainOperator;
import org.apache.calcite.sql.fun.SqlTrimFunction;
import org.jspecify.annotations.Nullable;

/** Resolves the names in a scalar expression, checks its types and lowers it to the plan model. */
public final class ExpressionBinder {
  /** Binds the nodes whose meaning depends on the clause: aggregates, group keys, ROW_NUMBER. */
  public interface ClauseRule {
    /** Returns null for a node that is bound as usual. */
    @Nullable Expression bind(SqlNode node);
  }

  private static final Set<String> UNSUPPORTED_AGGREGATES =
      Set.of("ARRAY_AGG", "COLLECT", "LISTAGG");

  private final Catalog catalog;
  private final UserFunctions userFunctions;
  private final Scope scope;
  private final ClauseRule rule;
  private int depth;

  public ExpressionBinder(Catalog catalog, UserFunctions userFunctions, Scope scope) {
    this(catalog, userFunctions, scope, node -> null);
  }

  private ExpressionBinder(
      Catalog catalog, UserFunctions userFunctions, Scope scope, ClauseRule rule) {
    this.catalog = catalog;
    this.userFunctions = userFunctions;
    this.scope = scope;
    this.rule = rule;
  }

  /** Returns a binder that tries {@code newRule} before the rules of this one. */
  public ExpressionBinder withRule(ClauseRule newRule) {
    return new ExpressionBinder(
        catalog,
        userFunctions,
        scope,
        node -> {
          Expression bound = newRule.bind(node);
          return bound != null ? bound : rule.bind(node);
        });
  }

  public int getFeatureLevel() {
    return userFunctions.getFeatureLevel();
  }

  /** Binds a scalar that has no expected type. */
  public Expression bindValue(SqlNode node) {
    return bindArguments("the expression", List.of(node)).getValue(0);
  }

  public Expression bindCondition(String clause, SqlNode node) {
    return bindArguments(clause, List.of(node)).getBoolean(0);
  }

  /** Binds an ARRAY or a MAP, the operand of {@code name}. */
  public Expression bindCollection(String name, SqlNode node) {
    Expression value = bindValueOrRow(node);
    if (!Types.isCollection(value.type())) {
      throw new SqlException(node, name + " needs an ARRAY or a MAP, but found " + value.type());
    }
    return value;
  }

  /** Binds a value of any type. */
  public Expression bindValueOrRow(SqlNode node) {
    return new Arguments("the expression", List.of(node), List.of(bind(node))).getValue(0);
  }

  Arguments bindArguments(String name, List<SqlNode> nodes) {
    List<Expression> values = new ArrayList<>();
    for (SqlNode node : nodes) {
      Expression value = bind(node);
      if (value instanceof ColumnReference && value.type().kind() == TypeKind.ROW) {
        throw new SqlException(node, "column " + node + " is a ROW; select one of its members");
      }
      if (value.type().kind().isJsonText()) {
        throw new SqlException(
            node,
            "%s is %s; select one of its values with [...] or a dot, or use UNNEST"
                .formatted(node, value.type()));
      }
      values.add(value);
    }
    return new Arguments(name, nodes, values);
  }

  private Expression bind(SqlNode node) {
    try {
      SizeLimit.checkDepth(node, ++depth);
      return bindNode(node);
    } finally {
      // The binder continues with the next expression after an error.
      depth--;
    }
  }

  private Expression bindNode(SqlNode node) {
    Expression bound = rule.bind(node);
    if (bound == null) {
      bound =
          switch (node) {
            case SqlLiteral literal -> Literals.bind(literal);
            case SqlIdentifier name when !name.isStar() -> scope.resolve(name).expression();
            case SqlCall call -> bindCall(call);
            default -> throw new SqlException(node, node + " is not a value");
          };
    }
    SizeLimit.check(node, List.of(bound));
    return bound;
  }

  private Expression bindCall(SqlCall call) {
    if (call.isA(SqlKind.QUERY) || call.getKind() == SqlKind.EXISTS) {
      throw new SqlException(call, "a subquery is supported only in FROM");
    }
    List<SqlNode> operands = call.getOperandList();
    return switch (call.getKind()) {
      case AND -> Expressions.conjoin(bindChain(call));
      case OR -> Expressions.disjoin(bindChain(call));
      case IS_NULL, IS_NOT_NULL ->
          Expressions.negateIf(
              call.getKind() == SqlKind.IS_NOT_NULL,
              Expressions.callBoolean(ScalarFunction.IS_NULL, bindValueOrRow(call.operand(0))));
      case IN, NOT_IN -> bindIn(call);
      case CASE -> bindCase((SqlCase) call);
      case CAST, SAFE_CAST -> bindCast(call);
      case LITERAL_CHAIN -> Literals.bind(SqlLiteralChainOperator.concatenateOperands(call));
      case TRIM ->
          StringFunctions.lowerTrim(
              call.<SqlLiteral>operand(0).getValueAs(SqlTrimFunction.Flag.class),
              bindArguments("TRIM", operands.subList(1, 3)));
      case ITEM -> bindItem(call);
      case DOT -> {
        NamedExpression row =
            new NamedExpression("before the dot", bindValueOrRow(call.operand(0)));
        if (!(call.operand(1) instanceof SqlIdentifier member) || !member.isSimple()) {
          throw new SqlException(call, "expected a member name after the dot");
        }
        yield scope.resolveMember(member, row, member.getSimple()).expression();
      }
      case WITHIN_GROUP ->
          throw new SqlException(
              call,
              "WITHIN GROUP is not supported; for PERCENTILE_CONT, write PERCENTILE(value, fraction)");
      case OVER ->
          throw new SqlException(
              call,
              "OVER is supported only as ROW_NUMBER(), RANK() or DENSE_RANK() in the SELECT list or in QUALIFY");
      default -> {
        Expression timeCall = new TimeUnitBinder(this).tryBindCall(call);
        yield timeCall != null ? timeCall : bindFunction(call);
      }
    };
  }

  /** Binds {@code a AND b AND ...} without recursion: generated SQL has very long chains. */
  private List<Expression> bindChain(SqlCall call) {
    Deque<SqlNode> terms = new ArrayDeque<>();
    SqlNode left = call;
    while (left instanceof SqlCall link && link.getKind() == call.getKind()) {
      terms.addFirst(link.operand(1));
      left = link.operand(0);
    }
    terms.addFirst(left);
    return bindArguments(BuiltinFunctions.getName(call), List.copyOf(terms))
        .getAll(DataType.BOOLEAN);
  }

  private Expression bindIn(SqlCall call) {
    if (!(call.operand(1) instanceof SqlNodeList candidates)) {
      throw new SqlException(call.operand(1), "a subquery is supported only in FROM");
    }
    List<SqlNode> operands = new ArrayList<>(candidates);
    operands.addFirst(call.operand(0));
    return Expressions.negateIf(
        call.getKind() == SqlKind.NOT_IN, LogicFunctions.lowerIn(bindArguments("IN", operands)));
  }

  private Expression bindCase(SqlCase call) {
    List<Expression> conditions = new ArrayList<>();
    for (SqlNode condition : call.getWhenOperands()) {
      conditions.add(bindCondition("WHEN", condition));
    }
    List<SqlNode> results = new ArrayList<>(call.getThenOperands());
    results.add(Objects.requireNonNull(call.getElseOperand()));
    return LogicFunctions.lowerCase(conditions, bindArguments("CASE", results));
  }

  private Expression bindItem(SqlCall call) {
    Expression collection = bindCollection("[...]", call.operand(0));
    Arguments index = bindArguments("[...]", List.of(call.operand(1)));
    boolean isArray = collection.type().kind() == TypeKind.ARRAY;
    Expression key = isArray ? index.getBigint(0) : index.getString(0);
    if (key instanceof Expression.Literal literal
        && literal.value() instanceof Long position
        && position < 1) {
      throw index.createError(0, "the position is " + position + ", but an ARRAY starts at 1");
    }
    return Expressions.call(
        collection.type().getElementType(), ScalarFunction.ITEM, collection, key);
  }

  /** Binds the functions with an operand that is not a scalar expression; null for others. */
  private @Nullable Expression bindJsonCall(SqlCall call, String name) {
    return switch (name) {
      case "CARDINALITY" -> {
        BuiltinFunctions.checkArity(call, 1, 1);
        yield Expressions.call(
            DataType.INT, ScalarFunction.CARDINALITY, bindCollection(name, call.operand(0)));
      }
      case "ARRAY_CONTAINS" -> {
        BuiltinFunctions.checkArity(call, 2, 2);
        Expression array = bindCollection(name, call.operand(0));
        DataType elementType = array.type().getElementType();
        if (array.type().kind() != TypeKind.ARRAY || !Types.isScalar(elementType)) {
          throw new SqlException(
              call, name + " needs an ARRAY of scalars, but found " + array.type());
        }
        Arguments value = bindArguments(name, List.of(call.operand(1)));
        if (elementType.kind() == TypeKind.DECIMAL
            && value.getNumber(0).type().scale() > elementType.scale()) {
          throw value.createError(
              0, "the value has a higher scale than " + elementType + "; add a CAST");
        }
        Expression converted = value.get(0, elementType);
        // An exact number outside the range of the elements is not found, which is no failure.
        yield Expressions.callBoolean(
            ScalarFunction.ARRAY_CONTAINS,
            array,
            Types.isExact(elementType) ? value.getNumber(0) : converted);
      }
      case "JSON_VALUE" -> {
        BuiltinFunctions.checkArity(call, 2, BuiltinFunctions.UNBOUNDED);
        Expression text = JsonPath.lower(bindArguments(name, call.getOperandList().subList(0, 2)));
        SqlDataTypeSpec resultType = JsonPath.findResultType(call);
        yield resultType == null ? text : convert(call, text, resultType.getTypeNameSpec(), true);
      }
      default -> null;
    };
  }

  private Expression bindCast(SqlCall call) {
    if (!(call.operand(1) instanceof SqlDataTypeSpec declaration)) {
      throw new SqlException(call, "CAST to an interval is not supported");
    }
    return convert(
        call,
        bindValue(call.operand(0)),
        declaration.getTypeNameSpec(),
        call.getKind() == SqlKind.SAFE_CAST);
  }

  private static Expression convert(
      SqlCall call, Expression value, SqlTypeNameSpec declaration, boolean isNullOnFailure) {
    DataType type = Types.resolve(call, declaration);
    if (!Types.isCastable(value.type(), type)) {
      throw new SqlException(call, "cannot cast " + value.type() + " to " + type);
    }
    Expression result = Expressions.cast(value, type);
    if (isNullOnFailure && !value.type().equals(type) && result instanceof Call) {
      result = Expressions.call(type, ScalarFunction.TRY_CAST, value);
    }
    int precision = Types.getPrecision(declaration);
    if (type.kind() == TypeKind.STRING && precision >= 0 && precision < Integer.MAX_VALUE) {
      return Expressions.callString(
          ScalarFunction.SUBSTRING,
          result,
          Expressions.createBigint(1),
          Expressions.createBigint(precision));
    }
    if (type.kind() == TypeKind.TIMESTAMP && precision >= 0 && precision < 3) {
      return TimeFunctions.floor(result, Math.powExact(10L, 3 - precision));
    }
    return result;
  }

  /** A UDF that is older than the built-in aggregate of its name keeps that name. */
  public boolean isAggregate(SqlNode node) {
    return node instanceof SqlCall call
        && AggregateBinder.isAggregateCall(call)
        && catalog.findFunction(BuiltinFunctions.getName(call)).isEmpty();
  }

  private Expression bindFunction(SqlCall call) {
    if (isAggregate(call)) {
      throw new SqlException(
          call,
          "an aggregate is allowed only in SELECT and HAVING of a query with GROUP BY, and not inside another aggregate");
    }
    String name = BuiltinFunctions.getName(call);
    if (call.getFunctionQuantifier() != null) {
      throw new SqlException(call, name + " does not take DISTINCT or ALL");
    }
    Optional<FunctionDefinition> userFunction = catalog.findFunction(name);
    if (userFunction.isPresent()) {
      return userFunctions.bindCall(
          call, userFunction.get(), bindArguments(name, call.getOperandList()));
    }
    Expression jsonCall = bindJsonCall(call, name);
    if (jsonCall != null) {
      return jsonCall;
    }
    boolean isNegated = call.getOperator() instanceof SqlLikeOperator like && like.isNegated();
    BuiltinFunctions.Builtin builtin =
        BuiltinFunctions.find(isNegated ? name.substring("NOT ".length()) : name);
    if (builtin == null) {
      BuiltinFunctions.checkDeterministic(call, name);
      throw new SqlException(
              call,
              UNSUPPORTED_AGGREGATES.contains(name)
                  ? "aggregate " + name + " is not supported; add the value to GROUP BY instead"
                  : BuiltinFunctions.describeUnknown(name))
          .withUnknownName(name);
    }
    if (name.equals("UNIX_TIMESTAMP") && call.operandCount() == 0) {
      BuiltinFunctions.checkDeterministic(call, name);
    }
    BuiltinFunctions.checkArity(call, builtin.minArity(), builtin.maxArity());
    return Expressions.negateIf(
        isNegated, builtin.lowering().apply(bindArguments(name, call.getOperandList())));
  }
}
