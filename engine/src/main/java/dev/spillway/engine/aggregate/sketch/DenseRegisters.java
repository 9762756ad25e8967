package dev.spillway.engine.aggregate.sketch;

import dev.spillway.engine.vector.Bytes;

/** One byte for each register. */
public final class DenseRegisters extends Registers {
  private static final int OBJECT_BYTES = 48;

  private final byte[] ranks = new byte[REGISTER_COUNT];

  public DenseRegisters(Registers source) {
    for (int entry : source.listEntries()) {
      addEntry(entry);
    }
  }

  @Override
  int getRank(int register) {
    return ranks[register];
  }

  @Override
  public void addEntry(int entry) {
    int register = getEntryRegister(entry);
    if (getEntryRank(entry) > ranks[register]) {
      noteRankChange(ranks[register], getEntryRank(entry));
      ranks[register] = (byte) getEntryRank(entry);
    }
  }

  @Override
  public int[] listEntries() {
    int[] entries = new int[getUsedCount()];
    int count = 0;
    for (int start = 0; start < REGISTER_COUNT; start += Long.BYTES) {
      // A rank is below 128, so this sets the high bit of exactly the bytes that are not 0.
      long usedBits = (Bytes.getWord(ranks, start) + ~Bytes.HIGH_BITS) & Bytes.HIGH_BITS;
      for (; usedBits != 0; usedBits &= usedBits - 1) {
        int register = start + (Long.numberOfTrailingZeros(usedBits) >>> 3);
        entries[count++] = createEntry(register, ranks[register]);
      }
    }
    return entries;
  }

  @Override
  public long getMemoryBytes() {
    return OBJECT_BYTES + REGISTER_COUNT;
  }
}
