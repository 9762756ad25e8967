package dev.spillway.server.node;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.Incarnation;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.NodeReport;
import dev.spillway.log.state.PublishedWindows;
import dev.spillway.log.state.ResultStream;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.ClusterStatus.NodeStatus;
import dev.spillway.server.api.ClusterStatus.RejectedProducer;
import dev.spillway.server.api.ClusterStatus.TableProducers;
import java.util.List;
import java.util.Optional;

/** Derives the {@link ClusterStatus} from the log, on the main loop. */
final class StatusReader {
  private StatusReader() {}

  static ClusterStatus readStatus(ReplicatedLog log) {
    SequencerState state = log.getState();
    long nowMillis = log.getClusterTimeMillis();
    return new ClusterStatus(
        log.getNodeId(),
        log.getLeaderId(),
        nowMillis,
        state.getNodes().isReshaped(),
        state.getNodes().getPlanEpoch(),
        state.getNodes().getReports().stream().mapToInt(NodeReport::workerCount).sum(),
        state.getEventCount(),
        state.getResults().getDeadLetterCount(),
        state.getCatalog().views().stream()
            .mapToLong(view -> getDelayMillis(state, view, nowMillis))
            .max()
            .orElse(0),
        readProducers(state, nowMillis),
        state.getMembership().getMembers().stream().map(member -> readNode(log, member)).toList());
  }

  private static List<TableProducers> readProducers(SequencerState state, long nowMillis) {
    List<RejectedProducer> rejected = ProducerRejections.readAll(state, nowMillis);
    return state.getCatalog().tables().stream()
        .map(
            table ->
                new TableProducers(
                    table.name(),
                    state.getDeduplication().getUsage(table.id(), nowMillis),
                    rejected.stream()
                        .filter(producer -> producer.tableId() == table.id())
                        .toList()))
        .toList();
  }

  private static NodeStatus readNode(ReplicatedLog log, Member member) {
    Optional<Incarnation> live = log.getState().getNodes().findLive(member.incarnation());
    return new NodeStatus(
        member,
        log.getVoterIds().contains(member.nodeId()),
        live.map(Incarnation::isDiskFull).orElse(false),
        live.map(Incarnation::getReport).orElse(NodeReport.IDLE),
        live.map(Incarnation::getEventCount).orElse(0L));
  }

  private static long getDelayMillis(SequencerState state, ViewDefinition view, long nowMillis) {
    List<PublishedWindows> published =
        state.getResults().findStream(view.id()).map(ResultStream::getEntries).orElse(List.of());
    long latestDelay =
        published.isEmpty()
            ? 0
            : published.getLast().publishedMillis() - published.getLast().getEndMillis();
    long nextEnd = state.getWindows().findNextWindowEnd(view.id()).orElse(nowMillis);
    return Math.max(0, Math.max(latestDelay, nowMillis - nextEnd));
  }
}
