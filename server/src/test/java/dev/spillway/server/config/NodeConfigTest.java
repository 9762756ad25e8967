package dev.spillway.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.log.config.LogConfig;
import dev.spillway.log.config.SoleNodePolicy;
import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.transport.Address;
import dev.spillway.transport.security.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only reads configurations: nothing here binds or connects. */
class NodeConfigTest {
  private static final String USER =
      """
      user.shop.password = a long password
      user.shop.token = 0123456789abcdef0123
      user.shop.rights = Produce, read
      """;

  @TempDir Path directory;

  @Test
  void defaultsToOneNodeOnLoopbackWithoutCredentials() throws IOException {
    NodeConfig config = read("");

    assertThat(config.listeners().isLoopback()).isTrue();
    assertThat(config.log().addresses().kafka()).isEqualTo(new Address("127.0.0.1", 9092));
    assertThat(config.log().seeds()).containsOnlyKeys(0);
    assertThat(config.security().getAnonymousUser().orElseThrow().rights()).hasSize(4);
  }

  @Test
  void singleSeedThatMayGrowNeedsInit() throws IOException {
    LogConfig config = read("node.resume-alone=false").log();

    assertThat(config.soleNodePolicy()).isEqualTo(SoleNodePolicy.WAIT_FOR_PEER);
    assertThat(config.isAutoInitEnabled()).isFalse();
    assertThatThrownBy(() -> read("node.resume-alone=true\ncluster.auto-init=true"))
        .hasMessageContaining("spillway init");
  }

