package dev.spillway.server.http;

import static dev.spillway.server.api.ClientSecurity.Right.ADMIN;
import static dev.spillway.server.api.ClientSecurity.Right.DEAD_LETTERS;
import static dev.spillway.server.api.ClientSecurity.Right.PRODUCE;
import static dev.spillway.server.api.ClientSecurity.Right.READ;
import static dev.spillway.server.http.protocol.Route.forGet;
import static dev.spillway.server.http.protocol.Route.forPost;

import dev.spillway.server.api.NodeService;
import dev.spillway.server.http.cluster.ActivityHistory;
import dev.spillway.server.http.cluster.BackupApi;
import dev.spillway.server.http.cluster.CatalogApi;
import dev.spillway.server.http.cluster.CatalogLookup;
import dev.spillway.server.http.cluster.ConsumerGroupApi;
import dev.spillway.server.http.cluster.MetricsApi;
import dev.spillway.server.http.cluster.RetentionApi;
import dev.spillway.server.http.cluster.RevisionApi;
import dev.spillway.server.http.cluster.SkipApi;
import dev.spillway.server.http.cluster.StatusApi;
import dev.spillway.server.http.cluster.TimelineApi;
import dev.spillway.server.http.cluster.UpgradeApi;
import dev.spillway.server.http.ingest.IngestApi;
import dev.spillway.server.http.ingest.RowApi;
import dev.spillway.server.http.protocol.AccessControl;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Quota;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Response;
import dev.spillway.server.http.protocol.Route;
import dev.spillway.server.http.protocol.ServerContext;
import dev.spillway.server.http.protocol.SharedRead;
import dev.spillway.server.http.results.ResultsApi;
import dev.spillway.server.http.results.WindowCache;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Every operation, with the right that it requires. A test compares it with openapi.yaml. */
final class RouteTable {
  private static final int MAX_IGNORED_BODY_BYTES = 1024;
  private static final long QUEUE_TIMEOUT_SECONDS = 10;

  private final NodeService node;
  private final HttpThreads threads;
  private final IngestApi ingest;
  private final RowApi rows;
  private final ResultsApi results;
  private final CatalogApi catalog;
  private final StatusApi status;
  private final RevisionApi revisions;
  private final RetentionApi retention;
  private final BackupApi backups;
  private final ConsumerGroupApi consumerGroups;
  private final ActivityHistory activity;
  private final MetricsApi metrics;
  private final Quota startingReads;
  private final SharedRead<Boolean> latestCluster;

  RouteTable(
      HttpSettings settings, NodeService node, HttpThreads threads, PrometheusRegistry registry) {
    this.node = node;
    this.threads = threads;
    startingReads = new Quota(settings.limits().maxStreamedResponses());
    latestCluster = new SharedRead<>(() -> node.awaitLatestCluster().thenApply(_ -> true));
    WindowCache cache =
        new WindowCache(
            node.getResults(),
            settings.windowCacheBytes(),
            threads.recentWindowEncoders,
            threads.backgroundEncoder,
            threads.sortThread);
    ingest = new IngestApi(node, threads.ingestEncoders);
    rows = new RowApi(node, settings.limits().maxConnectionBytes(), threads.virtualThreads);
    results = new ResultsApi(node, cache, threads.virtualThreads);
    catalog = new CatalogApi(node);
    status = new StatusApi(node);
    revisions = new RevisionApi(node);
    retention = new RetentionApi(node);
    backups = new BackupApi(node);
    consumerGroups = new ConsumerGroupApi(node, threads.virtualThreads);
    activity = new ActivityHistory(node);
    activity.start(threads.eventLoops.next());
    metrics = new MetricsApi(node, activity, registry);
    metrics.start(threads.eventLoops.next(), threads.virtualThreads);
    ServerContext.registerGauge(
        registry, "spillway_http_subscribers", "Open event streams.", results::getSubscriberCount);
    ServerContext.registerGauge(
        registry,
        "spillway_http_window_cache_bytes",
        "Cached encoded windows.",
        cache::getMemoryBytes);
  }

