package dev.spillway.server.node;

import dev.spillway.dataflow.Dataflow;
import dev.spillway.dataflow.runtime.WindowTimeline;
import dev.spillway.dataflow.table.TableReader;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.LogListener;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.LostInput;
import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.SkipCommands;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.time.TimeGaps;
import dev.spillway.server.api.BackupService;
import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.api.RetentionService;
import dev.spillway.server.api.Revision;
import dev.spillway.server.api.UpgradeService;
import dev.spillway.server.api.WindowTiming;
import dev.spillway.server.catalog.CatalogService;
import dev.spillway.server.kafka.group.GroupLags;
import dev.spillway.server.kafka.metadata.MetadataCache;
import dev.spillway.server.log.LogAccess;
import dev.spillway.server.streams.LogResultStreams;
import dev.spillway.sql.SqlFile;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.netty.ReleaseGate;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;

/** Serves the endpoints from the node's log. Construct it before the log starts. */
final class LogNodeService implements NodeService, LogListener {
  /** Losing contact with the sequencer is the absence of an event, so it is polled. */
  private static final long REFRESH_INTERVAL_MILLIS = 50;

  private final ReplicatedLog log;
  private final LogAccess access;
  private final CatalogService catalogs;
  private final WindowTimeline timeline;
  private final TableReader tables;
  private final ResultStreams results;
  private final BackupService backups;
  private final ReleaseGate releaseGate;
  private final ClientSecurity security;
  private final ProducerRejections rejections = new ProducerRejections();
  private final AtomicInteger pendingAppendCount = new AtomicInteger();
  private final List<Runnable> clusterListeners = new CopyOnWriteArrayList<>();
  private volatile ClusterView view;
  private volatile Revision revision;
  private volatile Optional<String> nodeUnreadyReason = Optional.of("the node is starting");
  private volatile boolean isStopping;
  private volatile long clusterTimeMillis;
  private volatile long expiryTimeMillis;
  private volatile TimeGaps timeGaps = TimeGaps.NONE;

  LogNodeService(
      ReplicatedLog log,
      Scheduler mainLoop,
      LogAccess access,
      CatalogService catalogs,
      Dataflow dataflow,
      ReleaseGate releaseGate,
      ClientSecurity security,
      PrometheusRegistry registry) {
    this.releaseGate = releaseGate;
    this.security = security;
    this.log = log;
    this.access = access;
    this.catalogs = catalogs;
    timeline = dataflow.getTimeline();
    tables = dataflow.getTableReader();
    results = new LogResultStreams(log, mainLoop, registry);
    backups = new LogBackupService(log, mainLoop, access);
    view = createView();
    revision = Revision.of(log.getState());
    log.addListener(this);
    mainLoop.repeat(REFRESH_INTERVAL_MILLIS, this::refreshView);
    mainLoop.repeat(
        ProducerRejections.SHARE_INTERVAL_MILLIS,
        () -> rejections.pollChange(log.getNodeId()).ifPresent(this::shareRejections));
  }

  /** Sets what the node still waits for, apart from its log. */
  void setUnreadyReason(Optional<String> reason) {
    nodeUnreadyReason = reason;
  }

  /** Makes the endpoints turn new input away, and waits for the answers to what they accepted. */
  void stopServing(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    isStopping = true;
    do {
      Thread.sleep(REFRESH_INTERVAL_MILLIS);
    } while ((view.isServing() || pendingAppendCount.get() > 0)
        && System.nanoTime() - deadlineNanos < 0);
  }

  @Override
  public void onReset() {
    refreshView();
  }

  @Override
  public void onEntryApplied() {
    refreshView();
  }

  @Override
  public ClusterView getCluster() {
    return view;
  }

  @Override
  public Revision getRevision() {
    return revision;
  }

  @Override
  public CompletableFuture<?> awaitLatestCluster() {
    return access.readLatest(_ -> view);
  }

  @Override
  public List<WindowTiming> listWindowTimings(int limit) {
    return timeline.listLatestEntries(limit).stream().map(WindowTimings::convertEntry).toList();
  }

  @Override
  public void addClusterListener(Runnable listener) {
    clusterListeners.add(listener);
  }

  @Override
  public Optional<String> getUnreadyReason() {
    return isStopping
        ? Optional.of("the node is shutting down")
        : log.getUnreadyReason()
            .map(this::addReleaseRefusal)
            .or(() -> nodeUnreadyReason)
            .or(() -> Optional.of("the node is draining").filter(_ -> log.isHandingOverInput()));
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return access.read(_ -> StatusReader.readStatus(log));
  }

  @Override
  public OptionalLong allocateProducerId() {
    return log.allocateProducerId();
  }

  @Override
  public CompletableFuture<AppendResult> append(ProducerBatch batch) {
    pendingAppendCount.incrementAndGet();
    return log.append(batch)
        .whenComplete(
            (outcome, _) -> {
              pendingAppendCount.decrementAndGet();
              if (outcome.retryAfterMillis() > 0) {
                rejections.logProducerLimit(view.catalog(), batch.tableId(), outcome.message());
              }
            });
  }

  @Override
  public CompletableFuture<Long> getTableEndOffset(int tableId, int partition) {
    return access.read(state -> state.getWindows().findEndOffset(tableId, partition).orElseThrow());
  }

  @Override
  public CompletableFuture<Map<Long, SourcePosition>> getSourcePositions(
      int tableId, Set<Long> sourceIds) {
    return access.readLatest(
        state -> {
          Map<Long, SourcePosition> positions = new HashMap<>();
          for (long id : sourceIds) {
            state
                .getDeduplication()
                .findSourcePosition(tableId, id)
                .ifPresent(position -> positions.put(id, position));
          }
          return positions;
        });
  }

