package dev.spillway.log.state.membership;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.transport.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Membership, the live incarnations and what they report.
 *
 * <p>The invariant is that a node has at most one live incarnation, and that an incarnation never
 * becomes live again after its fence. That makes {@link #isDecided} final. An incarnation is
 * <em>live</em> from its registration, and <em>fenced</em> by the leader or by the node's next
 * registration. Apart from that, a node can be <em>draining</em>, and is then removed.
 *
 * <p>For example, node 2 runs as incarnation 5, restarts, and registers as incarnation 9. A
 * proposal of 5 that reaches the log later has no effect, so its chunk can be deleted.
 */
public final class NodeTable {
  /** Above any epoch that a cluster reached with version 3 entries. */
  private static final int VERSION_3_EPOCH = 1 << 24;

  /** A proposal id has room for about 1,600 such steps. */
  private static final int MAX_LOST_INCARNATIONS = 10_000;

  private static final int MAX_LOST_EPOCHS = 10 * MAX_LOST_INCARNATIONS;

  private Membership membership = Membership.EMPTY;
  private final Map<Integer, Incarnation> liveIncarnations = new HashMap<>();

  private int lastIncarnation;

  /** The ids that left by a drain. They cannot register until they are readmitted. */
  private final Set<Integer> drainedNodeIds = new TreeSet<>();

  /** Odd while any node runs the burst plan. */
  private long planEpoch;

  /** A cache of {@link #getReports}, for {@link #reportsMembership}. A report clears that. */
  private List<NodeReport> reports = List.of();

  private @Nullable Membership reportsMembership;

  public Membership getMembership() {
    return membership;
  }

  public boolean isDrained(int nodeId) {
    return drainedNodeIds.contains(nodeId);
  }

  public Optional<Incarnation> findLive(int incarnation) {
    return Optional.ofNullable(liveIncarnations.get(incarnation));
  }

  /** Returns whether {@code member} is live and has reported a full disk. */
  public boolean isDiskFull(Member member) {
    return findLive(member.incarnation()).filter(Incarnation::isDiskFull).isPresent();
  }

  /** Returns the number of the latest registration. */
  public int getLastIncarnation() {
    return lastIncarnation;
  }

  /** Returns the latest report of each live node that is not silent. */
  public List<NodeReport> getReports() {
    if (!membership.equals(reportsMembership)) {
      reportsMembership = membership;
      reports =
          membership.getResponsiveMembers().stream()
              .map(member -> findLive(member.incarnation()).orElseThrow().getReport())
              .toList();
    }
    return reports;
  }

  /** Returns the free space that a majority of the live nodes have at least. */
  public long computeMajorityFreeDiskBytes() {
    long[] byteCounts =
        getReports().stream().mapToLong(NodeReport::freeDiskBytes).sorted().toArray();
    return byteCounts.length == 0 ? 0 : byteCounts[(byteCounts.length - 1) / 2];
  }

  /** Returns how often the plan has been reshaped or collapsed. */
  public long getPlanEpoch() {
    return planEpoch;
  }

  public boolean isReshaped() {
    return planEpoch % 2 == 1;
  }

  /** Returns whether a proposal has been applied, or lies behind a fence and never will be. */
  public boolean isDecided(long proposalId) {
    int incarnation = ProposalId.getIncarnation(proposalId);
    Incarnation live = liveIncarnations.get(incarnation);
    return live == null
        ? incarnation <= lastIncarnation
        : ProposalId.getCounter(proposalId) <= live.getLastCounter(ProposalId.getKind(proposalId));
  }

  public void addSeeds(List<Member> seeds, long nowMillis) {
    for (Member seed : seeds) {
      membership =
          membership.withMember(Member.forSeed(seed.nodeId(), seed.addresses(), nowMillis));
    }
  }

  /** Forgets all nodes and their incarnations, and makes {@code seeds} the members. */
  public void replaceMembers(Map<Integer, Address> seeds, long nowMillis) {
    membership = new Membership(membership.getEpoch(), List.of());
    liveIncarnations.clear();
    drainedNodeIds.clear();
    seeds.forEach(
        (nodeId, address) ->
            membership =
                membership.withMember(
                    Member.forSeed(
                        nodeId, new NodeAddresses(address, address, address), nowMillis)));
    updatePlanEpoch();
  }

  public boolean register(Command.Register command, long nowMillis, int entryVersion) {
    Optional<Member> old = membership.findByNodeId(command.nodeId());
    if (isDrained(command.nodeId())
        || old.map(Member::incarnation).orElse(0) != command.previousIncarnation()) {
      return false;
    }
    fence(command.previousIncarnation(), nowMillis);
    liveIncarnations.put(++lastIncarnation, new Incarnation());
    boolean isDraining = old.map(Member::isDraining).orElse(false);
    // The node is cold, so it gets no work until the leader raises its step, unless it is needed.
    long workingCount =
        membership.getActiveMembers().stream()
            .filter(entryVersion > 8 ? Member::hasWork : Member::isWarm)
            .count();
    boolean isSeed = old.isPresent() && command.previousIncarnation() == 0;
    int rampStep =
        !isSeed
                && !command.isClusterCold()
                && membership.canCarryLoad(workingCount)
                && workingCount > 0
            ? 0
            : Member.WARM_STEP;
    membership =
        membership.withMember(
            new Member(
                command.nodeId(),
                lastIncarnation,
                command.token(),
                command.addresses(),
                true,
                isDraining,
                nowMillis,
                rampStep));
    return true;
  }

  public void skipLostIds() {
    lastIncarnation += MAX_LOST_INCARNATIONS;
    membership = new Membership(membership.getEpoch() + MAX_LOST_EPOCHS, membership.getMembers());
  }

  public boolean setRampStep(Command.SetRampStep command) {
    Optional<Member> member =
        membership
            .findByIncarnation(command.incarnation())
            .filter(old -> old.rampStep() != command.step());
    member.ifPresent(old -> membership = membership.withMember(old.withRampStep(command.step())));
    updatePlanEpoch();
    return member.isPresent();
  }

  /**
   * Version 3 changed ramp steps, and with them the epoch, without a command. Its steps decided
   * nothing that is stored, but replicas that replay from different snapshots must agree, and Kafka
   * clients ignore a lower epoch.
   */
  public void normalizeVersion3() {
    membership =
        new Membership(
            VERSION_3_EPOCH,
            membership.getMembers().stream()
                .map(member -> member.withRampStep(Member.WARM_STEP))
                .toList());
  }

  public boolean fence(int incarnation, long nowMillis) {
    Member old = membership.findByIncarnation(incarnation).orElse(null);
    if (old == null) {
      return false;
    }
    liveIncarnations.remove(incarnation);
    membership = membership.withMember(old.toFenced(nowMillis));
    updatePlanEpoch();
    return true;
  }

  public boolean report(Command.Report command) {
    Incarnation live = liveIncarnations.get(command.incarnation());
    if (live == null) {
      return false;
    }
    boolean wasReshaped = live.getReport().isReshaped();
    live.setReport(command.report(), command.isDiskFull());
    reportsMembership = null;
    // Each node reports ten times a second, so most reports must not visit the other nodes.
    if (command.report().isReshaped() != wasReshaped) {
      updatePlanEpoch();
    }
    return true;
  }

  public boolean drain(int nodeId) {
    Member old = membership.findByNodeId(nodeId).orElse(null);
    if (old == null || old.isDraining()) {
      return old != null;
    }
    if (membership.getActiveMembers().stream().allMatch(member -> member.nodeId() == nodeId)) {
      return false;
    }
    membership = membership.withMember(old.toDraining());
    return true;
  }

  public boolean readmit(int nodeId) {
    return drainedNodeIds.remove(nodeId);
  }

  public void remove(Member member, boolean isPermanent) {
    if (isPermanent) {
      drainedNodeIds.add(member.nodeId());
    }
    liveIncarnations.remove(member.incarnation());
    membership = membership.withoutNode(member.nodeId());
    updatePlanEpoch();
  }

  private void updatePlanEpoch() {
    if (getReports().stream().anyMatch(NodeReport::isReshaped) != isReshaped()) {
      planEpoch++;
    }
  }

  public void restore(WireReader reader) {
    membership = Membership.readFrom(reader);
    lastIncarnation = reader.readVarInt();
    planEpoch = reader.readVarLong();
    if (reader.getVersion() == 3) {
      // The second, event count and event rate from which ramp steps were derived.
      for (int index = 0; index < 3; index++) {
        reader.readVarLong();
      }
      normalizeVersion3();
    }
    for (int count = reader.readCount(); count > 0; count--) {
      liveIncarnations.put(reader.readVarInt(), Incarnation.readFrom(reader));
    }
    if (reader.getVersion() > 3) {
      drainedNodeIds.addAll(reader.readList(WireReader::readVarInt));
    }
  }

  public void writeTo(WireWriter writer) {
    membership.writeTo(writer);
    writer.writeVarInt(lastIncarnation).writeVarLong(planEpoch);

    writer.writeVarInt(liveIncarnations.size());
    new TreeMap<>(liveIncarnations)
        .forEach((number, incarnation) -> incarnation.writeTo(writer.writeVarInt(number)));
    writer.writeList(drainedNodeIds, (nodeId, target) -> target.writeVarInt(nodeId));
  }
}
