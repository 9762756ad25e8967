package dev.spillway.engine;

import dev.spillway.engine.ResultBound.Cost;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.batch.DecompressedSize;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.Unnest;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.RowBound;
import dev.spillway.engine.vector.KeyEncoding;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;

/**
 * Bounds the state that a batch can add to the outputs of a table, before it is aggregated: every
 * record may be a new group of every view, with its {@link ResultBound}, or a dead letter. In a
 * view with {@link Unnest}, every element that fits in the batch's bytes may be a new group.
 */
public final class StateBound {
  /** The compressed members of a dead letter other than its payload. */
  private static final int DEAD_LETTER_BYTES = 16;

  /** The compressed message of a user-defined function's exception. */
  private static final int UDF_REASON_BYTES = 128;

  /**
   * Dead letters are compressed in batches of this size, so a longer repetition is stored again.
   */
  private static final double RECOMPRESSION_BYTES = 128 << 10;

  // Short records resemble their neighbors, and compress to this share. Long ones may not compress.
  private static final double SHORT_RECORD_SHARE = 0.25;
  private static final double LONG_RECORD_BYTES = 2 << 10;

  /** The longest key encoding of a number, and the framing of a string. */
  private static final int MAX_SCALAR_BYTES = 17;

  /** An escape of two bytes in the input can have six in a row. */
  private static final int MAX_ESCAPE_FACTOR = 3;

  /** Far above any heap, and low enough that sums of bounds do not overflow. */
  private static final double MAX_BYTES = 1e15;

  private final TablePlan plan;
  private final List<ViewDefinition> views;
  private final List<RowGrowth> rows;
  private final Growth allViews;
  private final Growth results;
  private Growth largestView = new Growth(0, 0);
  private int candidateLimit;

  /**
   * The state of some views.
   *
   * @param stringFactor the state per byte of input: how often the most used string column is
   *     stored, since the columns share the record's bytes, and the groups of unnested elements
   */
  private record Growth(double bytesPerRecord, double stringFactor) {
    static Growth forMemory(List<ViewDefinition> views) {
      return sum(
          views,
          DEAD_LETTER_BYTES,
          view -> {
            Cost ranking = ResultBound.of(view).memory();
            return new Cost(
                computeFixedBytes(view) + ranking.bytesPerGroup(), 1 + ranking.tableFactor());
          });
    }

    static Growth sum(
        List<ViewDefinition> views, double baseBytes, Function<ViewDefinition, Cost> costs) {
      LengthBound strings = LengthBound.ZERO;
      double fixedBytes = baseBytes;
      double unnestFactor = 0;
      for (ViewDefinition view : views) {
        Cost cost = costs.apply(view);
        LengthBound stored =
            LengthBound.sum(view.listStoredExpressions()).times(cost.tableFactor());
        if (view.unnest().isPresent()) {
          // An outer UNNEST's row without an element has the bytes of the record's braces.
          unnestFactor +=
              (cost.bytesPerGroup() + stored.constantBytes()) / Unnest.MIN_ELEMENT_BYTES
                  + Unnest.MAX_STRING_COPIES * stored.getMaxFactor();
        } else {
          strings = strings.plus(stored);
          fixedBytes += cost.bytesPerGroup();
        }
      }
      return new Growth(
          fixedBytes + strings.constantBytes(), strings.getMaxFactor() + unnestFactor);
    }

    Growth max(Growth other) {
      return new Growth(
          Math.max(bytesPerRecord, other.bytesPerRecord),
          Math.max(stringFactor, other.stringFactor));
    }

    long computeBytes(int recordCount, long decompressedBytes, double payloadBytes) {
      return toByteCount(
          bytesPerRecord * recordCount + Math.max(stringFactor * decompressedBytes, payloadBytes));
    }
  }

  /** A view's rows. The strings of one group have {@code stringFactor} bytes per byte of input. */
  private record RowGrowth(RowBound bound, double constantBytes, double stringFactor) {
    static RowGrowth of(ViewDefinition view) {
      LengthBound stored = LengthBound.sum(view.listStoredExpressions());
      return new RowGrowth(RowBound.of(view), stored.constantBytes(), stored.getMaxFactor());
    }

    double computeTextBytes(long decompressedBytes) {
      return MAX_ESCAPE_FACTOR * (constantBytes + stringFactor * decompressedBytes);
    }
  }

  public StateBound(TablePlan plan) {
    this.plan = plan;
    views = plan.views();
    rows = views.stream().map(RowGrowth::of).toList();
    allViews = Growth.forMemory(views);
    results = Growth.sum(views, 0, view -> ResultBound.of(view).disk());
    for (ViewDefinition view : plan.views()) {
      largestView = largestView.max(Growth.forMemory(List.of(view)));
      candidateLimit = Math.max(candidateLimit, ResultBound.of(view).candidateLimit());
    }
  }

