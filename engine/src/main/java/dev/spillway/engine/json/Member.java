package dev.spillway.engine.json;

import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.ValueVector;
import org.jspecify.annotations.Nullable;

/**
 * A member name at one nesting path, with a prediction of the member that follows it.
 *
 * <p>The prediction is the literal <em>separator</em> last seen between this member's value and the
 * next value, such as {@code , "price": }. It was validated when it was recorded, so matching its
 * bytes replaces tokenizing, validating and looking up the next name. It never affects a result.
 */
final class Member {
  static final int NAME_PADDING = 2 * Long.BYTES;

  private static final int MAX_SEPARATOR_LENGTH = 4 * Long.BYTES;

  /** UTF-8, padded for word reads. */
  final byte[] name;

  final int nameLength;

  // See MemberTable. No text yields the initial pair, since a zero byte clears the second word.
  long shortNameLow;
  long shortNameHigh = 1;

  /** The column's name in messages. */
  String columnName = "";

  /** Receives the value; null if no view reads it. */
  @Nullable ValueVector vector;

  /** The members of objects in this member's value. */
  private @Nullable MemberTable children;

  /** The vectors of all members below this one. */
  ValueVector[] descendantVectors = new ValueVector[0];

  Member successor = this;
  int separatorLength;

  // A word with a bit outside its mask never matches, which is the initial state.
  private long word0 = 1;
  private long word1;
  private long word2;
  private long word3;
  private long mask0;
  private long mask1;
  private long mask2;
  private long mask3;

  Member(byte[] source, int offset, int length) {
    name = new byte[length + NAME_PADDING];
    nameLength = length;
    System.arraycopy(source, offset, name, 0, length);
  }

  static Member createAnonymous() {
    return new Member(new byte[0], 0, 0);
  }

  MemberTable getChildren() {
    if (children == null) {
      children = new MemberTable();
    }
    return children;
  }

  boolean matchesSeparator(byte[] bytes, int position) {
    long difference =
        ((Bytes.getWord(bytes, position) & mask0) ^ word0)
            | ((Bytes.getWord(bytes, position + 8) & mask1) ^ word1);
    if (separatorLength > 2 * Long.BYTES) {
      difference |=
          ((Bytes.getWord(bytes, position + 16) & mask2) ^ word2)
              | ((Bytes.getWord(bytes, position + 24) & mask3) ^ word3);
    }
    return difference == 0;
  }

  void recordSuccessor(Member next, byte[] bytes, int position, int length) {
    if (length > MAX_SEPARATOR_LENGTH) {
      return;
    }
    successor = next;
    separatorLength = length;
    mask0 = Bytes.getMask(length);
    mask1 = Bytes.getMask(length - 8);
    mask2 = Bytes.getMask(length - 16);
    mask3 = Bytes.getMask(length - 24);
    word0 = Bytes.getWord(bytes, position) & mask0;
    word1 = Bytes.getWord(bytes, position + 8) & mask1;
    word2 = Bytes.getWord(bytes, position + 16) & mask2;
    word3 = Bytes.getWord(bytes, position + 24) & mask3;
  }
}
