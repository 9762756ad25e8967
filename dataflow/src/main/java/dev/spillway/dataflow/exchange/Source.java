package dev.spillway.dataflow.exchange;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.window.Slice;
import java.util.List;
import java.util.stream.IntStream;

/** What a contribution was computed from. Equal sources give equivalent contributions. */
public sealed interface Source {
  /**
   * A unit as its own node computes it, or one shard of it, which any node can compute.
   *
   * @param shard from 0, or {@link #WHOLE}
   */
  record UnitPart(long sliceStartMillis, int incarnation, int shard) implements Source {
    /** One for each other node of a cluster of eight. See journal/node-hedging.md. */
    public static final int MAX_SHARD_COUNT = 7;

    public static final int WHOLE = -1;

    public static UnitPart forWholeUnit(Slice slice, SliceInput unit) {
      return new UnitPart(slice.startMillis(), unit.incarnation(), WHOLE);
    }

    /** Requires that the unit's slice has closed. */
    public static int getShardCount(SliceInput unit) {
      return Math.min(MAX_SHARD_COUNT, unit.getChunks().size());
    }

    public boolean isWhole() {
      return shard == WHOLE;
    }

    public boolean containsChunk(int chunkIndex) {
      return isWhole() || chunkIndex % MAX_SHARD_COUNT == shard;
    }

    public long getRecordCount(SliceInput unit) {
      List<InputChunk> chunks = unit.getChunks();
      return IntStream.range(0, chunks.size())
          .filter(this::containsChunk)
          .mapToLong(index -> chunks.get(index).recordCount())
          .sum();
    }

    public UnitPart withShard(int otherShard) {
      return new UnitPart(sliceStartMillis, incarnation, otherShard);
    }
  }

  /** The output of one merge of an earlier stage of the same interval. */
  record StageOutput(int stageIndex, int group) implements Source {}

  default boolean isShard() {
    return this instanceof UnitPart part && !part.isWhole();
  }

  static Source readFrom(WireReader reader) {
    return reader.readBoolean()
        ? new UnitPart(reader.readVarLong(), reader.readVarInt(), (int) reader.readSignedVarLong())
        : new StageOutput(reader.readVarInt(), reader.readVarInt());
  }

  default void writeTo(WireWriter writer) {
    switch (this) {
      case UnitPart part -> {
        writer.writeBoolean(true).writeVarLong(part.sliceStartMillis);
        writer.writeVarInt(part.incarnation).writeSignedVarLong(part.shard);
      }
      case StageOutput output ->
          writer.writeBoolean(false).writeVarInt(output.stageIndex).writeVarInt(output.group);
    }
  }
}
