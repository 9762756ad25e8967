package dev.spillway.log;

import dev.spillway.log.state.StateListener;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.log.state.window.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Collects what one entry does, so that listeners run only after the whole entry is applied. */
final class EntryEffects implements StateListener {
  private final int incarnation;
  private final InputAppender appender;
  private final LeaderLink link;
  private final long nowMillis;
  private final List<Runnable> outcomes = new ArrayList<>();
  private final List<Consumer<LogListener>> inputs = new ArrayList<>();
  private final List<Consumer<LogListener>> publications = new ArrayList<>();

  EntryEffects(int incarnation, InputAppender appender, LeaderLink link, long nowMillis) {
    this.incarnation = incarnation;
    this.appender = appender;
    this.link = link;
    this.nowMillis = nowMillis;
  }

  @Override
  public void onInputCommitted(Slice slice, SliceInput unit, InputChunk chunk) {
    inputs.add(listener -> listener.onInputCommitted(slice, unit, chunk));
  }

  @Override
  public void onBatchesSequenced(
      long chunkId, List<BatchDescriptor> batches, List<AppendResult> results) {
    if (ProposalId.getIncarnation(chunkId) == incarnation) {
      outcomes.add(() -> appender.onBatchesSequenced(chunkId, results));
    }
    outcomes.add(() -> appender.releaseSuccessors(batches, results));
  }

  @Override
  public void onProposalApplied(long proposalId, boolean isAccepted) {
    if (ProposalId.getIncarnation(proposalId) == incarnation) {
      outcomes.add(
          () ->
              link.getQueue(ProposalId.getKind(proposalId))
                  .complete(proposalId, isAccepted, nowMillis));
    }
  }

  @Override
  public void onPublished(int streamId, PublishedWindows windows) {
    publications.add(listener -> listener.onPublished(streamId, windows));
  }

  @Override
  public void onViewDropped(DiscardedWindows windows) {
    publications.add(listener -> listener.onViewDropped(windows));
  }

  /** Answers this node's producers and other submitters. */
  void completeProposals() {
    outcomes.forEach(Runnable::run);
  }

  void notifyInput(List<LogListener> listeners) {
    inputs.forEach(listeners::forEach);
  }

  void notifyPublications(List<LogListener> listeners) {
    publications.forEach(listeners::forEach);
  }
}