  /** {@code sizes} is used only if a view stores strings from the input, or has UNNEST. */
  public BatchSize computeSize(ByteBuffer batch, int recordCount, DecompressedSize sizes) {
    long formatBound = DecompressedSize.readFormatBound(batch);
    long decompressedBytes =
        allViews.stringFactor == 0 ? 0 : sizes.computeUpperBound(batch, formatBound);
    double payloadBytes = computePayloadBytes(batch, recordCount, formatBound);
    StateSize state =
        new StateSize(
            allViews.computeBytes(recordCount, decompressedBytes, payloadBytes),
            largestView.computeBytes(recordCount, decompressedBytes, payloadBytes),
            results.computeBytes(recordCount, decompressedBytes, 0));
    // Other views can reject a record that some store.
    long recordBytes =
        allViews.computeBytes(1, decompressedBytes, 0)
            + toByteCount(Math.min(payloadBytes, DeadLetterEncoder.MAX_RECORD_BYTES));
    return includeRows(
        state, recordBytes, index -> rows.get(index).computeTextBytes(decompressedBytes));
  }

  /** {@code textBytes} returns the length of the strings of a view's largest group. */
  private BatchSize includeRows(StateSize state, long recordBytes, IntToDoubleFunction textBytes) {
    double rowBytes = 0;
    double reservedBytes = 0;
    for (int index = 0; index < rows.size(); index++) {
      RowBound bound = rows.get(index).bound;
      double groupBytes = textBytes.applyAsDouble(index);
      rowBytes = Math.max(rowBytes, bound.computeBytes(groupBytes));
      reservedBytes += bound.computeReservedBytes(groupBytes);
    }
    return new BatchSize(state, recordBytes, toByteCount(rowBytes), toByteCount(reservedBytes));
  }

  /** Bounds the state of the records of a valid {@code partial}, by their actual groups. */
  public BatchSize measurePartial(ByteBuffer partial) {
    List<EncodedState> outputs = Partials.readSections(partial);
    long deadLetterBytes =
        outputs.stream().skip(views.size()).mapToLong(output -> output.state().remaining()).sum();
    List<GroupTables.SectionSize> sections =
        new GroupTables(plan).measureSections(outputs.stream().map(EncodedState::state).toList());
    StateSize size = ResultBound.NONE.computeSize(deadLetterBytes, 0, 0);
    for (int index = 0; index < views.size(); index++) {
      ViewDefinition view = views.get(index);
      int groupCount = sections.get(index).groupCount();
      size =
          size.addOutput(
              ResultBound.of(view)
                  .computeSize(
                      sections.get(index).byteCount(),
                      groupCount,
                      groupCount * GroupTable.getBytesPerGroup(view)));
    }
    // Each of its records has fitted a partial.
    return includeRows(size, 0, index -> (double) sections.get(index).maxTextBytes());
  }

  /** Returns the highest {@link ResultBound#candidateLimit} of the views. */
  public int getCandidateLimit() {
    return candidateLimit;
  }

  static long toByteCount(double bound) {
    return (long) Math.min(bound, MAX_BYTES);
  }

  /** Bounds the payloads of dead letters. Only zstd finds repetitions that their batches miss. */
  private double computePayloadBytes(ByteBuffer batch, int recordCount, long formatBound) {
    double repeatedBytes =
        DecompressedSize.isZstd(batch) ? Math.max(0, formatBound - RECOMPRESSION_BYTES) : 0;
    double recordBytes = repeatedBytes / recordCount;
    double storedShare = Math.clamp(recordBytes / LONG_RECORD_BYTES, SHORT_RECORD_SHARE, 1);
    // No batch of dead letters holds more information than the whole input batch.
    storedShare = Math.min(storedShare, batch.remaining() / RECOMPRESSION_BYTES);
    return batch.remaining() * countPayloadCopies(batch.remaining())
        + storedShare * repeatedBytes * countPayloadCopies(recordBytes);
  }

  /** Each view can reject a record. Its adjacent copies compress to one unless it is long. */
  private double countPayloadCopies(double recordBytes) {
    return 1 + Math.max(0, views.size() - 1) * Math.min(1, recordBytes / RECOMPRESSION_BYTES);
  }

  private static long computeFixedBytes(ViewDefinition view) {
    List<Expression> keys = view.groupKeys();
    boolean isKeyEncoded = keys.size() != 1 || !KeyEncoding.isFixedWidth(keys.getFirst().type());
    boolean hasUdf =
        view.listRecordExpressions().stream()
            .anyMatch(root -> root.containsMatch(Expression.UdfCall.class::isInstance));
    return GroupTable.getBytesPerGroup(view)
        + (isKeyEncoded ? (long) MAX_SCALAR_BYTES * keys.size() : 0)
        + (hasUdf ? UDF_REASON_BYTES : 0);
  }
}
