package dev.spillway.server.http.protocol;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** What all connections of one endpoint share. */
public final class ServerContext {
  final RouteMatcher routes;
  final AccessControl accessControl;
  final HttpLimits limits;
  final Executor virtualThreads;
  final ConnectionTable connections;
  final FairQuota authorizedConnections;
  final FairQuota streamedResponses;
  final FairQuota eventStreams;
  final Quota largeBuffers;
  final Quota bodyBytes;
  final AtomicInteger pendingRequestCount = new AtomicInteger();
  final Counter stalledClients;

  private final Counter responses;
  private final Histogram responseSeconds;

  public ServerContext(
      RouteMatcher routes,
      AccessControl accessControl,
      HttpLimits limits,
      int eventLoopCount,
      Executor virtualThreads,
      PrometheusRegistry registry) {
    this.routes = routes;
    this.accessControl = accessControl;
    this.limits = limits;
    this.virtualThreads = virtualThreads;
    connections = new ConnectionTable(limits, eventLoopCount);
    authorizedConnections = new FairQuota(limits.maxConnections(), "HTTP connections");
    streamedResponses =
        new FairQuota(limits.maxStreamedResponses(), "concurrent readers of results");
    eventStreams = new FairQuota(limits.computeMaxEventStreams(), "event streams");
    largeBuffers = new Quota(2 * limits.maxStreamedResponses());
    bodyBytes = new Quota(limits.maxBufferedBodyBytes());
    responses =
        Counter.builder()
            .name("spillway_http_responses_total")
            .help("HTTP responses by route and status.")
            .labelNames("route", "status")
            .withoutExemplars()
            .register(registry);
    responseSeconds =
        Histogram.builder()
            .name("spillway_http_response_seconds")
            .help("Time from a request's headers to its response's headers.")
            .labelNames("route")
            .classicOnly()
            .withoutExemplars()
            .register(registry);
    stalledClients =
        Counter.builder()
            .name("spillway_http_stalled_clients_total")
            .help(
                "Clients that were disconnected because they stopped reading a streamed response.")
            .register(registry);
    registerGauge(
        registry,
        "spillway_http_connections",
        "Open HTTP connections.",
        connections::getConnectionCount);
    registerGauge(
        registry,
        "spillway_http_connection_bytes",
        "Headers, unprocessed input and unsent responses beyond 8 KiB per HTTP connection.",
        connections::getPooledBytes);
    registerGauge(
        registry,
        "spillway_http_request_body_bytes",
        "Bodies of HTTP requests that are not answered yet.",
        bodyBytes::getUsage);
  }

  public static void registerGauge(
      PrometheusRegistry registry, String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call((double) value.getAsLong()))
        .register(registry);
  }

  /** Returns the number of requests whose handler has not produced a response yet. */
  public int getPendingRequestCount() {
    return pendingRequestCount.get();
  }

  void recordResponse(String route, int status, long elapsedNanos) {
    responses.labelValues(route, Integer.toString(status)).inc();
    responseSeconds.labelValues(route).observe(elapsedNanos / 1e9);
  }
}