  List<Route> listRoutes() {
    return List.of(
        forPost(
                "/v1/tables/{name}/events",
                PRODUCE,
                IngestApi.MAX_BODY_BYTES,
                CatalogLookup.retryIfNotFound(node, ingest::appendEvents))
            .allowLimitedRight(),
        forPost(
                "/v1/tables/{name}/deletions",
                PRODUCE,
                IngestApi.MAX_BODY_BYTES,
                CatalogLookup.retryIfNotFound(node, ingest::appendDeletions))
            .allowLimitedRight(),
        forGet(
                "/v1/tables/{name}/rows",
                READ,
                CatalogLookup.retryIfNotFound(node, rows::getRow),
                RowApi.KEY_PREFIX)
            .allowLimitedRight(),
        Route.forDelete(
                "/v1/tables/{name}/rows",
                PRODUCE,
                CatalogLookup.retryIfNotFound(node, ingest::deleteRow),
                RowApi.KEY_PREFIX)
            .allowLimitedRight(),
        forGet(
                "/v1/tables/{name}",
                PRODUCE,
                CatalogLookup.withLatestCatalog(node, runSerially(catalog::getTable)))
            .allowLimitedRight(),
        forGet(
                "/v1/views/{name}/stream",
                READ,
                runLatestRead(runBlocking(results::openStream)),
                AccessControl.TOKEN_PARAMETER,
                ResultsApi.LAST_EVENT_ID_PARAMETER,
                "from",
                "key.",
                "key_json.",
                "order_by",
                "limit")
            .allowLimitedRight(),
        forGet(
                "/v1/views/{name}/windows/latest",
                READ,
                runRead(results::getLatestWindow),
                AccessControl.TOKEN_PARAMETER,
                "key.",
                "key_json.",
                "order_by",
                "limit")
            .allowLimitedRight(),
        forGet(
                "/v1/views/{name}/windows",
                READ,
                runRead(results::getWindows),
                AccessControl.TOKEN_PARAMETER,
                "from",
                "to",
                "max_windows",
                "key.",
                "key_json.",
                "order_by",
                "limit")
            .allowLimitedRight(),
        forGet(
                "/v1/dead-letters",
                DEAD_LETTERS,
                runRead(results::getRecentDeadLetters),
                "limit",
                "max_payload_length")
            .allowLimitedRight(),
        forGet("/v1/receipts", READ, runRead(results::getRecentReceipts), "limit")
            .allowLimitedRight(),
        forGet(
                "/v1/catalog",
                READ,
                CatalogLookup.withLatestCatalog(
                    node, revisions.addTag(runSerially(catalog::getCatalog))))
            .allowLimitedRight(),
        forPost("/v1/explain", READ, CatalogApi.MAX_SQL_BYTES, catalog::explain),
        forPost("/v1/sql", ADMIN, CatalogApi.MAX_SQL_BYTES, revisions.guard(catalog::executeSql)),
        forPost(
            "/v1/sql/files",
            ADMIN,
            CatalogApi.MAX_FILES_BYTES,
            revisions.guard(catalog::executeFiles)),
        forGet(
            "/v1/revision", ADMIN, CatalogLookup.withLatestCatalog(node, revisions::getRevision)),
        forGet("/v1/status", READ, revisions.addTag(status::getStatus)),
        forPost(
            "/v1/views/{name}/skip-record",
            ADMIN,
            SkipApi.MAX_BODY_BYTES,
            CatalogLookup.retryIfNotFound(node, revisions.guard(new SkipApi(node)::skipRecord))),
        forPost(
            "/v1/tables/{name}/skip-windows",
            ADMIN,
            MAX_IGNORED_BODY_BYTES,
            CatalogLookup.retryIfNotFound(node, revisions.guard(new SkipApi(node)::skipWindows))),
        forGet("/v1/timeline", READ, runSerially(new TimelineApi(node)::getTimeline), "limit"),
        forPost("/v1/init", ADMIN, MAX_IGNORED_BODY_BYTES, status::initializeCluster),
        forGet("/v1/activity", READ, runSerially(_ -> activity.getActivity())),
        forPost(
            "/v1/nodes/{id}/drain",
            ADMIN,
            MAX_IGNORED_BODY_BYTES,
            CatalogLookup.retryIfNotFound(node, revisions.guard(status::drainNode))),
        Route.forDelete("/v1/nodes/{id}/drain", ADMIN, revisions.guard(status::readmitNode)),
        forGet(
            "/v1/retention",
            READ,
            CatalogLookup.withLatestCatalog(node, revisions.addTag(retention::getRetention))),
        forPost(
            "/v1/retention",
            ADMIN,
            RetentionApi.MAX_BODY_BYTES,
            revisions.guard(retention::setRetention)),
        forGet("/v1/upgrade", READ, new UpgradeApi(node)::getProgress),
        forPost(
            "/v1/upgrade",
            ADMIN,
            UpgradeApi.MAX_BODY_BYTES,
            revisions.guard(new UpgradeApi(node)::commitLevel)),
        forPost("/v1/backups", ADMIN, MAX_IGNORED_BODY_BYTES, backups::startBackup),
        forPost("/v1/backups/{id}/chunks", ADMIN, BackupApi.MAX_BODY_BYTES, backups::readChunks),
        Route.forDelete("/v1/backups/{id}", ADMIN, backups::endBackup),
        forGet("/v1/consumer-groups", READ, runSerially(consumerGroups::getLags)),
        forGet("/metrics", READ, runSerially(_ -> metrics.getMetrics())),
        forGet("/healthz", null, _ -> status.checkLiveness()),
        forGet("/readyz", null, _ -> CompletableFuture.completedFuture(status.checkReadiness())),
        forGet("/openapi.yaml", null, runBlocking(_ -> StaticFiles.getOpenApi())),
        forGet("/", null, runBlocking(_ -> StaticFiles.getDashboard())),
        forGet(
            "/assets/{name}",
            null,
            runBlocking(request -> StaticFiles.getAsset(request.getPathParameter()))));
  }

  /** A read sees every acknowledged script and every window that any node has served. */
  private Route.Handler runLatestRead(Route.Handler handler) {
    return CatalogLookup.withLatestCatalog(node, latestCluster::read, handler);
  }

  /** A read holds a list of windows before its response counts as streamed. */
  private Route.Handler runRead(Function<Request, Response> handler) {
    return runLatestRead(
        runBlocking(
            request -> {
              if (!startingReads.tryAcquire(1)) {
                throw ApiException.forOverload(
                    "too many reads of results are starting on this node");
              }
              try {
                return handler.apply(request);
              } finally {
                startingReads.release(1);
              }
            }));
  }

  /**
   * Builds one response of a route at a time. Its size grows with the cluster's state, and counts
   * against the memory of connections only once it is complete.
   */
  private Route.Handler runSerially(Function<Request, Response> handler) {
    Semaphore permit = new Semaphore(1, true);
    return runBlocking(
        request -> {
          try {
            if (!permit.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
              throw ApiException.forOverload(
                  "the request waited " + QUEUE_TIMEOUT_SECONDS + " s for others of its route");
            }
          } catch (InterruptedException e) {
            throw new CompletionException(e);
          }
          try {
            return handler.apply(request);
          } finally {
            permit.release();
          }
        });
  }

  private Route.Handler runBlocking(Function<Request, Response> handler) {
    return request ->
        CompletableFuture.supplyAsync(() -> handler.apply(request), threads.virtualThreads);
  }
}
