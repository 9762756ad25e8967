package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.TlsSettings;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One cluster with users, and with TLS on every listener. */
class SecurityIT {
  private static final String FIXTURE_TOKEN = ClusterSecret.generateText();
  private static final String READER_TOKEN = ClusterSecret.generateText();
  private static final String PASSWORD = ClusterSecret.generateText();
  private static final Pattern WORKER_CPU_TIME =
      Pattern.compile("task_cpu_seconds_total\\{executor=\"worker\"} [0.]*[1-9]");

  @TempDir static Path directory;
  private static TlsSettings tls;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle node =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    tls =
        new TlsSettings(
            Files.writeString(directory.resolve("node.pem"), node.getCertificatePEM()),
            Files.writeString(directory.resolve("node.key"), node.getPrivateKeyPEM()),
            Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()));
    cluster =
        LocalCluster.builder(directory)
            .withCurio()
            .withTls(tls)
            // Any load exceeds this capacity, so workers start.
            .withSetting("node.cores", 0.01)
            .withOptions("--max-workers", "3")
            .withToken(FIXTURE_TOKEN)
            .withSetting("user.shop.password", PASSWORD)
            .withSetting("user.shop.rights", "produce,read")
            .withSetting("user.reader.password", PASSWORD)
            .withSetting("user.reader.token", READER_TOKEN)
            .withSetting("user.reader.rights", "read")
            .start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void aLoadOverTlsAndScramRunsOnWorkersAndIsExact() throws Exception {
    LoadSpec spec = LoadSpec.of(Workload.COUNTS, 1, RateProfile.constant(20_000, 300));
    try (LoadRun run = LoadRun.start(spec, createTarget("shop", PASSWORD), RunOptions.DEFAULT)) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () -> cluster.send(cluster.createRequest(0, "/metrics")).body(),
              WORKER_CPU_TIME.asPredicate());
      ClusterLifecycleIT.assertExactAfterMoreInput(cluster, run);
    }
  }

  @Test
  void kafkaRefusesAWrongPasswordAndAMissingRight() {
    assertThatThrownBy(() -> produceEvent("shop", "not the password"))
        .hasRootCauseInstanceOf(SaslAuthenticationException.class);
    assertThatThrownBy(() -> produceEvent("reader", PASSWORD))
        .hasRootCauseInstanceOf(AuthorizationException.class);
  }

  @Test
  void httpChecksTheTokenAndItsRights() throws Exception {
    assertThat(sendRequest("GET", "/readyz", null)).isEqualTo(200);
    assertThat(sendRequest("GET", "/v1/status", null)).isEqualTo(401);
    assertThat(sendRequest("GET", "/v1/status", PASSWORD)).isEqualTo(401);
    assertThat(sendRequest("GET", "/v1/status", READER_TOKEN)).isEqualTo(200);
    assertThat(sendRequest("POST", "/v1/tables/events/events", READER_TOKEN)).isEqualTo(403);
    assertThat(sendRequest("POST", "/v1/sql", READER_TOKEN)).isEqualTo(403);
    assertThat(sendRequest("POST", "/v1/nodes/1/drain", READER_TOKEN)).isEqualTo(403);
  }

  @Test
  void aLauncherWithAnotherSecretIsRefused() throws Exception {
    Path secretFile =
        Files.writeString(directory.resolve("other-secret"), ClusterSecret.generateText());
    List<String> arguments =
        List.of(
            "launcher",
            "--config=" + cluster.getDirectory().resolve("cluster.properties"),
            "--set=cluster.secret-file=" + secretFile,
            "--set=workers.cache-dir=" + directory.resolve("other-cache"));
    try (CommandProcess launcher = CommandProcess.start(directory, "", arguments)) {
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(launcher::readOutput, output -> output.contains("the cluster secrets differ"));
      assertThat(launcher.readOutput()).doesNotContain("Connected");
    }
    await()
        .atMost(LocalCluster.TIMEOUT)
        .until(cluster.getLauncher()::readLog, log -> log.contains("Connected"));
  }

  @Test
  void secretsStayInFilesThatOnlyTheOwnerCanRead() throws Exception {
    String secret = Files.readString(cluster.getDirectory().resolve("cluster-secret")).strip();
    for (String name : List.of("cluster-secret", "cluster.properties")) {
      assertThat(Files.getPosixFilePermissions(cluster.getDirectory().resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
    List<String> commandLines =
        cluster
            .getSupervisor()
            .getHandle()
            .descendants()
            .map(process -> process.info().commandLine().orElse(""))
            .toList();
    assertThat(commandLines).hasSizeGreaterThan(cluster.getNodeCount());
    assertThat(String.join("\n", commandLines) + cluster.getNode(0).readLog())
        .doesNotContain(secret, PASSWORD, READER_TOKEN, FIXTURE_TOKEN);
  }

  private static int sendRequest(String method, String path, String token) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.getHttpUri(0).resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody());
    return cluster
        .send(token == null ? request : request.header("Authorization", "Bearer " + token))
        .statusCode();
  }

  private static void produceEvent(String user, String password) throws Exception {
    Map<String, Object> config =
        createTarget(user, password).createKafkaConfig("producer", Map.of());
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("events", "{}")).get();
    }
  }

  private static Target createTarget(String user, String password) {
    Map<String, String> properties =
        Map.of(
            "security.protocol",
            "SASL_SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            tls.caFile().toString(),
            "sasl.mechanism",
            "SCRAM-SHA-256",
            "sasl.jaas.config",
            "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                .formatted(user, password));
    return new Target(
        cluster.getBootstrapServers(), List.of(), properties, null, 10_000, false, "");
  }
}
