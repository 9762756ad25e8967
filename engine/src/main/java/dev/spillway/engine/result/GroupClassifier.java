package dev.spillway.engine.result;

import dev.spillway.engine.aggregate.GroupSource;
import dev.spillway.engine.aggregate.RunningTable;
import dev.spillway.engine.expression.Evaluator;
import dev.spillway.engine.expression.RowLookup;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the HAVING and ORDER BY of a view on groups of its running state, one batch of rows at
 * a time. It only narrows the groups that reach a {@link ViewFinalizer}, which decides.
 */
public final class GroupClassifier {
  /** The length of the start of a sort key that {@link #encodeRankPrefix} provides. */
  private static final int PREFIX_BYTES = 2 * Long.BYTES;

  /** Groups up to this size all get the largest batches. */
  private static final int MIN_GROUP_BYTES = 256;

  private final ViewDefinition view;
  private final long windowStart;
  private final long windowEnd;
  private final int maxRowBytes;
  private final List<SortKey> sortKeys;
  private final List<Integer> partitionKeyIndexes;
  private final int[] prefixKeyIndexes;
  private final int[] readAggregateIndexes;
  private final boolean readsKeys;
  private final ByteArena sortKey = new ByteArena(64);
  private @Nullable Batch batch;

  public GroupClassifier(ViewDefinition view, long windowStart, long windowEnd, int maxRowBytes) {
    this.view = view;
    this.windowStart = windowStart;
    this.windowEnd = windowEnd;
    this.maxRowBytes = maxRowBytes;
    sortKeys = view.topK().map(TopK::sortKeys).orElse(List.of());
    partitionKeyIndexes = view.topK().map(TopK::partitionKeys).orElse(List.of());
    // A partition key is the same in all rows that are compared, so it would only waste the prefix.
    prefixKeyIndexes =
        IntStream.range(0, view.topK().map(TopK::orderKeyCount).orElse(0))
            .filter(
                index ->
                    !(sortKeys.get(index).expression() instanceof Expression.GroupKeyReference key
                        && partitionKeyIndexes.contains(key.index())))
            .toArray();
    readsKeys =
        view.topK().isPresent() || reads(view, Expression.GroupKeyReference.class::isInstance);
    readAggregateIndexes =
        IntStream.range(0, view.aggregates().size())
            .filter(
                index ->
                    reads(
                        view,
                        leaf ->
                            leaf instanceof Expression.AggregateReference aggregate
                                && aggregate.index() == index))
            .toArray();
  }

  /** Returns whether every group of {@code view} has a row. */
  public static boolean selectsAllGroups(ViewDefinition view) {
    return view.topK().isEmpty() && view.having().equals(Expression.Literal.TRUE);
  }

  /**
   * Returns whether a group without a row can get one although its aggregates do not change. An
   * updating view reads the window only to drop the groups that have not changed.
   */
  public static boolean dependsOnWindow(ViewDefinition view) {
    return !view.window().isUnbounded()
        && reads(
            view,
            leaf ->
                leaf == Expression.Variable.WINDOW_START || leaf == Expression.Variable.WINDOW_END);
  }

  private static boolean reads(ViewDefinition view, Predicate<Expression> isLeaf) {
    return view.listSelectionExpressions().stream().anyMatch(root -> root.containsMatch(isLeaf));
  }

  /** Evaluates groups of {@code results} from index {@code start}, and returns their number. */
  public int evaluateBatch(RunningTable.Results results, int start) {
    long groupBytes = results.getMaxGroupBytes();
    if (batch == null || batch.maxGroupBytes < groupBytes) {
      batch = new Batch(Math.max(MIN_GROUP_BYTES, 2 * groupBytes), results);
    }
    return batch.evaluate(results, start);
  }

  /** Returns the rows of the batch that pass HAVING, and in which no expression has failed. */
  public Selection getPassedRows() {
    return getBatch().cursor.rows;
  }

  public boolean hasFailed(int row) {
    return getBatch().failures.getReason(row) != null;
  }

  /** Returns the keys of the PARTITION BY of the top-k. */
  public ValueVector[] getPartitionKeys() {
    ValueVector[] keys = getBatch().cursor.keys;
    return partitionKeyIndexes.stream().map(index -> keys[index]).toArray(ValueVector[]::new);
  }

  /**
   * Sets the two elements of {@code prefix} to the start of the sort key of a passed row. Within a
   * partition, a row with a lower prefix in signed order has a better rank, and rows that tie have
   * equal prefixes.
   */
  public void encodeRankPrefix(int row, long[] prefix) {
    sortKey.setSize(0);
    for (int index = 0;
        index < prefixKeyIndexes.length && sortKey.getSize() < PREFIX_BYTES;
        index++) {
      getBatch().encoder.appendValue(sortKey, prefixKeyIndexes[index], row);
    }
    for (int index = 0; index < prefix.length; index++) {
      int offset = index * Long.BYTES;
      long word =
          Bytes.getWord(sortKey.getArray(), offset) & Bytes.getMask(sortKey.getSize() - offset);
      prefix[index] = Long.reverseBytes(word) ^ Long.MIN_VALUE;
    }
  }

  private Batch getBatch() {
    return Objects.requireNonNull(batch);
  }

  /** The compiled expressions, which serve the results of any table. */
  private final class Batch implements GroupSource {
    final long maxGroupBytes;
    final GroupCursor cursor;
    final SortKeyEncoder encoder;
    final RowFailures failures;
    private final Evaluator having;
    private RunningTable.Results results;

    Batch(long maxGroupBytes, RunningTable.Results results) {
      this.maxGroupBytes = maxGroupBytes;
      this.results = results;
      cursor = new GroupCursor(view, this, windowStart, windowEnd, maxRowBytes, RowLookup.EMPTY);
      having = cursor.compiler.compileCondition(view.having());
      encoder = new SortKeyEncoder(sortKeys, cursor);
      failures = new RowFailures(cursor.capacity);
    }

    int evaluate(RunningTable.Results evaluated, int start) {
      results = evaluated;
      int[] groups = results.getGroups();
      int count = readsKeys ? cursor.load(groups, start) : cursor.loadWithoutKeys(groups, start);
      failures.clear();
      ValueVector condition = having.evaluate(cursor.rows);
      failures.collect(condition, cursor.rows, "HAVING");
      cursor.rows.selectTrue(cursor.rows, condition);
      encoder.evaluateRows(failures);
      return count;
    }

    @Override
    public int getGroupCount() {
      return GroupCursor.MAX_BATCH_ROWS;
    }

    @Override
    public long getMaxGroupBytes() {
      return maxGroupBytes;
    }

    @Override
    public void loadKeys(int[] groups, int start, int count, ValueVector[] keyVectors) {
      results.loadKeys(start, count, keyVectors);
    }

    @Override
    public void loadResults(int[] groups, int start, int count, ValueVector[] resultVectors) {
      for (int index : readAggregateIndexes) {
        results.loadAggregate(index, start, count, resultVectors[index]);
      }
    }
  }
}
