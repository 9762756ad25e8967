package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * A join in which one row of an inner view, the <em>partner</em>, can match many rows of the other.
 * Each row of either is a group. The group keys are the join keys, then a marker that is NULL only
 * in a partner, and then the keys that tell the other rows apart.
 *
 * <p>A partner thus sorts directly before the groups that it matches, and is in the same key group.
 * Without join keys there is one partner, which all key groups get. A join of one row with one row
 * needs none of this, because both are the same group.
 *
 * @param partnerAggregates the indexes of the aggregates that a group takes from its partner
 * @param impliedKeys the indexes of the group keys whose values follow from the others
 */
public record FanOut(int joinKeyCount, List<Integer> partnerAggregates, List<Integer> impliedKeys) {
  public FanOut {
    partnerAggregates = List.copyOf(partnerAggregates);
    impliedKeys = List.copyOf(impliedKeys);
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(joinKeyCount);
    writer.writeList(partnerAggregates, (index, output) -> output.writeVarInt(index));
    writer.writeList(impliedKeys, (index, output) -> output.writeVarInt(index));
  }

  static FanOut readFrom(WireReader reader) {
    return new FanOut(
        reader.readVarInt(),
        reader.readList(WireReader::readVarInt),
        reader.readList(WireReader::readVarInt));
  }
}
