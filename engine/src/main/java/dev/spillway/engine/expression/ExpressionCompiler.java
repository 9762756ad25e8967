package dev.spillway.engine.expression;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the expressions that run over the same batches of rows. A call that occurs more than
 * once, even in different views, is computed at most once per row.
 *
 * <p>Compiling appends literals to the arena, so the owner must never truncate below them.
 */
public final class ExpressionCompiler {
  private final ByteArena arena;
  private final int capacity;
  private final EpochUnit epochUnit;
  private final UdfLoader udfs;
  private final EvaluationProgress progress;
  private final @Nullable RecordScope recordScope;
  private final Function<Expression, ValueVector> inputs;

  private final PatternMemory patternMemory;
  private final JoinedTables joinedTables;
  private final CallIds callIds = new CallIds();

  /** Keyed by the id of a call and its {@link Demand}. */
  private final Map<Map.Entry<Integer, Demand>, CachingEvaluator> calls = new HashMap<>();

  private long batchNumber = 1;
  private @Nullable RowLookup joinedRows;

  /**
   * Creates a compiler for batches of up to {@code capacity} rows.
   *
   * @param maxCacheBytes bounds the cached results of all patterns, with those of the siblings
   * @param epochUnit the unit of the times that are numbers in an ARRAY or a MAP
   * @param inputs returns the vector of a reference or a variable
   */
  public ExpressionCompiler(
      ByteArena arena,
      int capacity,
      int maxCacheBytes,
      EpochUnit epochUnit,
      UdfLoader udfs,
      Function<Expression, ValueVector> inputs) {
    this(
        arena,
        capacity,
        epochUnit,
        udfs,
        inputs,
        new EvaluationProgress(),
        new PatternMemory(maxCacheBytes),
        new JoinedTables(),
        null);
  }

  private ExpressionCompiler(
      ByteArena arena,
      int capacity,
      EpochUnit epochUnit,
      UdfLoader udfs,
      Function<Expression, ValueVector> inputs,
      EvaluationProgress progress,
      PatternMemory patternMemory,
      JoinedTables joinedTables,
      @Nullable RecordScope recordScope) {
    this.joinedTables = joinedTables;
    this.patternMemory = patternMemory;
    this.recordScope = recordScope;
    this.progress = progress;
    this.arena = arena;
    this.capacity = capacity;
    this.epochUnit = epochUnit;
    this.udfs = udfs;
    this.inputs = inputs;
  }

  /** Returns the joins of record expressions, with those of the siblings. */
  public JoinedTables getJoinedTables() {
    return joinedTables;
  }

  /** Sets the rows of the joins that are compiled afterwards, which are group expressions. */
  public void setJoinedRows(RowLookup rows) {
    joinedRows = rows;
  }

  public EvaluationProgress getProgress() {
    return progress;
  }

  /** Estimates the memory of the patterns and their caches, with those of the siblings. */
  public long estimatePatternBytes() {
    return patternMemory.getByteCount();
  }

  /**
   * Returns a compiler with the same arena, functions and progress, for other rows.
   *
   * @param rowScope is null unless the rows are those of an UNNEST
   */
  public ExpressionCompiler createSibling(
      int rowCapacity,
      Function<Expression, ValueVector> rowInputs,
      @Nullable RecordScope rowScope) {
    return new ExpressionCompiler(
        arena,
        rowCapacity,
        epochUnit,
        udfs,
        rowInputs,
        progress,
        patternMemory,
        joinedTables,
        rowScope);
  }

  /** Discards cached results. Call it whenever the input vectors change. */
  public void startBatch() {
    batchNumber++;
  }

  /** Truncates the arena to {@code size}. The cached values beyond it are computed again. */
  public void releaseStrings(int size) {
    arena.setSize(size);
    for (CachingEvaluator call : calls.values()) {
      call.invalidateStrings(size);
    }
  }

  /** As {@link #compile}, for a value that is kept in memory: it obeys its {@link LengthBound}. */
  public Evaluator compileStored(Expression expression) {
    Evaluator evaluator = compile(expression);
    if (evaluator instanceof LeafEvaluator) {
      return evaluator;
    }
    LengthBound bound = LengthBound.of(expression);
    if (!bound.needsCheck()) {
      return evaluator;
    }
    ValueVector result = createVector(expression.type());
    RowFunction check =
        new LengthCheck(bound, input -> compile(input).getResult(), evaluator.getResult(), result);
    return new CallEvaluator(new Evaluator[] {evaluator}, result, check, true);
  }

