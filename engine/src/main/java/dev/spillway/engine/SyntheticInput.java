package dev.spillway.engine;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Decimals;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Generates valid events for a plan, to warm up a new executor. They vary in the ways that real
 * events do (lengths, missing members, repeated keys, the strings that filters test for), so that
 * the JIT compiles the branches that real input takes.
 */
public final class SyntheticInput {
  private static final int RECORDS_PER_BATCH = 100;
  private static final long ARRIVAL_MILLIS = 1_800_000_000_000L;
  private static final byte[] TEXT =
      "Lorem ipsum dolor sit amet, 0123456789 (consectetur adipiscing elit)"
          .getBytes(StandardCharsets.UTF_8);

  private final List<Column> columns;
  private final byte[][] memberPrefixes;
  private final Map<Integer, List<String>> literalsByColumn = new HashMap<>();
  private final SplittableRandom random;
  private final ByteArena event = new ByteArena(512);

  private SyntheticInput(TablePlan plan, long seed) {
    columns = plan.table().columns();
    random = new SplittableRandom(seed);
    memberPrefixes = new byte[columns.size()][];
    for (int index = 0; index < columns.size(); index++) {
      event.setSize(0);
      JsonOutput.appendString(event, columns.get(index).path().getLast());
      event.appendByte(':');
      memberPrefixes[index] = event.toArray();
    }
    for (ViewDefinition view : plan.views()) {
      collectLiterals(view.filter());
      for (Aggregate aggregate : view.aggregates()) {
        collectLiterals(aggregate.filter());
        collectLiterals(aggregate.argument());
      }
    }
  }

  /** Returns zstd batches of partition 0 that hold {@code recordCount} records in all. */
  public static List<BatchRange> generate(TablePlan plan, int recordCount, long seed) {
    SyntheticInput input = new SyntheticInput(plan, seed);
    List<BatchRange> ranges = new ArrayList<>();
    int offset = 0;
    while (offset < recordCount) {
      RecordBatchWriter writer = new RecordBatchWriter(ARRIVAL_MILLIS);
      int count = 0;
      // The size bound keeps the writer from starting a second batch.
      for (int byteCount = 0;
          count < Math.min(RECORDS_PER_BATCH, recordCount - offset) && byteCount < 64 << 10;
          count++) {
        input.event.setSize(0);
        input.appendObject(0, 1);
        writer.appendRecord(input.event);
        byteCount += input.event.getSize();
      }
      ranges.add(new BatchRange(writer.finish(), 0, offset, ARRIVAL_MILLIS, count, 0, count, null));
      offset += count;
    }
    return ranges;
  }

  private void collectLiterals(Expression expression) {
    List<Expression> arguments = expression.arguments();
    for (Expression argument : arguments) {
      collectLiterals(argument);
      if (arguments.getFirst() instanceof Expression.ColumnReference column
          && argument instanceof Expression.Literal literal
          && literal.value() instanceof String value) {
        literalsByColumn.computeIfAbsent(column.index(), _ -> new ArrayList<>()).add(value);
      }
    }
  }

  /**
   * Appends the columns at {@code depth} from {@code firstIndex}, up to the end of their parent.
   */
  private void appendObject(int firstIndex, int depth) {
    event.appendByte('{');
    int start = event.getSize();
    for (int index = firstIndex; index < columns.size(); index++) {
      Column column = columns.get(index);
      if (column.path().size() < depth) {
        break;
      }
      // Strings are never NULL, because a UDF that does not expect it would throw.
      TypeKind kind = column.type().kind();
      int variant = kind == TypeKind.STRING || kind == TypeKind.ROW ? 2 : random.nextInt(24);
      if (column.path().size() == depth && variant > 0) {
        if (event.getSize() > start) {
          event.appendByte(',');
        }
        event.append(memberPrefixes[index]);
        if (variant == 1) {
          JsonOutput.appendSyntax(event, "null");
        } else {
          appendValue(index, column.type(), depth);
        }
      }
    }
    event.appendByte('}');
  }

  private void appendValue(int index, DataType type, int depth) {
    switch (type.kind()) {
      case ROW -> appendObject(index + 1, depth + 1);
      case ARRAY, MAP, ELEMENT_ROW -> appendContainer(index, type, depth);
      case BOOLEAN -> JsonOutput.appendSyntax(event, random.nextBoolean() ? "true" : "false");
      case INT -> appendNumber(6, 0);
      case BIGINT -> appendNumber(13, 0);
      case DOUBLE -> appendNumber(8, 3);
      case DECIMAL -> appendNumber(Math.min(type.precision(), 7), type.scale());
      case TIMESTAMP, DATE ->
          JsonOutput.appendTimestamp(event, ARRIVAL_MILLIS - random.nextInt(10_000));
      case STRING -> {
        List<String> literals = literalsByColumn.getOrDefault(index, List.of());
        if (!literals.isEmpty() && random.nextInt(8) > 0) {
          JsonOutput.appendString(event, literals.get(random.nextInt(literals.size())));
        } else {
          int length = 1 + random.nextInt(random.nextBoolean() ? 16 : TEXT.length);
          JsonOutput.appendString(event, TEXT, random.nextInt(TEXT.length - length + 1), length);
        }
      }
    }
  }

  private void appendContainer(int index, DataType type, int depth) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    boolean isRow = type.kind() == TypeKind.ELEMENT_ROW;
    // Nested collections have one element, so that the size is linear in that of the type.
    int count = isRow ? type.fields().size() : type.getElementType().kind().isJsonText() ? 1 : 3;
    event.appendByte(isArray ? '[' : '{');
    for (int position = 0; position < count; position++) {
      DataType.Field field = type.fields().get(isRow ? position : 0);
      JsonOutput.appendSyntax(event, position == 0 ? "" : ",");
      if (!isArray) {
        JsonOutput.appendString(event, isRow ? field.name() : "key" + position);
        event.appendByte(':');
      }
      appendValue(index, field.type(), depth);
    }
    event.appendByte(isArray ? ']' : '}');
  }

  /** A uniform digit count makes small values repeat, like hot keys. */
  private void appendNumber(int maxDigitCount, int scale) {
    long bound = Decimals.getPowerOfTen(1 + random.nextInt(maxDigitCount));
    JsonOutput.appendNumber(event, random.nextLong(bound), scale);
  }
}
