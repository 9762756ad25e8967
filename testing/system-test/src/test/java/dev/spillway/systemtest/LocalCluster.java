package dev.spillway.systemtest;

import dev.spillway.transport.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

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
public final class LocalCluster extends TestCluster {
  private final Builder settings;
  private CommandProcess supervisor;

  private LocalCluster(Builder settings) throws IOException {
    super(settings.directory, settings.nodeCount, settings.token, settings.caFile);
    this.settings = settings;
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
    supervisor = CommandProcess.start(settings.directory, "", arguments);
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
  @Override
  public void killAll() {
    supervisor.close();
  }

  public CommandProcess getSupervisor() {
    return supervisor;
  }

  /** The options of a cluster. */
  public static final class Builder {
    private final Path directory;
    private final List<String> options = new ArrayList<>();
    private int nodeCount = 3;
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