  private Evaluator[] compileArguments(Expression parent, int count, Demand demand) {
    Evaluator[] evaluators = new Evaluator[count];
    for (int index = 0; index < count; index++) {
      Expression argument = parent.arguments().get(index);
      if (SumEvaluator.mayBeSum(argument) && SumEvaluator.isDividend(parent, index)) {
        evaluators[index] = new LeafEvaluator(inputs.apply(argument));
        continue;
      }
      evaluators[index] =
          compile(
              argument,
              parent instanceof Expression.Call call
                  ? demand.getArgumentDemand(call, index)
                  : Demand.VALUE);
    }
    return evaluators;
  }

  /** As {@link #compile}, for a filter: a row that is not TRUE may be either FALSE or NULL. */
  public Evaluator compileCondition(Expression condition) {
    return compile(condition, Demand.IS_TRUE);
  }

  public Evaluator compile(Expression expression) {
    return compile(expression, Demand.VALUE);
  }

  Evaluator compile(Expression expression, Demand consumerDemand) {
    if (expression instanceof Expression.Literal literal) {
      ValueVector vector = createVector(literal.type());
      vector.setObject(0, literal.value());
      vector.repeatFirstRow();
      return new LeafEvaluator(vector);
    }
    if (SumEvaluator.mayBeSum(expression)) {
      return new SumEvaluator(inputs.apply(expression));
    }
    if (!CallIds.isCall(expression)) {
      return new LeafEvaluator(inputs.apply(expression));
    }
    Demand demand = consumerDemand.normalizeFor(expression);
    Map.Entry<Integer, Demand> key = Map.entry(callIds.getId(expression), demand);
    CachingEvaluator evaluator = calls.get(key);
    if (evaluator == null) {
      evaluator = new CachingEvaluator(compileCall(expression, demand));
      calls.put(key, evaluator);
    } else {
      evaluator.enableCache();
    }
    return evaluator;
  }

  private Evaluator compileCall(Expression expression, Demand demand) {
    if (recordScope != null && RecordScope.isShared(expression)) {
      return recordScope.compileShared(expression, demand);
    }
    if (expression instanceof Expression.UdfCall call) {
      ValueVector result = createVector(expression.type());
      Evaluator[] arguments = compileArguments(call, call.arguments().size(), demand);
      var udf =
          new UdfInvoker(
              call.function(), udfs, CallEvaluator.getResults(arguments), result, progress);
      return new CallEvaluator(arguments, result, trackProgress(udf, result), false);
    }
    Expression.Call call = (Expression.Call) expression;
    ScalarFunction function = call.function();
    Evaluator[] arguments =
        compileArguments(call, function == ScalarFunction.IN ? 1 : call.arguments().size(), demand);
    ValueVector result =
        new ValueVector(call.type(), arena, capacity, getEpochUnit(call, arguments));
    if (joinedRows == null && function == ScalarFunction.LOOKUP) {
      return joinedTables.compileLookup(call, arguments, result);
    }
    return switch (function) {
      case AND, OR, CASE, COALESCE, IS_TRUE_OR_FAILED ->
          new ConditionalEvaluator(function, demand, arguments, result);
      default ->
          new CallEvaluator(
              arguments,
              result,
              bindMeteredFunction(call, CallEvaluator.getResults(arguments), result),
              function != ScalarFunction.IS_NULL
                  && function != ScalarFunction.CONCAT_WS
                  && function != ScalarFunction.CREATE_ROW
                  && function != ScalarFunction.ARRAY_CONTAINS);
    };
  }

  /** A time in a collection is read in the unit of the table that the collection comes from. */
  private EpochUnit getEpochUnit(Expression.Call call, Evaluator[] arguments) {
    if (Lookup.isLookup(call)) {
      return Lookup.fromCall(call).epochUnit();
    }
    for (Evaluator argument : arguments) {
      if (argument.getResult().type.kind().isJsonText()) {
        return argument.getResult().epochUnit;
      }
    }
    return epochUnit;
  }

  private RowFunction bindMeteredFunction(
      Expression.Call call, ValueVector[] arguments, ValueVector result) {
    if (joinedRows == null && Lookup.isColumn(call)) {
      return JoinedTables.bindField(arguments, result);
    }
    if (recordScope != null
        && call.function() == ScalarFunction.ITEM
        && arguments[0].type.kind() != TypeKind.ELEMENT_ROW) {
      RowFunction lookup =
          JsonFunctions.bindIndexedItem(arguments, result, recordScope.collections);
      return MeteredFunction.wrap(call, lookup, new ValueVector[] {arguments[1], result}, progress);
    }
    return MeteredFunction.wrap(call, bindFunction(call, arguments, result), arguments, progress);
  }

