package dev.spillway.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.toMap;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.Leadership;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.InitRefusal;
import dev.spillway.log.state.LostCommits;
import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.log.state.PlacementReport;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.command.SourcePosition;
import dev.spillway.log.state.command.Stall;
import dev.spillway.log.state.input.Watermark;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.Deduplication;
import dev.spillway.server.api.BackupService;
import dev.spillway.server.api.ClusterStatus;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.RetentionService;
import dev.spillway.server.api.Revision;
import dev.spillway.server.api.UpgradeService;
import dev.spillway.server.api.WindowTiming;
import dev.spillway.sql.SqlFile;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.transport.Address;
import dev.spillway.transport.RemoteProcess;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** A node with the real SQL planner, which records appends and answers them as told. */
final class FakeNode implements NodeService {
  private static final DamagedWindow DAMAGED_WINDOW = new DamagedWindow(1, "totals", 1000, 2000, 7);

  private final Queue<Runnable> unseenChanges = new ConcurrentLinkedQueue<>();

  private static final SqlPlanner PLANNER = new SqlPlanner(FakeNode.class.getClassLoader());
  private static final Catalog INITIAL_CATALOG =
      PLANNER.apply(
          Catalog.EMPTY,
          """
          CREATE TABLE events (product BIGINT, country STRING, amount DECIMAL(12, 2), t AS PROCTIME())
            WITH ('format' = 'json');
          CREATE TABLE logs (line STRING, t AS PROCTIME())
            WITH ('format' = 'json', 'delivery' = 'at-least-once');
          CREATE VIEW sales AS SELECT product, country, SUM(amount) AS revenue
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end, product, country;
          """);
  private static final Address ADDRESS = new Address("127.0.0.1", 1);
  private static final Member MEMBER =
      new Member(
          4, 1, 1, new NodeAddresses(ADDRESS, ADDRESS, ADDRESS), true, false, 0, Member.WARM_STEP);

  final List<ProducerBatch> appended = new CopyOnWriteArrayList<>();
  final Map<String, String> rowsByKey = new ConcurrentHashMap<>();
  final FakeResults results = new FakeResults(INITIAL_CATALOG.findView("sales").orElseThrow().id());
  volatile CompletableFuture<AppendResult> outcome =
      completedFuture(
          new AppendResult(AppendResult.Status.COMMITTED, 5, FakeResults.ORIGIN_MILLIS + 250, ""));
  volatile Supplier<CompletableFuture<Map<RetentionService.Subscription, RetentionService.Lag>>>
      groupLagLoader = () -> completedFuture(Map.of());
  private volatile long retentionMillis = ClusterSettings.forNodeCount(1).retentionMillis();
  volatile Map<RetentionService.Subscription, RetentionService.Lag> localLags = Map.of();
  volatile boolean isServing = true;
  volatile int partitionCount = 1;
  volatile CompletableFuture<?> scriptStart = completedFuture(null);
  volatile Catalog catalog = INITIAL_CATALOG;

  @Override
  public ClusterView getCluster() {
    Membership membership = new Membership(1, List.of(MEMBER));
    return new ClusterView(
        4,
        1,
        isServing,
        new Leadership(4, 1),
        ClusterSettings.forNodeCount(1),
        membership,
        KeyGroupOwners.EMPTY.rebalance(1, membership),
        catalog,
        catalog.views().stream().collect(toMap(view -> view.id(), _ -> partitionCount)),
        Map.of());
  }

  /**
   * Has another node apply {@code script}, which this one learns when it asks for the latest state.
   */
  void executeSqlElsewhere(String script) {
    unseenChanges.add(() -> catalog = PLANNER.apply(catalog, script));
  }

  /** As {@link #executeSqlElsewhere}, for the age limit of results. */
  void setRetentionElsewhere(long millis) {
    unseenChanges.add(() -> retentionMillis = millis);
  }

  @Override
  public CompletableFuture<?> awaitLatestCluster() {
    for (Runnable change = unseenChanges.poll(); change != null; change = unseenChanges.poll()) {
      change.run();
    }
    return completedFuture(null);
  }

