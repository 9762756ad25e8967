package dev.spillway.dataflow;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.CoverUnit;
import dev.spillway.log.state.Slice;

/** What a contribution was computed from. Equal sources give equivalent contributions. */
sealed interface Source {
  /**
   * A cover unit, or one lane of a unit whose incarnation is fenced.
   *
   * @param lane the lane, or {@link #WHOLE}
   */
  record UnitPart(long sliceStartMillis, int incarnation, int lane) implements Source {
    static final int WHOLE = -1;

    static UnitPart forWholeUnit(Slice slice, CoverUnit unit) {
      return new UnitPart(slice.startMillis(), unit.incarnation(), WHOLE);
    }

    boolean isWhole() {
      return lane == WHOLE;
    }

    UnitPart withLane(int otherLane) {
      return new UnitPart(sliceStartMillis, incarnation, otherLane);
    }
  }

  /** The complete totals of one key group, cut to its top-k candidates. */
  record Candidates(int keyGroup) implements Source {}

  default boolean isLane() {
    return this instanceof UnitPart part && !part.isWhole();
  }

  static Source readFrom(WireReader reader) {
    return reader.readBoolean()
        ? new UnitPart(reader.readVarLong(), reader.readVarInt(), (int) reader.readSignedVarLong())
        : new Candidates(reader.readVarInt());
  }

  default void writeTo(WireWriter writer) {
    switch (this) {
      case UnitPart part -> {
        writer.writeBoolean(true).writeVarLong(part.sliceStartMillis);
        writer.writeVarInt(part.incarnation).writeSignedVarLong(part.lane);
      }
      case Candidates candidates -> writer.writeBoolean(false).writeVarInt(candidates.keyGroup);
    }
  }
}
