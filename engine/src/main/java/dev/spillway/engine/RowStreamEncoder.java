package dev.spillway.engine;

import dev.spillway.engine.aggregate.RowSink;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.ViewShape.RowStream;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the rows that one task yields for a {@link RowStream}, as JSON in one compressed block
 * per range. No other task has a record between those of a range, so sorting the blocks sorts the
 * rows, however the input was divided.
 */
final class RowStreamEncoder implements RowSink {
  /** The text before the value of each output. */
  private final byte[][] prefixes;

  /** The last value of each TIMESTAMP output and its text. A batch has one arrival time. */
  private final long[] lastMillis;

  private final byte[][] lastTimeTexts;

  private final ByteArena text = new ByteArena(256);
  private List<BatchRange> ranges = List.of();
  private int rangeIndex;
  private RowBlocks blocks = RowBlocks.forRowStream();
  private RecordBatchWriter writer = new RecordBatchWriter(0);

  RowStreamEncoder(ViewDefinition view) {
    List<NamedExpression> outputs = view.outputs();
    prefixes = new byte[outputs.size()][];
    lastMillis = new long[outputs.size()];
    lastTimeTexts = new byte[outputs.size()][];
    for (int index = 0; index < prefixes.length; index++) {
      text.setSize(0);
      text.appendByte(index == 0 ? '{' : ',');
      JsonOutput.appendString(text, outputs.get(index).name());
      text.appendByte(':');
      prefixes[index] = text.toArray();
    }
  }

  /** Discards the rows so far. The next ones belong to {@code taskRanges}, in their order. */
  void reset(List<BatchRange> taskRanges) {
    ranges = taskRanges;
    rangeIndex = 0;
    blocks = RowBlocks.forRowStream();
    writer = new RecordBatchWriter(0);
  }

  @Override
  public void addRows(ValueVector[] values, Selection rows) {
    long[] partitions = values[RowStream.PARTITION_KEY_INDEX].values;
    long[] offsets = values[RowStream.OFFSET_KEY_INDEX].values;
    for (int index = 0; index < rows.count; index++) {
      int row = rows.rows[index];
      while (!containsRecord(ranges.get(rangeIndex), partitions[row], offsets[row])) {
        finishBlock();
        rangeIndex++;
      }
      text.setSize(0);
      for (int column = 0; column < prefixes.length; column++) {
        text.append(prefixes[column]);
        appendValue(column, values[RowStream.FIRST_OUTPUT_KEY_INDEX + column], row);
      }
      text.appendByte('}');
      writer.appendRecord(text);
      text.clearAndTrim();
    }
  }

  private void appendValue(int column, ValueVector vector, int row) {
    if (vector.type.kind() != TypeKind.TIMESTAMP || vector.isAbsent(row)) {
      JsonOutput.appendValue(text, vector, row);
    } else if (lastTimeTexts[column] != null && lastMillis[column] == vector.values[row]) {
      text.append(lastTimeTexts[column]);
    } else {
      int start = text.getSize();
      JsonOutput.appendValue(text, vector, row);
      lastMillis[column] = vector.values[row];
      lastTimeTexts[column] = Arrays.copyOfRange(text.getArray(), start, text.getSize());
    }
  }

  long getMemoryBytes() {
    return blocks.getMemoryBytes() + writer.getMemoryBytes();
  }

  RowBlocks finish() {
    finishBlock();
    return blocks;
  }

  private static boolean containsRecord(BatchRange range, long partition, long offset) {
    long index = offset - range.baseOffset() - range.firstRecord();
    return partition == range.partition() && index >= 0 && index < range.recordCount();
  }

  private void finishBlock() {
    if (writer.getRecordCount() > 0) {
      BatchRange range = ranges.get(rangeIndex);
      blocks.addBlock(
          range.arrivalMillis(),
          range.partition(),
          range.baseOffset() + range.firstRecord(),
          writer.finish());
      writer.clear();
    }
  }
}
