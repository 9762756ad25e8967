package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.TABLE;
import static dev.spillway.server.kafka.FakeCluster.TIMEOUT;
import static dev.spillway.server.kafka.FakeCluster.VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.server.kafka.wire.ConnectionLimits;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SecurityTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @ParameterizedTest
  @ValueSource(strings = {"SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"})
  void authenticatesWithEachMechanism(String mechanism) throws Exception {
    startNode(true, null);
    produceEvent(createLogin(mechanism, "writer", "writer-password"));
    assertThat(cluster.appends).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"SCRAM-SHA-256, writer", "SCRAM-SHA-512, unknown", "PLAIN, writer"})
  void refusesWrongCredentials(String mechanism, String user) throws Exception {
    startNode(true, null);
    assertThatThrownBy(() -> produceEvent(createLogin(mechanism, user, "wrong")))
        .hasCauseInstanceOf(SaslAuthenticationException.class)
        .hasMessageContaining("user name or password");
  }

  @Test
  void refusesAnOverlongScramUserName() throws Exception {
    startNode(true, null);
    assertThatThrownBy(() -> produceEvent(createLogin("SCRAM-SHA-256", "a".repeat(3900), "wrong")))
        .hasCauseInstanceOf(SaslAuthenticationException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"writer-password", "wrong"})
  void exchangesBareTokensAfterHandshakeVersion0(String password) throws Exception {
    startNode(true, null);
    try (var client = new RawClient(cluster.getPort(0))) {
      client.send(new SaslHandshakeRequestData().setMechanism("PLAIN"), 0);
      assertThat(((SaslHandshakeResponseData) client.receive()).errorCode()).isZero();
      byte[] token = Utils.utf8("\0writer\0" + password);
      client.sendBytes(ByteBuffer.allocate(4 + token.length).putInt(token.length).put(token));
      if (password.equals("wrong")) {
        assertThat(client.isClosedByServer()).isTrue();
      } else {
        assertThat(client.receiveFrame().remaining()).isZero();
        client.send(RawClient.createProduce(RawClient.createBatch(0, 0, 1, "a")), 7);
        assertThat(client.receiveProduce().getFirst().errorCode()).isZero();
      }
    }
  }

  @Test
  void doesNotOfferPlainWithoutTls() throws Exception {
    startNode(false, null);
    assertThatThrownBy(() -> produceEvent(createLogin("PLAIN", "writer", "writer-password")))
        .hasCauseInstanceOf(UnsupportedSaslMechanismException.class);
  }

  @Test
  void acceptsPlainUnderTls() throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=spillway")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    startNode(false, SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build());
    Map<String, Object> config = createLogin("PLAIN", "writer", "writer-password");
    config.put("security.protocol", "SASL_SSL");
    config.put("ssl.truststore.type", "PEM");
    config.put("ssl.truststore.certificates", certificate.getCertificatePEM());
    produceEvent(config);
    assertThat(cluster.appends).hasSize(1);
  }

  @Test
  void closesAConnectionThatSkipsAuthentication() throws Exception {
    startNode(true, null);
    try (var client = new RawClient(cluster.getPort(0)).negotiateVersions()) {
      client.send(new MetadataRequestData(), 12);
      assertThat(client.isClosedByServer()).isTrue();
    }
  }

  @Test
  void produceAndReadRightsAreSeparate() throws Exception {
    startNode(true, null);
    cluster.streams.publishRows(0, 999, "a");
    Map<String, Object> reader = createLogin("PLAIN", "reader", "reader-password");
    Map<String, Object> writer = createLogin("PLAIN", "writer", "writer-password");
    assertThat(countRows(reader)).isEqualTo(1);
    assertThatThrownBy(() -> countRows(writer)).isInstanceOf(AuthorizationException.class);
    reader.put("enable.idempotence", false);
    assertThatThrownBy(() -> produceEvent(reader)).hasCauseInstanceOf(AuthorizationException.class);
    writer.put("group.id", "g");
    try (var consumer = cluster.createConsumer(writer)) {
      consumer.subscribe(List.of(VIEW));
      assertThatThrownBy(() -> consumer.poll(TIMEOUT)).isInstanceOf(AuthorizationException.class);
    }
    assertThat(cluster.appends).isEmpty();
  }

  private void startNode(boolean isCleartextAllowed, SslContext tls) throws IOException {
    cluster.startNode(
        0, new FakeSecurity(false, isCleartextAllowed), tls, ConnectionLimits.DEFAULT);
  }

  private static Map<String, Object> createLogin(String mechanism, String user, String password) {
    Class<?> module = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
    String login =
        "%s required username=\"%s\" password=\"%s\";".formatted(module.getName(), user, password);
    return new HashMap<>(
        Map.of(
            "security.protocol", "SASL_PLAINTEXT",
            "sasl.mechanism", mechanism,
            "sasl.jaas.config", login));
  }

  private void produceEvent(Map<String, Object> config) throws Exception {
    try (var producer = cluster.createProducer(config)) {
      producer.send(new ProducerRecord<>(TABLE, "{}")).get();
    }
  }

  private int countRows(Map<String, Object> config) {
    try (var consumer = cluster.createConsumer(config)) {
      var partition = new TopicPartition(VIEW, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      return consumer.poll(TIMEOUT).count();
    }
  }
}