  @Override
  public void addClusterListener(Runnable listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Optional<String> getUnreadyReason() {
    return isServing ? Optional.empty() : Optional.of("no leader");
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    ClusterStatus.NodeStatus node =
        new ClusterStatus.NodeStatus(
            MEMBER,
            Optional.of(Release.CURRENT),
            true,
            false,
            new NodeReport(12, true, 30, List.of()),
            99);
    return completedFuture(
        new ClusterStatus(
            4,
            isServing ? 4 : -1,
            FakeResults.ORIGIN_MILLIS,
            true,
            3,
            1,
            12,
            99,
            2,
            150,
            List.of(
                new ClusterStatus.TableStatus(
                    "events",
                    150,
                    List.of(
                        Refusal.forOneNode(1, Refusal.Cause.BACKLOG, "table events: a backlog")),
                    Optional.empty(),
                    Optional.of(
                        new ClusterStatus.WatermarkStatus(
                            1000, Watermark.Mode.IDLE, Optional.empty(), 0)))),
            List.of(
                new ClusterStatus.ViewStatus(
                    "totals", List.of("pane", "aggregate"), 150, 7, 4096, false, Optional.of(3L))),
            List.of(
                new ClusterStatus.WaitingView(
                    "totals",
                    4,
                    new Stall(
                        List.of(2),
                        "a model is missing",
                        Optional.of(
                            new Command.MarkPoisonRecord(1, 3, 17, "skipped", List.of(2)))))),
            List.of(
                new ClusterStatus.TableProducers(
                    "events",
                    new Deduplication.Usage(1, 2, 3, Optional.empty()),
                    List.of(
                        new ClusterStatus.RejectedProducer(
                            1, "shop", 5, FakeResults.ORIGIN_MILLIS)))),
            List.of(node),
            FakeResults.ORIGIN_MILLIS,
            Optional.empty(),
            List.of(DAMAGED_WINDOW),
            List.of(new LostCommits(2, 1_000, 3_000)),
            new PlacementReport(1, 0, 0, List.of("zone a is down"))));
  }

  @Override
  public CompletableFuture<AppendResult> append(ProducerBatch batch) {
    appended.add(batch);
    return outcome;
  }

  @Override
  public CompletableFuture<Map<RetentionService.Subscription, RetentionService.Lag>> loadGroupLags(
      boolean isLocalOnly, Executor executor) {
    return isLocalOnly ? completedFuture(localLags) : groupLagLoader.get();
  }

  @Override
  public List<WindowTiming> listWindowTimings(int limit) {
    return List.of(
        new WindowTiming(
            1000,
            Map.of("merge", 7L),
            Map.of("sales", List.of(new WindowTiming.Span("merge", 0, 7)))));
  }

  @Override
  public BackupService getBackups() {
    throw new UnsupportedOperationException();
  }

  @Override
  public UpgradeService getUpgrades() {
    return new UpgradeService() {
      @Override
      public CompletableFuture<Progress> getProgress() {
        return completedFuture(
            new Progress(
                1,
                Map.of(4, new Release("next", 1, 2)),
                List.of(new RemoteProcess(true, "10.0.0.7", Release.CURRENT)),
                Optional.of("a launcher is old")));
      }

      @Override
      public CompletableFuture<Optional<String>> commitLevel(int level, Precondition precondition) {
        return completedFuture(level == 1 ? Optional.empty() : Optional.of("a launcher is old"));
      }
    };
  }

  @Override
  public RetentionService getRetention() {
    return new RetentionService() {
      @Override
      public CompletableFuture<Status> getStatus() {
        return completedFuture(
            new Status(new ClusterSettings(1, 1, retentionMillis, 1), 1, List.of()));
      }

      @Override
      public CompletableFuture<?> setRetention(
          Command.SetRetention change, Precondition precondition) {
        throw new UnsupportedOperationException();
      }

      @Override
      public CompletableFuture<Map<Position, Lag>> computeLags(Collection<Position> positions) {
        throw new UnsupportedOperationException();
      }
    };
  }

  @Override
  public CompletableFuture<Optional<String>> readRow(
      int tableId, String key, IntPredicate canDecode) {
    return completedFuture(
        Optional.ofNullable(rowsByKey.get(key)).filter(row -> canDecode.test(row.length())));
  }

  @Override
  public FakeResults getResults() {
    return results;
  }

  @Override
  public CompletableFuture<SqlResult> executeSql(String script, Precondition precondition) {
    return supplyAsync(
        () -> {
          scriptStart.join();
          precondition.checkRevision(getRevision());
          Catalog before = catalog;
          catalog = PLANNER.apply(catalog, script);
          return new SqlResult(
              before, catalog, FakeResults.ORIGIN_MILLIS, Map.of(), Map.of(), Map.of(), List.of());
        });
  }

  @Override
  public CompletableFuture<SqlResult> executeFiles(
      List<SqlFile> files, boolean isChangedOnly, Precondition precondition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Revision getRevision() {
    return new Revision(1, 7);
  }

  @Override
  public CompletableFuture<String> explain(String viewNameOrSql) {
    return supplyAsync(() -> PLANNER.explain(catalog, viewNameOrSql));
  }

  @Override
  public CompletableFuture<Boolean> readmitNode(int nodeId, Precondition precondition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Optional<InitRefusal>> requestInit() {
    return CompletableFuture.completedFuture(
        Optional.of(new InitRefusal("the cluster exists", false)));
  }

  @Override
  public CompletableFuture<List<DamagedWindow>> skipWindows(
      int tableId, Precondition precondition) {
    return completedFuture(List.of(DAMAGED_WINDOW));
  }

  @Override
  public CompletableFuture<Boolean> skipRecord(
      ViewDefinition view, int partition, long offset, Precondition precondition) {
    return completedFuture(partition == 3 && offset == 17);
  }

  @Override
  public CompletableFuture<Boolean> drainNode(int nodeId, Precondition precondition) {
    return completedFuture(false);
  }

  @Override
  public CompletableFuture<Long> getTableEndOffset(int tableId, int partition) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Boolean> reportSourceTimes(
      int tableId, Map<Long, Long> copiedMillisBySource) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Map<Long, SourcePosition>> getSourcePositions(
      int tableId, Set<Long> sourceIds) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void countNonIdempotentBatch(int tableId, String clientId) {}

  @Override
  public OptionalLong allocateProducerId() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long computeAgeMillis(long sinceMillis) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getClusterTimeMillis() {
    return 1_893_456_000_000L;
  }

  @Override
  public CompletableFuture<Boolean> putValues(int epoch, Map<String, String> values) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Map<String, String>> getValues(String prefix) {
    throw new UnsupportedOperationException();
  }
}