  @Override
  public CompletableFuture<Boolean> reportSourceTimes(
      int tableId, Map<Long, Long> copiedMillisBySource) {
    return access.submit(new Command.ReportSourceTimes(tableId, copiedMillisBySource));
  }

  @Override
  public void countNonIdempotentBatch(int tableId, String clientId) {
    rejections.countNonIdempotentBatch(tableId, clientId);
  }

  private String addReleaseRefusal(String unreadyReason) {
    return unreadyReason
        + releaseGate
            .findRecentRefusalReason()
            .map(refusal -> "; a connection to another node is refused: " + refusal)
            .orElse("");
  }

  /** Best effort: the next rejection repeats a lost write. */
  private void shareRejections(Map<String, String> values) {
    var _ = access.submit(new Command.PutValues(values));
  }

  @Override
  public CompletableFuture<Optional<String>> readRow(
      int tableId, String key, IntPredicate canDecode) {
    return awaitLatestCluster()
        .thenCompose(_ -> access.call(_ -> tables.readRow(tableId, key, canDecode)));
  }

  @Override
  public ResultStreams getResults() {
    return results;
  }

  @Override
  public CompletableFuture<Map<RetentionService.Subscription, RetentionService.Lag>> loadGroupLags(
      boolean isLocalOnly, Executor executor) {
    return new GroupLags(this, new MetadataCache(this), security).loadLags(isLocalOnly, executor);
  }

  @Override
  public BackupService getBackups() {
    return backups;
  }

  @Override
  public UpgradeService getUpgrades() {
    return new LogUpgradeService(access, releaseGate);
  }

  @Override
  public RetentionService getRetention() {
    return new LogRetentionService(access);
  }

  @Override
  public CompletableFuture<SqlResult> executeSql(String script, Precondition precondition) {
    return catalogs.executeScript(script, precondition);
  }

  @Override
  public CompletableFuture<SqlResult> executeFiles(
      List<SqlFile> files, boolean isChangedOnly, Precondition precondition) {
    return catalogs.executeFiles(files, isChangedOnly, precondition);
  }

  @Override
  public CompletableFuture<String> explain(String viewNameOrSql) {
    return catalogs.explain(viewNameOrSql);
  }

  @Override
  public CompletableFuture<Optional<InitRefusal>> requestInit() {
    return log.requestInit();
  }

  @Override
  public CompletableFuture<Boolean> skipRecord(
      ViewDefinition waitingView, int partition, long offset, Precondition precondition) {
    return access
        .readLatest(state -> SkipCommands.findSkipCommand(state, waitingView, partition, offset))
        .thenCompose(
            found ->
                found
                    .map(command -> access.submitConditionally(precondition, _ -> command))
                    .orElse(CompletableFuture.completedFuture(false)));
  }

  @Override
  public CompletableFuture<List<DamagedWindow>> skipWindows(
      int tableId, Precondition precondition) {
    AtomicReference<List<DamagedWindow>> windows = new AtomicReference<>(List.of());
    return access
        .submitConditionally(
            precondition,
            state -> {
              windows.set(
                  new LostInput(state)
                      .listDamagedWindows().stream()
                          .filter(window -> window.tableId() == tableId)
                          .toList());
              return new Command.SkipWindows(tableId);
            })
        .thenApply(isSkipped -> isSkipped ? windows.get() : List.of());
  }

  @Override
  public CompletableFuture<Boolean> drainNode(int nodeId, Precondition precondition) {
    return access.submitConditionally(precondition, _ -> new Command.Drain(nodeId));
  }

  @Override
  public CompletableFuture<Boolean> readmitNode(int nodeId, Precondition precondition) {
    return access.submitConditionally(precondition, _ -> new Command.Readmit(nodeId));
  }

  @Override
  public long getClusterTimeMillis() {
    return clusterTimeMillis;
  }

  @Override
  public long computeAgeMillis(long sinceMillis) {
    return timeGaps.computeAgeMillis(sinceMillis, expiryTimeMillis);
  }

  @Override
  public CompletableFuture<Boolean> putValues(int epoch, Map<String, String> values) {
    return access.call(
        current ->
            current
                .submit(new Command.PutValuesInEpoch(epoch, values))
                .thenApply(
                    isStored -> {
                      if (!isStored && current.getState().getMembership().getEpoch() != epoch) {
                        throw new UnavailableException("membership epoch " + epoch + " has ended");
                      }
                      return isStored;
                    }));
  }

  @Override
  public CompletableFuture<Map<String, String>> getValues(String prefix) {
    return access.readLatest(state -> state.getValues().getByPrefix(prefix));
  }

  /** Keeps an unchanged view, so that each request can compare it by identity. */
  private void refreshView() {
    clusterTimeMillis = log.getState().getTimeMillis();
    timeGaps = log.getState().getResults().getTimeGaps();
    expiryTimeMillis = log.getState().getExpiryMillis();
    ClusterView latest = createView();
    if (!latest.equals(view)) {
      view = latest;
      clusterListeners.forEach(Runnable::run);
    }
    revision = Revision.of(log.getState());
  }

  private ClusterView createView() {
    SequencerState state = log.getState();
    return new ClusterView(
        log.getNodeId(),
        state.getClusterId(),
        log.isServing() && !isStopping,
        log.getLeadership(),
        state.getSettings(),
        state.getMembership(),
        state.getKeyGroupOwners(),
        state.getCatalog(),
        state.getWindows().getPartitionCounts(),
        state.getWindows().getDefinitionStarts());
  }
}
