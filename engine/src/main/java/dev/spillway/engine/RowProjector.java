package dev.spillway.engine;

import dev.spillway.engine.json.JsonCursor;
import dev.spillway.engine.mirror.ChangeBlock;
import dev.spillway.engine.mirror.PackedRow;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Converts the chunks of a keyed table to the changes of one mirror. Not thread-safe. */
public final class RowProjector {
  private final ByteArena arena = new ByteArena(1024);
  private final ByteArena packedRow = new ByteArena(64);
  private final JsonCursor cursor = new JsonCursor(arena);

  /** The key and the stored row of one change. */
  private final ValueVector change = new ValueVector(DataType.STRING, arena, 2);

  private final ValueVector[] fields;
  private final long[] names;
  private final int nameBytes;

  public RowProjector(Projection projection) {
    List<DataType.Field> columns = projection.rowType().fields();
    fields = new ValueVector[columns.size()];
    names = new long[columns.size()];
    for (int index = 0; index < fields.length; index++) {
      fields[index] = new ValueVector(columns.get(index).type(), arena, 1);
      int start = arena.getSize();
      arena.append(columns.get(index).name().getBytes(StandardCharsets.UTF_8));
      names[index] = arena.getSliceFrom(start);
    }
    nameBytes = arena.getSize();
  }

  /** {@code content} is a chunk of the segment that ends at {@code endMillis}. */
  public ChangeBlock projectChunk(ByteBuffer content, long endMillis) {
    RowChunk chunk = new RowChunk(content);
    ChangeBlock.Builder block = new ChangeBlock.Builder();
    for (int index = 0; index < chunk.getChangeCount(); index++) {
      arena.setSize(nameBytes);
      chunk.decodeChange(index, change);
      long storedRow = change.values[1];
      boolean isDeletion = ByteArena.getLength(storedRow) == 0;
      block.addChange(arena, change.values[0], isDeletion ? null : packRow(storedRow));
    }
    return block.build(endMillis);
  }

  private ByteArena packRow(long storedRow) {
    for (ValueVector field : fields) {
      field.setNull(0);
    }
    cursor.open(storedRow);
    while (fields.length > 0 && cursor.advance()) {
      long name = cursor.getName();
      for (int index = 0; index < fields.length; index++) {
        if (arena.isSameText(name, names[index])) {
          decodeField(index);
        }
      }
    }
    packedRow.clearAndTrim();
    for (ValueVector field : fields) {
      PackedRow.appendField(packedRow, field);
    }
    return packedRow;
  }

  /** A value that does not convert fails the events that read it, and leaves the mirror usable. */
  private void decodeField(int index) {
    try {
      cursor.decode(cursor.getValue(), fields[index], 0);
    } catch (DataException e) {
      fields[index].setFailure(0, "member " + arena.getString(names[index]) + ": " + e.getReason());
    }
  }
}
