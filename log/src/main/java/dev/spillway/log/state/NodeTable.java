package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Membership, the live incarnations and what they report. */
public final class NodeTable {
  private Membership membership = Membership.EMPTY;
  private final NavigableMap<Integer, Incarnation> liveIncarnations = new TreeMap<>();
  private final RampPolicy ramp = new RampPolicy();
  private int lastIncarnation;

  /** Odd while any node runs the burst plan. */
  private long planEpoch;

  public Membership getMembership() {
    return membership;
  }

  public Optional<Incarnation> findLive(int incarnation) {
    return Optional.ofNullable(liveIncarnations.get(incarnation));
  }

  /** Returns the number of the latest registration. */
  public int getLastIncarnation() {
    return lastIncarnation;
  }

  /** Returns the latest report of each live node. */
  public List<NodeReport> getReports() {
    return liveIncarnations.values().stream().map(Incarnation::getReport).toList();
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

  void addSeeds(List<Member> seeds, long nowMillis) {
    for (Member seed : seeds) {
      membership =
          membership.withMember(Member.forSeed(seed.nodeId(), seed.addresses(), nowMillis));
    }
  }

  boolean register(Command.Register command, long nowMillis) {
    Optional<Member> old = membership.findByNodeId(command.nodeId());
    if (old.map(Member::incarnation).orElse(0) != command.previousIncarnation()) {
      return false;
    }
    fence(command.previousIncarnation(), nowMillis);
    Incarnation incarnation = new Incarnation();
    liveIncarnations.put(++lastIncarnation, incarnation);
    boolean isDraining = old.map(Member::isDraining).orElse(false);
    int rampStep =
        command.previousIncarnation() == 0
            ? Member.WARM_STEP
            : ramp.chooseFirstStep(incarnation, membership, getReports(), nowMillis);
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

  /** Moves work away from slow nodes, and back to those that have returned or recovered. */
  void advanceRamps(long nowMillis, long eventCount) {
    if (!ramp.advance(nowMillis, eventCount)) {
      return;
    }
    List<NodeReport> reports = getReports();
    for (Member member : membership.getLiveMembers()) {
      Incarnation incarnation = findLive(member.incarnation()).orElseThrow();
      int step = ramp.chooseNextStep(member, incarnation, membership, reports, nowMillis);
      if (step != member.rampStep()) {
        membership = membership.withMember(member.withRampStep(step));
      }
    }
  }

  boolean fence(int incarnation, long nowMillis) {
    Member old = membership.findByIncarnation(incarnation).orElse(null);
    if (old == null) {
      return false;
    }
    liveIncarnations.remove(incarnation);
    membership = membership.withMember(old.toFenced(nowMillis));
    updatePlanEpoch();
    return true;
  }

  boolean report(Command.Report command) {
    Optional<Incarnation> live = findLive(command.incarnation());
    live.ifPresent(incarnation -> incarnation.setReport(command.report(), command.isDiskFull()));
    updatePlanEpoch();
    return live.isPresent();
  }

  boolean drain(int nodeId) {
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

  void remove(Member member) {
    liveIncarnations.remove(member.incarnation());
    membership = membership.withoutNode(member.nodeId());
    updatePlanEpoch();
  }

  private void updatePlanEpoch() {
    if (getReports().stream().anyMatch(NodeReport::isReshaped) != isReshaped()) {
      planEpoch++;
    }
  }

  void restore(WireReader reader) {
    membership = Membership.readFrom(reader);
    lastIncarnation = reader.readVarInt();
    planEpoch = reader.readVarLong();
    ramp.restore(reader);
    for (int count = reader.readCount(); count > 0; count--) {
      liveIncarnations.put(reader.readVarInt(), Incarnation.readFrom(reader));
    }
  }

  void writeTo(WireWriter writer) {
    membership.writeTo(writer);
    writer.writeVarInt(lastIncarnation).writeVarLong(planEpoch);
    ramp.writeTo(writer);
    writer.writeVarInt(liveIncarnations.size());
    liveIncarnations.forEach(
        (number, incarnation) -> incarnation.writeTo(writer.writeVarInt(number)));
  }
}
