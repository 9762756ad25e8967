package dev.spillway.log.state.membership;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import java.util.Arrays;

/** What the sequencer keeps about a live incarnation, beside its {@code Member}. */
public final class Incarnation {
  private final long[] lastCounters = new long[ProposalKind.COUNT];
  private NodeReport report = NodeReport.IDLE;
  private boolean isDiskFull;
  private long eventCount;

  /** Returns the counter of the last proposal of {@code kind} that was applied, or 0. */
  public long getLastCounter(ProposalKind kind) {
    return lastCounters[kind.getIndex()];
  }

  public NodeReport getReport() {
    return report;
  }

  /** Returns whether the node has only its reserved space left, which input may not use. */
  public boolean isDiskFull() {
    return isDiskFull;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns whether {@code proposalId} is the next of its kind, and if so counts it. */
  public boolean advance(long proposalId) {
    int index = ProposalId.getKind(proposalId).getIndex();
    if (ProposalId.getCounter(proposalId) != lastCounters[index] + 1) {
      return false;
    }
    lastCounters[index]++;
    return true;
  }

  void setReport(NodeReport report, boolean isDiskFull) {
    this.report = report;
    this.isDiskFull = isDiskFull;
  }

  public void addEvents(long count) {
    eventCount += count;
  }

  static Incarnation readFrom(WireReader reader) {
    Incarnation incarnation = new Incarnation();
    Arrays.setAll(incarnation.lastCounters, _ -> reader.readVarLong());
    incarnation.setReport(NodeReport.readFrom(reader), reader.readBoolean());
    incarnation.eventCount = reader.readVarLong();
    if (reader.getVersion() == 3) {
      reader.readVarLong(); // The time of the next ramp step.
    }
    return incarnation;
  }

  void writeTo(WireWriter writer) {
    Arrays.stream(lastCounters).forEach(writer::writeVarLong);
    report.writeTo(writer);
    writer.writeBoolean(isDiskFull).writeVarLong(eventCount);
  }
}
