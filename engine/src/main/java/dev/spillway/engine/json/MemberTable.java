package dev.spillway.engine.json;

import dev.spillway.engine.vector.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The known member names of the objects at one nesting path: an open-addressing hash set.
 *
 * <p>A <em>short name</em> has at most 15 bytes, none of them special in a string. With its closing
 * quote it fits in two words, which identify it without a branch on its length.
 */
final class MemberTable {
  private static final int MAX_SHORT_NAME_LENGTH = 2 * Long.BYTES - 1;

  /** Predicts an object's first member. */
  final JsonMember start = JsonMember.createAnonymous();

  private @Nullable JsonMember[] slots = new JsonMember[8];
  private int size;

  /** Returns the member whose short name and closing quote are at {@code position}, or null. */
  @Nullable JsonMember findShortName(byte[] text, int position) {
    long low = Bytes.getWord(text, position);
    long high = Bytes.getWord(text, position + Long.BYTES);
    long lowSpecial = JsonScanner.findSpecialBytes(low);
    long highSpecial = JsonScanner.findSpecialBytes(high);
    long highMask = ((lowSpecial - 1) & ~lowSpecial) >> 63;
    low &= lowSpecial ^ (lowSpecial - 1);
    high &= (highSpecial ^ (highSpecial - 1)) & highMask;
    int mask = slots.length - 1;
    for (int slot = computeHash(low, high) & mask; ; slot = (slot + 1) & mask) {
      JsonMember member = slots[slot];
      if (member == null || ((member.shortNameLow ^ low) | (member.shortNameHigh ^ high)) == 0) {
        return member;
      }
    }
  }

  /** Returns the member with any unescaped name, which is in a padded array, or null. */
  @Nullable JsonMember find(byte[] bytes, int offset, int length) {
    int mask = slots.length - 1;
    for (int slot = computeHash(bytes, offset, length) & mask; ; slot = (slot + 1) & mask) {
      JsonMember member = slots[slot];
      if (member == null
          || (member.nameLength == length
              && Bytes.isEqual(member.name, 0, bytes, offset, length))) {
        return member;
      }
    }
  }

  /** Adds a name that is not in the table. */
  JsonMember add(byte[] bytes, int offset, int length) {
    if (++size * 8 > slots.length) {
      @Nullable JsonMember[] oldSlots = slots;
      slots = new JsonMember[2 * oldSlots.length];
      for (JsonMember member : oldSlots) {
        if (member != null) {
          insert(member);
        }
      }
    }
    JsonMember member = new JsonMember(bytes, offset, length);
    if (length <= MAX_SHORT_NAME_LENGTH && JsonScanner.skipPlainText(member.name, 0) == length) {
      member.shortNameLow = getQuotedWord(member.name, 0, length);
      member.shortNameHigh = getQuotedWord(member.name, Long.BYTES, length - Long.BYTES);
    }
    insert(member);
    return member;
  }

  private void insert(JsonMember member) {
    int mask = slots.length - 1;
    int slot = computeHash(member.name, 0, member.nameLength) & mask;
    while (slots[slot] != null) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = member;
  }

  /** Returns the first {@code length} bytes of a word and then a quote, as far as they fit. */
  private static long getQuotedWord(byte[] bytes, int offset, int length) {
    long mask = Bytes.getMask(length);
    long quote = ('"' * Bytes.LOW_BITS) & (Bytes.getMask(length + 1) ^ mask);
    return (Bytes.getWord(bytes, offset) & mask) | quote;
  }

  private static int computeHash(byte[] bytes, int offset, int length) {
    return length > MAX_SHORT_NAME_LENGTH
        ? (int) Bytes.computeHash(bytes, offset, length, 0)
        : computeHash(
            getQuotedWord(bytes, offset, length),
            getQuotedWord(bytes, offset + Long.BYTES, length - Long.BYTES));
  }

  private static int computeHash(long low, long high) {
    return (int) Bytes.mixBits(low + Long.rotateLeft(high, 29));
  }
}
