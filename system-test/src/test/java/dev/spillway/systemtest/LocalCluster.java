package dev.spillway.systemtest;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.cli.cluster.PortPlan;
import dev.spillway.testkit.Target;
import dev.spillway.transport.security.TlsSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The real {@code bin/spillway cluster start}, on free ports. Closing it stops every process and
 * keeps the logs under {@code target/cluster-logs}.
 *
 * {@snippet :
 * try (LocalCluster cluster = LocalCluster.builder(directory).withCurio().start()) {
 *   cluster.getNode(cluster.getLeaderId()).kill();
 *   cluster.awaitReady();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  /** Generous, because a machine with two cores starts a dozen JVMs. */
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_NODE_COUNT = 16;
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Builder settings;
  private final int firstPort = PortPlan.findFreeRange(2 * MAX_NODE_COUNT);
  private final HttpClient http;
  private CommandProcess supervisor;

  private LocalCluster(Builder settings) throws IOException {
    this.settings = settings;
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (settings.caFile != null) {
      client.sslContext(TlsSettings.createClientContext(settings.caFile));
    }
    http = client.build();
  }

  /** Describes three nodes without tables, with their data under {@code directory}. */
  public static Builder builder(Path directory) {
    return new Builder(directory);
  }

  /** Starts the stopped cluster again, on the same directory and ports. */
  public void resume() throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("cluster", "start", "--data-dir", getDirectory().toString()));
    arguments.addAll(
        List.of(
            "--nodes=" + getNodeCount(),
            "--kafka-port=" + getKafkaPort(0),
            "--http-port=" + getHttpPort(0)));
    arguments.addAll(settings.options);
    supervisor = CommandProcess.start(settings.directory, settings.javaOptions, arguments);
    try {
      supervisor.awaitLine("ready");
    } catch (RuntimeException | AssertionError e) {
      close();
      throw e;
    }
  }

  /** Sends SIGTERM to the supervisor, and returns its exit code. */
  public int stop() {
    return supervisor.stop();
  }

  /** Sends SIGKILL to the supervisor and every other process at once. */
  public void killAll() {
    supervisor.close();
  }

  public CommandProcess getSupervisor() {
    return supervisor;
  }

  public Path getDirectory() {
    return settings.directory.resolve("cluster");
  }

  public int getNodeCount() {
    return settings.nodeCount;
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
    return firstPort + nodeId;
  }

  public int getHttpPort(int nodeId) {
    return firstPort + MAX_NODE_COUNT + nodeId;
  }

  public String getBootstrapServers() {
    return IntStream.range(0, getNodeCount())
        .mapToObj(nodeId -> "127.0.0.1:" + getKafkaPort(nodeId))
        .collect(Collectors.joining(","));
  }

  public URI getHttpUri(int nodeId) {
    return URI.create(
        (settings.caFile == null ? "http" : "https") + "://127.0.0.1:" + getHttpPort(nodeId));
  }

  public List<URI> getHttpUris() {
    return IntStream.range(0, getNodeCount()).mapToObj(this::getHttpUri).toList();
  }

  /** Returns the target of a load run without credentials. */
  public Target getTarget() {
    return Target.of(getBootstrapServers(), getHttpUris());
  }

  /** Starts a request that carries the token of {@link Builder#withToken}, if any. */
  public HttpRequest.Builder createRequest(int nodeId, String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(getHttpUri(nodeId).resolve(path)).timeout(REQUEST_TIMEOUT);
    return settings.token == null
        ? request
        : request.header("Authorization", "Bearer " + settings.token);
  }

  public HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** Returns the body of a GET request, which must succeed. */
  public JsonNode getJson(int nodeId, String path) throws IOException, InterruptedException {
    return readJson(createRequest(nodeId, path));
  }

  public JsonNode executeSql(int nodeId, String script) throws IOException, InterruptedException {
    return readJson(
        createRequest(nodeId, "/v1/sql")
            .header("Content-Type", "text/plain")
            .POST(HttpRequest.BodyPublishers.ofString(script)));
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
    Path logs = getDirectory().resolve("logs");
    if (Files.isDirectory(logs)) {
      Path archive =
          Files.createDirectories(Path.of("target/cluster-logs"))
              .resolve(System.currentTimeMillis() + "-" + firstPort);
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

  /** The options of a cluster. */
  public static final class Builder {
    private final Path directory;
    private final List<String> options = new ArrayList<>();
    private int nodeCount = 3;
    private String javaOptions = "";
    private String token;
    private Path caFile;

    private Builder(Path directory) {
      this.directory = directory;
    }

    public Builder withNodes(int count) {
      nodeCount = count;
      return this;
    }

    /** Adds the table and views of {@code Workload.COUNTS}. */
    public Builder withCurio() {
      return withOptions(
          "--sql", CommandProcess.INSTALLATION.getExampleFile("curio.sql").toString());
    }

    /** Adds the table, views and function of {@code Workload.FRAUD}. */
    public Builder withFraud() {
      return withCurio()
          .withOptions("--sql", CommandProcess.INSTALLATION.getExampleFile("fraud.sql").toString())
          .withOptions("--udf-jar", CommandProcess.INSTALLATION.getExampleUdfJar().toString());
    }

    public Builder withSql(String script) throws IOException {
      return withOptions(
          "--sql",
          Files.writeString(Files.createTempFile(directory, "script", ".sql"), script).toString());
    }

    /** Sets a key of docs/configuration.md. */
    public Builder withSetting(String key, Object value) {
      return withOptions("--set", key + "=" + value);
    }

    /** Adds arguments of {@code cluster start}, such as {@code --max-workers 0}. */
    public Builder withOptions(String... arguments) {
      options.addAll(List.of(arguments));
      return this;
    }

    /** Sets JVM options of the supervisor, the nodes and the launcher. */
    public Builder withJavaOptions(String text) {
      javaOptions = text;
      return this;
    }

    /** Adds a user with every right, as whom the fixture sends its requests. */
    public Builder withToken(String bearerToken) {
      token = bearerToken;
      return withSetting("user.fixture.token", token)
          .withSetting("user.fixture.rights", "produce,read,admin");
    }

    public Builder withTls(TlsSettings tls) {
      caFile = tls.caFile();
      return withSetting("tls.certificate-file", tls.certificateFile())
          .withSetting("tls.key-file", tls.keyFile())
          .withSetting("tls.ca-file", caFile);
    }

    /** Returns once every node is ready. */
    public LocalCluster start() throws IOException {
      LocalCluster cluster = new LocalCluster(this);
      cluster.resume();
      return cluster;
    }
  }
}
