package dev.spillway.server.node;

import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.LostCommits;
import dev.spillway.log.state.LostInput;
import dev.spillway.log.state.PlacementReport;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.Stall;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.membership.Incarnation;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.ClusterStatus.NodeStatus;
import dev.spillway.server.api.ClusterStatus.RejectedProducer;
import dev.spillway.server.api.ClusterStatus.TableProducers;
import dev.spillway.server.api.ClusterStatus.TableStatus;
import dev.spillway.server.api.ClusterStatus.ViewStatus;
import dev.spillway.server.api.ClusterStatus.WaitingView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives the {@link ClusterStatus} from the log, on the main loop. */
final class StatusReader {
  private StatusReader() {}

  static ClusterStatus readStatus(ReplicatedLog log) {
    SequencerState state = log.getState();
    long nowMillis = log.getClusterTimeMillis();
    List<TableStatus> tables =
        state.getCatalog().tables().stream()
            .map(table -> readTable(state, table, nowMillis))
            .toList();
    List<NodeStatus> nodes =
        state.getMembership().getMembers().stream().map(member -> readNode(log, member)).toList();
    return new ClusterStatus(
        log.getNodeId(),
        log.getLeaderId(),
        nowMillis,
        state.getNodes().isReshaped(),
        state.getNodes().getPlanEpoch(),
        state.getFeatureLevels().getCommittedLevel(),
        state.getNodes().getReports().stream().mapToInt(NodeReport::workerCount).sum(),
        state.getEventCount(),
        state.getResults().getDeadLetterCount(),
        tables.stream().mapToLong(TableStatus::delayMillis).max().orElse(0),
        tables,
        state.getCatalog().views().stream().map(view -> readView(state, view, nowMillis)).toList(),
        readWaitingViews(state, nodes),
        readProducers(state, nowMillis),
        nodes,
        log.getReplicatedUntilMillis(),
        log.findUnavailableData(),
        new LostInput(state).listDamagedWindows(),
        LostCommits.readAll(state),
        PlacementReport.create(state, log.getVoterIds()));
  }

  private static TableStatus readTable(
      SequencerState state, TableDefinition table, long nowMillis) {
    // The dead letters wait for all of the table's work, also for that of a dropped view.
    long delayMillis =
        Math.max(
            0,
            nowMillis
                - state
                    .getWindows()
                    .findNextWindowEnd(new OutputId.DeadLetters(table.id()))
                    .orElse(nowMillis));
    for (ViewDefinition view : state.getCatalog().views()) {
      if (view.tableId() == table.id()) {
        delayMillis = Math.max(delayMillis, getDelayMillis(state, view, nowMillis));
      }
    }
    Stream<Refusal> reported =
        state.getNodes().getReports().stream()
            .flatMap(report -> report.refusals().stream())
            .filter(refusal -> refusal.tableId() == table.id());
    Stream<Refusal> producers =
        state.getDeduplication().getUsage(table.id(), nowMillis).refusalReason().stream()
            .map(reason -> new Refusal(table.id(), Refusal.Cause.PRODUCERS, reason, true));
    return new TableStatus(
        table.name(),
        delayMillis,
        Stream.concat(reported, producers).toList(),
        state
            .getWindows()
            .findTableLog(table.id())
            .map(
                log ->
                    new ClusterStatus.StoredRows(log.getByteCount(), log.getSkippedRecordCount())),
        state
            .getWindows()
            .findWatermark(table.id())
            .filter(
                _ ->
                    state.getWindows().getEventSteps().stream()
                        .anyMatch(steps -> steps.getTableId() == table.id()))
            .map(
                watermark ->
                    new ClusterStatus.WatermarkStatus(
                        watermark.getMillis(),
                        watermark.getMode(),
                        watermark.findWait(),
                        watermark.getForcedMillis())));
  }

  private static ViewStatus readView(SequencerState state, ViewDefinition view, long nowMillis) {
    List<ViewDefinition> members = view.listMembers();
    List<StateLog> logs =
        members.stream()
            .flatMap(member -> state.getWindows().findStateLog(member.id()).stream())
            .toList();
    List<EventSteps> steps = listEventSteps(state, view);
    return new ViewStatus(
        view.name(),
        members.stream().flatMap(member -> StageGraph.listStageNames(member).stream()).toList(),
        getDelayMillis(state, view, nowMillis),
        state
            .getResults()
            .findLatestWindow(view.id())
            .map(PublishedWindows::getRowCount)
            .orElse(0L),
        logs.stream().mapToLong(StateLog::getByteCount).sum()
            + steps.stream().mapToLong(EventSteps::getByteCount).sum(),
        logs.stream().anyMatch(log -> log.getHolders().isLoading()),
        steps.stream().map(EventSteps::getLateCount).reduce(Long::sum));
  }

  private static List<EventSteps> listEventSteps(SequencerState state, ViewDefinition view) {
    return view.listScans().stream()
        .flatMap(scan -> state.getWindows().findEventSteps(scan.getOutputId()).stream())
        .toList();
  }

  private static List<WaitingView> readWaitingViews(SequencerState state, List<NodeStatus> nodes) {
    List<WaitingView> waitingViews = new ArrayList<>();
    for (NodeStatus node : nodes) {
      for (Stall stall : node.report().stalls()) {
        stall.viewIds().stream()
            .filter(viewId -> state.getWaitingViews().contains(new OutputId.Rows(viewId)))
            .flatMap(
                viewId ->
                    state.getCatalog().findEnclosingView(Collector.getViewId(viewId)).stream())
            .forEach(
                view ->
                    waitingViews.add(new WaitingView(view.name(), node.member().nodeId(), stall)));
      }
    }
    return waitingViews;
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
        log.getState().getFeatureLevels().findRelease(member.nodeId()),
        log.getVoterIds().contains(member.nodeId()),
        live.map(Incarnation::isDiskFull).orElse(false),
        live.map(Incarnation::getReport).orElse(NodeReport.IDLE),
        live.map(Incarnation::getEventCount).orElse(0L));
  }

  /** Returns how long the watermark has held the open steps back. */
  private static long getWaitMillis(SequencerState state, EventSteps steps, long nowMillis) {
    return state
        .getWindows()
        .findWatermark(steps.getTableId())
        .flatMap(Watermark::findWait)
        .map(wait -> nowMillis - wait.startMillis())
        .orElse(0L);
  }

  private static long getDelayMillis(SequencerState state, ViewDefinition view, long nowMillis) {
    if (view.isByEventTime()) {
      return listEventSteps(state, view).stream()
          .mapToLong(
              steps ->
                  Math.max(steps.getDelayMillis(nowMillis), getWaitMillis(state, steps, nowMillis)))
          .max()
          .orElse(0);
    }
    long latestDelay =
        state
            .getResults()
            .findLatestWindow(view.id())
            .map(window -> window.publishedMillis() - window.getEndMillis())
            .orElse(0L);
    long nextEnd = state.getWindows().findNextWindowEnd(view.getOutputId()).orElse(nowMillis);
    return Math.max(0, Math.max(latestDelay, nowMillis - nextEnd));
  }
}
