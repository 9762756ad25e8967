package dev.spillway.engine.aggregate.sketch;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * Reads and writes stored sketches. One is the number of used registers and their entries, in
 * ascending order. Each has the number of unused registers since the previous one in place of its
 * index, which makes it one or two bytes.
 */
public final class SketchCodec {
  private int[] entries = {};

  public static void writeEntries(WireWriter writer, int[] entries, int count) {
    writer.writeVarInt(count);
    int nextRegister = 0;
    for (int index = 0; index < count; index++) {
      writer.writeVarInt(entries[index] - Registers.createEntry(nextRegister, 0));
      nextRegister = Registers.getEntryRegister(entries[index]) + 1;
    }
  }

  /** Reads one sketch into the start of {@link #getEntries}, and returns its number of entries. */
  public int readEntries(WireReader reader) {
    int count = reader.readCount();
    if (count > entries.length) {
      entries = new int[count];
    }
    int nextRegister = 0;
    for (int index = 0; index < count; index++) {
      int relativeEntry = reader.readVarInt();
      int register = nextRegister + Registers.getEntryRegister(relativeEntry);
      int rank = Registers.getEntryRank(relativeEntry);
      if (register >= Registers.REGISTER_COUNT || rank == 0 || rank > Registers.MAX_RANK) {
        throw new FormatException("a sketch has the rank " + rank + " in register " + register);
      }
      entries[index] = Registers.createEntry(register, rank);
      nextRegister = register + 1;
    }
    return count;
  }

  /** The next {@link #readEntries} overwrites or replaces the array. */
  public int[] getEntries() {
    return entries;
  }
}
