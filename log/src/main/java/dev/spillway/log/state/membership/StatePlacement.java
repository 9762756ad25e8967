package dev.spillway.log.state.membership;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import java.util.Collections;
import java.util.List;

/**
 * How the running state of a view is divided, and which nodes have it in memory. Immutable. Each
 * pane and step keeps the placement that it began with, so all nodes agree on its owners.
 *
 * @param holdersByGroup the incarnations that have loaded each key group, in order of preference
 */
public record StatePlacement(KeyGroups keyGroups, List<List<Integer>> holdersByGroup) {
  static StatePlacement withoutHolders(KeyGroups keyGroups) {
    return new StatePlacement(keyGroups, Collections.nCopies(keyGroups.count(), List.of()));
  }

  public static StatePlacement readFrom(WireReader reader) {
    return new StatePlacement(
        KeyGroups.readFrom(reader),
        reader.readList(input -> input.readList(WireReader::readVarInt)));
  }

  public void writeTo(WireWriter writer) {
    keyGroups.writeTo(writer);
    writer.writeList(
        holdersByGroup,
        (holders, output) -> output.writeList(holders, (id, target) -> target.writeVarInt(id)));
  }
}
