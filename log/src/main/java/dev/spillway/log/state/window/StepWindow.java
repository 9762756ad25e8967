package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.membership.StatePlacement;
import java.util.List;
import java.util.Optional;

/**
 * One step of a view with running state. Its interval is the step, and its rows are those of the
 * whole window that ends with the step. All its input is in panes, each of which moves to the
 * view's {@link StateLog} when it is complete.
 *
 * <p>The <em>closing pane</em> is the one that ends with the step. An owner computes the rows from
 * its own copy of that pane, so that both commit at the same time. The invariant: the step is
 * complete only when all its panes are, and its rows assume the dead letters that the closing pane
 * has committed. Otherwise the rows are discarded, and computed again from the committed pane.
 */
public final class StepWindow extends ViewWindow {
  private final StateLog log;
  private StatePlacement placement;
  private long closingDigest;

  StepWindow(
      OutputId outputId,
      String name,
      OutputVersion version,
      long startMillis,
      long endMillis,
      StateLog log,
      StatePlacement placement) {
    super(outputId, name, version, startMillis, endMillis, placement.keyGroups());
    this.log = log;
    this.placement = placement;
  }

  public StateLog getLog() {
    return log;
  }

  public Step getStep() {
    return log.getStep(startMillis());
  }

  @Override
  public long getWindowStartMillis() {
    return getStep().windowStartMillis();
  }

  @Override
  public Optional<StatePlacement> findPlacement() {
    return Optional.of(placement);
  }

  /** The sequencer does not know the counts of the single steps in a packed segment. */
  @Override
  public boolean isRecordCountKnown() {
    return false;
  }

  /** Returns the closing pane, while it is incomplete. */
  public Optional<Pane> findClosingPane() {
    return getPanes().isEmpty() || !getPanes().getLast().isClosing()
        ? Optional.empty()
        : Optional.of(getPanes().getLast());
  }

  /** Returns the digest of the dead letters of the complete closing pane, or 0. */
  public long getClosingDigest() {
    return closingDigest;
  }

  /** A step that is open has no results, so it can follow a new placement. */
  public void updatePlacement(StatePlacement next, long nowMillis) {
    if (!isClosed(nowMillis) && findClosingPane().isEmpty()) {
      placement = next;
      setKeyGroups(next.keyGroups(), StageGraph.forWindow(view()));
    }
  }

  @Override
  public PendingInterval getOrCreateInterval(long timeMillis) {
    return getOrCreatePane(timeMillis, Optional.of(log.getHolders().getPlacement()));
  }

  @Override
  Pane getOrCreatePane(long timeMillis, Optional<StatePlacement> panePlacement) {
    Pane pane = super.getOrCreatePane(timeMillis, panePlacement);
    log.openPane(pane);
    return pane;
  }

  @Override
  public void removePane(Pane pane) {
    super.removePane(pane);
    log.closePane(pane);
  }

  /** Moves a complete pane to the log, and returns the chunks that the step no longer needs. */
  public List<Command.CommitResult> commitPane(Pane pane) {
    if (pane.isClosing()) {
      closingDigest = pane.getResult(0).getLast().header().deadLetterDigest();
    }
    removePane(pane);
    log.addPane(pane);
    return checkResults();
  }

  @Override
  public boolean acceptsRecordCount(int resultGroup, long recordCount) {
    return getResults().getCommitted().values().stream()
        .limit(1)
        .allMatch(chunks -> chunks.getLast().header().recordCount() == recordCount);
  }

  @Override
  public List<Command.CommitResult> checkResults() {
    if (!hasAllRows() || !getPanes().isEmpty()) {
      return List.of();
    }
    return streamDigests(getResults().getCommitted()).allMatch(digest -> digest == closingDigest)
        ? markComplete()
        : startGeneration();
  }

  @Override
  void writeTo(WireWriter writer) {
    placement.writeTo(writer);
    writer.writeList(
        getPanes(),
        (pane, output) -> {
          pane.findPlacement().orElseThrow().writeTo(output.writeVarLong(pane.startMillis()));
          pane.writeProgress(output);
        });
    writeProgress(writer.writeVarLong(closingDigest));
  }

  @Override
  void restore(WireReader reader) {
    placement = StatePlacement.readFrom(reader);
    setKeyGroups(placement.keyGroups(), StageGraph.forWindow(view()));
    for (int count = reader.readCount(); count > 0; count--) {
      getOrCreatePane(reader.readVarLong(), Optional.of(StatePlacement.readFrom(reader)))
          .readProgress(reader);
    }
    closingDigest = reader.readVarLong();
    readProgress(reader);
  }
}
