package dev.spillway.log.consensus.store;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;

/**
 * One membership of one node in the Raft group. A node that restarts while a leader exists rejoins
 * under a new id, because its disk may have forgotten what the old id promised.
 *
 * @param generation the inviting leader's term in the high 32 bits and its invitation count in the
 *     low ones, so a later invitation has a higher generation
 */
public record VoterId(int nodeId, long generation) implements RaftEndpoint {
  /**
   * The only member of every group at index 0, so that no empty log can make a real id the leader.
   */
  public static final VoterId PLACEHOLDER = new VoterId(-1, 0);

  public static VoterId create(int nodeId, int term, int invitationCount) {
    return new VoterId(nodeId, (long) term << 32 | invitationCount);
  }

  public static List<VoterId> castAll(Collection<RaftEndpoint> endpoints) {
    return List.of(endpoints.toArray(new VoterId[0]));
  }

  public int getTerm() {
    return (int) (generation >>> 32);
  }

  @Override
  public Object getId() {
    return "node " + nodeId + " (" + getTerm() + "." + (int) generation + ")";
  }

  public static VoterId readFrom(WireReader reader) {
    return new VoterId(reader.readVarInt(), reader.readVarLong());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(nodeId).writeVarLong(generation);
  }
}