  private RowFunction bindFunction(
      Expression.Call call, ValueVector[] arguments, ValueVector result) {
    ScalarFunction function = call.function();
    ValueVector first = arguments[0];
    return switch (function) {
      case NOT -> row -> result.setRaw(row, first.values[row] ^ 1);
      case IS_NULL -> row -> result.setBoolean(row, first.isAbsent(row));
      case EQUAL, NOT_EQUAL, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          Comparisons.bindOperator(function, first, arguments[1], result);
      case IN -> Comparisons.bindIn(call, first, result);
      case GREATEST -> Comparisons.bindExtreme(1, arguments, result);
      case LEAST -> Comparisons.bindExtreme(-1, arguments, result);
      case RAISE -> {
        String prefix =
            call.arguments().getFirst() instanceof Expression.Literal
                ? ""
                : "a row of an inner aggregation has failed: ";
        yield row -> result.setFailure(row, prefix.concat(first.getString(row)));
      }
      case FORMAT_NESTED -> NestedValues.bindFormat(first, result);
      case CREATE_ROW -> NestedValues.bindCreateRow(arguments, result);
      case TUPLE -> new TupleFunction(arguments, result);
      case LOOKUP ->
          new LookupFunction(
              Objects.requireNonNull(joinedRows), Lookup.fromCall(call), arguments, result);
      case CAST -> Casts.bindCast(first, result);
      case TRY_CAST -> Casts.bindTryCast(first, result);
      case EXTRACT -> CalendarFunctions.bindExtract(first.getString(0), arguments[1], result);
      case ADD_MONTHS -> CalendarFunctions.bindAddMonths(first, arguments[1], result);
      case MONTH_DIFFERENCE -> CalendarFunctions.bindMonthDifference(first, arguments[1], result);
      case PARSE_TIMESTAMP -> new TimePatternFunctions(arguments, result).bindParse();
      case SIMPLE_DATE_PARSE -> new TimePatternFunctions(arguments, result).bindSimpleParse();
      case SIMPLE_DATE_FORMAT -> new TimePatternFunctions(arguments, result).bindSimpleFormat();
      case DATE_FORMAT -> Casts.bindTimestampFormat(arguments[1].getString(0), first, result);
      case ITEM, CARDINALITY, ARRAY_CONTAINS, JSON_VALUE ->
          JsonFunctions.bind(function, arguments, result);
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, NEGATE, ABS ->
          NumericFunctions.bindArithmetic(function, first, arguments[arguments.length - 1], result);
      case FLOOR, CEIL, ROUND, TRUNCATE ->
          NumericFunctions.bindRounding(function, arguments, result);
      case POWER, SQRT, EXP, LN, LOG10, LOG ->
          NumericFunctions.bindDouble(function, first, arguments[arguments.length - 1], result);
      case REGEXP, REGEXP_EXTRACT, REGEXP_REPLACE ->
          RegexFunctions.bind(call, arguments, result, patternMemory);
      default -> StringFunctions.bind(function, arguments, result, progress);
    };
  }

  private ValueVector createVector(DataType type) {
    return new ValueVector(type, arena, capacity, epochUnit);
  }

  private static final class LeafEvaluator implements Evaluator {
    private final ValueVector vector;

    LeafEvaluator(ValueVector vector) {
      this.vector = vector;
    }

    @Override
    public ValueVector getResult() {
      return vector;
    }

    @Override
    public ValueVector evaluate(Selection selection) {
      return vector;
    }
  }

  /** Once it has a second user, passes on only the rows not yet computed in this batch. */
  private final class CachingEvaluator implements Evaluator {
    private final Evaluator delegate;
    private long[] batchNumberByRow = new long[0];
    private Selection missingRows = new Selection(0);

    CachingEvaluator(Evaluator delegate) {
      this.delegate = delegate;
    }

    void invalidateStrings(int arenaSize) {
      ValueVector result = getResult();

      for (int row = 0; row < batchNumberByRow.length; row++) {
        if (result.isSlice(row) && ByteArena.getOffset(result.values[row]) >= arenaSize) {
          batchNumberByRow[row] = 0;
        }
      }
    }

    void enableCache() {
      batchNumberByRow = new long[capacity];
      missingRows = new Selection(capacity);
    }

    @Override
    public ValueVector getResult() {
      return delegate.getResult();
    }

    @Override
    public ValueVector evaluate(Selection selection) {
      if (batchNumberByRow.length == 0) {
        return delegate.evaluate(selection);
      }
      int missingCount = 0;
      for (int index = 0; index < selection.count; index++) {
        int row = selection.rows[index];
        if (batchNumberByRow[row] != batchNumber) {
          batchNumberByRow[row] = batchNumber;
          missingRows.rows[missingCount++] = row;
        }
      }
      missingRows.count = missingCount;
      return delegate.evaluate(missingRows);
    }
  }

  private RowFunction trackProgress(RowFunction udf, ValueVector result) {
    return row -> {
      if (progress.isAborted()) {
        result.setNull(row);
      } else {
        progress.addSteps(1);
        udf.apply(row);
      }
    };
  }
}
