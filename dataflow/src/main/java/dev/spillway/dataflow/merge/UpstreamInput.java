package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Source;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.window.PendingStage;

/** Names the output of each group of an earlier stage, once their interval has closed. */
final class UpstreamInput implements MergeInput {
  private final NodeContext context;
  private final PendingStage upstream;
  private boolean hasListedSources;

  UpstreamInput(NodeContext context, PendingStage upstream) {
    this.context = context;
    this.upstream = upstream;
  }

  @Override
  public void poll(SourceListener listener) {
    long closeMillis = upstream.getInterval().getCloseMillis();
    if (!hasListedSources && closeMillis <= context.getState().getTimeMillis()) {
      hasListedSources = true;
      for (int group = 0; group < upstream.getGroupCount(); group++) {
        listener.onSource(new Source.StageOutput(upstream.getIndex(), group), closeMillis, 0);
      }
    }
  }
}
