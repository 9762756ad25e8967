package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.testkit.context.Target;
import dev.spillway.transport.security.TlsSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The ports, files and HTTP interface of a cluster of real processes, however they are started.
 * Closing it stops every process and keeps the logs under {@code target/cluster-logs}.
 */
public abstract class TestCluster implements AutoCloseable {
  /** Generous, because a machine with two cores starts a dozen JVMs. */
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_NODE_COUNT = PortBlock.SIZE / 3;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Path directory;
  private final int nodeCount;
  private final String token;
  private final Path caFile;
  private final HttpClient http;
  private final PortBlock ports = PortBlock.reserve();

  /** {@code token} and {@code caFile} are null for a cluster without users and TLS. */
  TestCluster(Path directory, int nodeCount, String token, Path caFile) throws IOException {
    this.directory = directory;
    this.nodeCount = nodeCount;
    this.token = token;
    this.caFile = caFile;
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (caFile != null) {
      client.sslContext(TlsSettings.createClientContext(caFile));
    }
    http = client.build();
  }

  /** Sends SIGKILL to every process at once. */
  public abstract void killAll();

  public Path getDirectory() {
    return directory.resolve("cluster");
  }

  public int getNodeCount() {
    return nodeCount;
  }

  public ClusterProcess getNode(int nodeId) {
    return new ClusterProcess(getDirectory(), "node-" + nodeId);
  }

  public ClusterProcess getLauncher() {
    return new ClusterProcess(getDirectory(), "launcher");
  }

  /** Returns the launcher's children, which include the run that trains the AOT cache. */
  public List<ProcessHandle> getWorkers() {
    return getLauncher().findProcess().stream().flatMap(ProcessHandle::children).toList();
  }

  public int getKafkaPort(int nodeId) {
    return ports.getPort(nodeId);
  }

  public int getHttpPort(int nodeId) {
    return ports.getPort(MAX_NODE_COUNT + nodeId);
  }

  int getInternalPort(int nodeId) {
    return ports.getPort(2 * MAX_NODE_COUNT + nodeId);
  }

  public String getBootstrapServers() {
    return IntStream.range(0, getNodeCount())
        .mapToObj(nodeId -> "127.0.0.1:" + getKafkaPort(nodeId))
        .collect(Collectors.joining(","));
  }

  public URI getHttpUri(int nodeId) {
    return URI.create((caFile == null ? "http" : "https") + "://127.0.0.1:" + getHttpPort(nodeId));
  }

  public List<URI> getHttpUris() {
    return IntStream.range(0, getNodeCount()).mapToObj(this::getHttpUri).toList();
  }

  /** Returns the target of a load run without credentials. */
  public Target getTarget() {
    return Target.of(getBootstrapServers(), getHttpUris());
  }

  /** Starts a request that carries the token of the cluster, if any. */
  public HttpRequest.Builder createRequest(int nodeId, String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getHttpUri(nodeId).resolve(path)).timeout(REQUEST_TIMEOUT);
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  public HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /**
   * Repeats an idempotent request after a timeout or status 429 or 503, as clients must. Fails if
   * the request was refused although it was stored, which deduplication would otherwise hide.
   */
  public HttpResponse<String> sendWithRetries(HttpRequest.Builder request) {
    var attemptCount = new AtomicInteger();
    var refusalCount = new AtomicInteger();
    HttpResponse<String> finalResponse =
        await("a status other than 429 and 503")
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .ignoreExceptionsInstanceOf(HttpTimeoutException.class)
            .until(
                () -> {
                  attemptCount.incrementAndGet();
                  HttpResponse<String> response = send(request);
                  refusalCount.addAndGet(response.statusCode() == 429 ? 1 : 0);
                  return response;
                },
                response -> response.statusCode() != 429 && response.statusCode() != 503);
    if (refusalCount.get() > 0 && refusalCount.get() == attemptCount.get() - 1) {
      assertThat(finalResponse.body())
          .as("the response after %s refusals and no unknown outcome", refusalCount)
          .doesNotContain("\"duplicate\":true");
    }
    return finalResponse;
  }

  /** Returns the last page of a view's windows, with the windows of all pages in it. */
  public JsonNode getAllWindows(int nodeId, String view) throws IOException, InterruptedException {
    String path = "/v1/views/" + view + "/windows";
    JsonNode page = getJson(nodeId, path);
    ArrayNode windows = page.withArrayProperty("windows");
    while (!page.path("next_from").isNull()) {
      page = getJson(nodeId, path + "?from=" + page.path("next_from").asText());
      windows.addAll(page.withArrayProperty("windows"));
    }
    return ((ObjectNode) page).set("windows", windows);
  }

  /** Returns the body of a GET request, which must succeed. */
  public JsonNode getJson(int nodeId, String path) throws IOException, InterruptedException {
    return readJson(createRequest(nodeId, path));
  }

  public JsonNode executeSql(int nodeId, String script) throws IOException, InterruptedException {
    return readJson(createSqlRequest(nodeId, script));
  }

  public HttpRequest.Builder createSqlRequest(int nodeId, String script) {
    return createRequest(nodeId, "/v1/sql")
        .header("If-Match", "*")
        .header("Content-Type", "text/plain")
        .POST(HttpRequest.BodyPublishers.ofString(script));
  }

  /** Waits for any serving node to report a {@code /v1/status} that meets {@code condition}. */
  public JsonNode awaitStatus(Predicate<JsonNode> condition) {
    return await("the cluster status")
        .atMost(TIMEOUT)
        .until(
            this::findStatus,
            status -> status.path("serving").asBoolean() && condition.test(status));
  }

  public JsonNode getStatus() {
    return awaitStatus(_ -> true);
  }

  public int getLeaderId() {
    return awaitStatus(status -> status.path("sequencer_leader").isInt())
        .path("sequencer_leader")
        .asInt();
  }

  public void awaitReady(int nodeId) {
    await("readiness of node " + nodeId)
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                send(createRequest(nodeId, "/readyz").timeout(PROBE_TIMEOUT)).statusCode() == 200);
  }

  public void awaitReady() {
    IntStream.range(0, getNodeCount()).forEach(this::awaitReady);
  }

  @Override
  public void close() throws IOException {
    killAll();
    http.shutdownNow();
    ports.close();
    Path logs = getDirectory().resolve("logs");
    if (Files.isDirectory(logs)) {
      Path archive =
          Files.createDirectories(Path.of("target/cluster-logs"))
              .resolve(System.currentTimeMillis() + "-" + getKafkaPort(0));
      ClusterProcess.copyDirectory(logs, archive);
      System.out.println("Cluster logs: " + archive.toAbsolutePath());
    }
  }

  private JsonNode findStatus() throws InterruptedException {
    JsonNode status = JSON.missingNode();
    for (int nodeId = 0; nodeId < getNodeCount() && !status.path("serving").asBoolean(); nodeId++) {
      try {
        status = readJson(createRequest(nodeId, "/v1/status").timeout(PROBE_TIMEOUT));
      } catch (IOException e) {
        status = JSON.createObjectNode().put("error", e.toString());
      }
    }
    return status;
  }

  private JsonNode readJson(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response = send(request);
    if (response.statusCode() != 200) {
      throw new IOException(response + ": " + response.body());
    }
    return JSON.readTree(response.body());
  }
}
