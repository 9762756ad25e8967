package dev.spillway.engine.json;

import dev.spillway.engine.vector.Bytes;
import org.jspecify.annotations.Nullable;

/** The known member names of the objects at one nesting path: an open-addressing hash set. */
final class MemberTable {
  /** Predicts an object's first member. */
  final Member start = Member.createAnonymous();

  private @Nullable Member[] slots = new Member[8];
  private int size;

  @Nullable Member find(byte[] bytes, int offset, int length) {
    int mask = slots.length - 1;
    for (int slot = computeHash(bytes, offset, length) & mask; ; slot = (slot + 1) & mask) {
      Member member = slots[slot];
      if (member == null
          || (member.nameLength == length
              && Bytes.isEqual(member.name, 0, bytes, offset, length))) {
        return member;
      }
    }
  }

  /** Adds a name that is not in the table. */
  Member add(byte[] bytes, int offset, int length) {
    if (++size * 4 > slots.length) {
      @Nullable Member[] oldSlots = slots;
      slots = new Member[2 * oldSlots.length];
      for (Member member : oldSlots) {
        if (member != null) {
          insert(member);
        }
      }
    }
    Member member = new Member(bytes, offset, length);
    insert(member);
    return member;
  }

  private void insert(Member member) {
    int mask = slots.length - 1;
    int slot = computeHash(member.name, 0, member.nameLength) & mask;
    while (slots[slot] != null) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = member;
  }

  /** Hashes the first and the last 8 bytes, without a branch on the length. */
  private static int computeHash(byte[] bytes, int offset, int length) {
    long mask = Bytes.getMask(length);
    long first = Bytes.getWord(bytes, offset) & mask;
    long last = Bytes.getWord(bytes, offset + Math.max(length - Long.BYTES, 0)) & mask;
    return (int) Bytes.mixBits(first + Long.rotateLeft(last, 29) + length);
  }
}
