package dev.spillway.experiments.directmerge;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.List;

/** One node's combiner and mergers for one round. Used on the node's compute thread only. */
final class NodeTables {
  private final Round round;
  private final PeerNetwork network;
  private final TablePlan plan;
  private final Combiner combiner;
  private final List<WindowMerger> mergers;
  private final List<WindowMerger> rankers;
  private final int[] candidateCounts;

  NodeTables(Round round, PeerNetwork network) {
    this.round = round;
    this.network = network;
    plan = round.window.plan();
    combiner = new Combiner(plan);
    mergers = createMergers(plan);
    rankers = createMergers(plan);
    candidateCounts = new int[rankers.size()];
  }

  void addMessage(MessageType type, WireReader body) {
    switch (type) {
      case PARTIAL -> combinePartial(body.readRaw(body.remaining()));
      case CONTRIBUTIONS -> mergeContributions(body);
      case CANDIDATES -> rankCandidates(body.readVarInt(), body.readBuffer());
      case TASK_DONE -> throw new IllegalArgumentException(type + " carries no rows");
    }
  }

  private void combinePartial(ByteBuffer partial) {
    combiner.add(partial);
    if (combiner.getRecordCount() == Window.NODE_EVENT_COUNT) {
      round.rowCount.add(combiner.getKeyCount());
      List<ByteBuffer> messages = MessageType.encodeContributions(plan, combiner);
      for (int owner = 0; owner < messages.size(); owner++) {
        network.send(owner, PeerChannel.EXCHANGE, messages.get(owner));
      }
    }
  }

  private void mergeContributions(WireReader body) {
    mergers.forEach(merger -> merger.add(body.readBuffer()));
    if (mergers.getFirst().getRecordCount() < Window.EVENT_COUNT) {
      return;
    }
    for (int viewIndex = 0; viewIndex < mergers.size(); viewIndex++) {
      WindowMerger merger = mergers.get(viewIndex);
      if (plan.views().get(viewIndex).getDistribution() == Distribution.TOP_K) {
        WireWriter message = MessageType.CANDIDATES.startMessage().writeVarInt(viewIndex);
        message.writeBytes(
            merger
                .selectCandidates(Window.START_MILLIS, Window.END_MILLIS, KeyGroups.SINGLE)
                .getFirst());
        network.send(viewIndex % Window.NODE_COUNT, PeerChannel.EXCHANGE, message.toBuffer());
      } else {
        finishResult(merger);
      }
    }
  }

  private void rankCandidates(int viewIndex, ByteBuffer candidates) {
    rankers.get(viewIndex).addCandidates(candidates);
    if (++candidateCounts[viewIndex] == Window.NODE_COUNT) {
      finishResult(rankers.get(viewIndex));
    }
  }

  private void finishResult(WindowMerger merger) {
    round.addResult(merger.finish(Window.START_MILLIS, Window.END_MILLIS).encodeAll().batches());
  }

  private static List<WindowMerger> createMergers(TablePlan plan) {
    return plan.views().stream().map(view -> new WindowMerger(plan, view.id())).toList();
  }
}