  @Test
  void onlySeedsThatAreAllOnLoopbackInitializeByThemselves() throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "s".repeat(32));
    String mixedSeeds =
        "cluster.seeds=127.0.0.1:7070,node-1.example:7070\ncluster.secret-file=" + secretFile;

    assertThat(read("cluster.seeds=localhost:7070,127.0.0.2:7071").log().isAutoInitEnabled())
        .isTrue();
    assertThat(read("cluster.auto-init=false").log().isAutoInitEnabled()).isFalse();
    assertThat(read(mixedSeeds).log().isAutoInitEnabled()).isFalse();
    assertThatThrownBy(() -> read(mixedSeeds + "\ncluster.auto-init=true"))
        .hasMessageContaining("spillway init");
  }

  @Test
  void acceptsAByteOrderMarkCarriageReturnsAndSpaces() throws IOException {
    NodeConfig config =
        read(
            "\uFEFFnode.id = 1  \r\n\r\n# comment\r\n  cluster.seeds=127.0.0.1:7000 , 127.0.0.1:7001,\r\ncluster.retention-bytes = 2 gib\r\n");

    assertThat(config.log().addresses().internal()).isEqualTo(new Address("127.0.0.1", 7001));
    assertThat(config.log().settings().retentionBytes()).isEqualTo(2L << 30);
    assertThat(config.log().settings().keyGroupCount()).isEqualTo(2);
  }

  @Test
  void anOverrideReplacesOrUnsetsTheValueOfTheFile() throws IOException {
    NodeConfig config =
        read("kafka.port = 1000\nhttp.port = none", Map.of("kafka.port", "2000", "http.port", ""));

    assertThat(config.listeners().kafkaPort()).isEqualTo(2000);
    assertThat(config.listeners().httpPort()).isEqualTo(8080);
  }

  @Test
  void refusesAShortTokenSecretAndAFileThatIsNoKeySet() throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "-----BEGIN PUBLIC KEY-----");

    assertThatThrownBy(
            () ->
                read(
                    "security.jwt-secret-file=%1$s\nsecurity.jwt-public-keys-file=%1$s"
                        .formatted(file)))
        .hasMessageContainingAll("has 26 bytes, expected at least 32", "JSON Web Key Set");
  }

  @Test
  void signedTokensNeedAUserUnlessAnonymousClientsAreAllowed() throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "0123456789abcdef".repeat(2));
    String setting = "security.jwt-secret-file=" + file;

    assertThatThrownBy(() -> read(setting)).hasMessageContaining("signed tokens needs a user");
    assertThat(read(setting + "\nsecurity.allow-anonymous=true").security().getAnonymousUser())
        .isPresent();
  }

  @Test
  void reportsEveryProblemTogether() {
    assertThatThrownBy(
            () ->
                read(
                    "kafka.port = 70000\nnode.cores = 1\nnode.cores = 2\nrouter.hedging = yes\nnode.id = 4"))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(
            "4 problems",
            "kafka.port is '70000': expected an integer from 1 to 65535",
            "node.cores is set twice",
            "router.hedging is 'yes': expected true or false",
            "node.address is required, because node 4 is not among the 1 of cluster.seeds");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kafka.prot = 1 | did you mean kafka.port?
          http.allowed-origins = shop.example | such as https://shop.example
          http.allowed-origins = https://*.shop.example | without a path or wildcard
          seeds = a:1 | did you mean cluster.seeds?
          user.shop.pasword = x | did you mean user.shop.password?
          cluster.seeds = 127.0.0.1 | is not of the form host:port
          cluster.seeds = 127.0.0.1:1,127.0.0.1:1 | lists an address twice
          cluster.retention-bytes = 99999999999 TiB | a size from 1 byte
          cluster.retention-bytes = 5 GB | optionally with KiB
          http.port = 9092 | must differ
          node.address = 0.0.0.0:7070 | set node.bind-host
          sql.files = missing.sql | missing.sql is not a readable file
          sql.udf-jars = pom.xml | is not a jar file
          tls.ca-file = pom.xml | tls.key-file is required for TLS
          user.shop.rights = read | needs user.shop.password or user.shop.token
          user.shop.rights = write | expected any of produce, read, dead-letters and admin
          user.shop.rights = admin:events | cannot be limited
          user.shop.rights = read: | a table or view after the colon
          user.shop.rights = read:*_stats | a table or view after the colon
          user.shop.token = 0123456789abcdef0123 | user.shop.rights is missing
          """)
  void namesTheCauseOfAProblem(String line, String expectedMessage) {
    assertThatThrownBy(() -> read(line))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void offLoopbackNeedsASecretAndAUser() {
    assertThatThrownBy(() -> read("node.bind-host = 0.0.0.0"))
        .hasMessageContainingAll("cluster.secret-file is required off loopback", "needs a user");
  }

  @Test
  void aLauncherNeedsASecretForANodeOffLoopback() {
    Configuration configuration =
        Configuration.load(null, Map.of("cluster.seeds", "192.0.2.1:7070"));
    assertThatThrownBy(() -> WorkerHostConfig.read(configuration))
        .hasMessageContaining("cluster.secret-file is required off loopback");
  }

  @Test
  void offLoopbackCleartextMustBeAllowedExplicitly() throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), ClusterSecret.generateText());
    String text = USER + "node.bind-host = 0.0.0.0\ncluster.secret-file = " + secretFile;

    assertThat(read(text).security().isCleartextAllowed()).isFalse();
    assertThat(
            read(text, Map.of("security.allow-cleartext", "true")).security().isCleartextAllowed())
        .isTrue();
  }

  @Test
  void authenticatesUsersByPasswordAndByToken() throws IOException {
    ClientSecurity security = read(USER).security();
    User shop = new User("shop", Set.of(Right.PRODUCE, Right.READ));

    assertThat(security.getAnonymousUser()).isEmpty();
    assertThat(security.authenticatePassword("shop", "a long password")).contains(shop);
    assertThat(security.authenticateToken("0123456789abcdef0123")).contains(shop);
    assertThat(security.authenticatePassword("shop", "a long passwor")).isEmpty();
    assertThat(security.authenticatePassword("other", "a long password")).isEmpty();
    assertThat(security.authenticateToken("a long password")).isEmpty();
    assertThat(security.authenticateToken("")).isEmpty();
  }

  @Test
  void neverRepeatsAPasswordInAnError() {
    assertThatThrownBy(() -> read("user.shop.rights = read\nuser.shop.password = hunter"))
        .hasMessageContaining("at least 12 characters")
        .hasMessageNotContaining("hunter");
  }

  @Test
  void theManualListsEveryKey() throws IOException {
    String manual = Files.readString(Path.of("../docs/configuration.md"));
    assertThat(Settings.getKeys()).allMatch(key -> manual.contains("`" + key + "`"));
  }

  private NodeConfig read(String text) throws IOException {
    return read(text, Map.of());
  }

  private NodeConfig read(String text, Map<String, String> overrides) throws IOException {
    Map<String, String> options = new HashMap<>(overrides);
    options.put("node.data-dir", directory.toString());
    return NodeConfig.read(
        Configuration.load(Files.writeString(directory.resolve("node.properties"), text), options),
        false);
  }
}
