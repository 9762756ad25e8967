package dev.spillway.transport.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.Release;
import dev.spillway.transport.Role;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class HandshakeTest {
  private static final WorkerKeyId WORKER = new WorkerKeyId(3, new WorkerIdentity(7, false));

  private static final ReleaseInfo NODE_INFO = new ReleaseInfo(Release.CURRENT, 1);

  private final ClusterSecret secret = ClusterSecret.of(ClusterSecret.generateText() + "\r\n");

  @Test
  void authenticatesBothSidesAndCarriesTheAttachment() throws Exception {
    Credential credential = Credential.decode(secret.createWorkerCredential(WORKER).encode());
    Handshake.Client client = new Handshake.Client(credential, ReleaseInfo.CLIENT, new byte[] {42});
    Handshake.Server server = new Handshake.Server(secret, NODE_INFO, client.getHello());

    server.checkResponse(client.answerChallenge(server.getChallenge()));

    assertThat(server.getClientRole()).isEqualTo(Role.WORKER);
    assertThat(server.getWorkerKeyId()).isEqualTo(WORKER);
    assertThat(server.readAttachment().readByte()).isEqualTo(42);
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE", "LAUNCHER"})
  void aWorkerKeyProvesNoOtherRole(Role claimedRole) {
    Credential worker = secret.createWorkerCredential(WORKER);
    Handshake.Client client = createClient(new Credential(claimedRole, worker.subject, worker.key));
    assertThatThrownBy(() -> runHandshake(client, client.getHello()))
        .hasMessageContaining("authentication failed");
  }

  @Test
  void aResponseIsValidForOneConnectionOnly() throws Exception {
    Handshake.Client client = createClient(secret.getCredential(Role.NODE));
    ByteBuffer response =
        client.answerChallenge(
            new Handshake.Server(secret, NODE_INFO, client.getHello()).getChallenge());
    Handshake.Server second = new Handshake.Server(secret, NODE_INFO, client.getHello());
    assertThatThrownBy(() -> second.checkResponse(response)).isInstanceOf(ProtocolException.class);
  }

  @Test
  void theServersProofIsNotAValidResponse() throws Exception {
    Handshake.Server server =
        new Handshake.Server(
            secret, NODE_INFO, createClient(secret.getCredential(Role.NODE)).getHello());
    ByteBuffer challenge = server.getChallenge();
    assertThatThrownBy(() -> server.checkResponse(challenge.position(challenge.limit() - 32)))
        .isInstanceOf(ProtocolException.class);
  }

  @Test
  void aWorkerKeyProvesNoOtherIdentity() {
    byte[] key = secret.createWorkerCredential(WORKER).key;
    String subject =
        secret.createWorkerCredential(new WorkerKeyId(3, new WorkerIdentity(7, true))).subject;
    Handshake.Client client = createClient(new Credential(Role.WORKER, subject, key));
    assertThatThrownBy(() -> runHandshake(client, client.getHello()))
        .isInstanceOf(ProtocolException.class);
  }

  @Test
  void refusesEveryAlteredOrTruncatedHello() {
    Handshake.Client client = createClient(secret.createWorkerCredential(WORKER));
    for (int index = 0; index < client.getHello().remaining(); index++) {
      ByteBuffer truncated = client.getHello().limit(index);
      assertThatThrownBy(() -> runHandshake(client, truncated))
          .isInstanceOf(ProtocolException.class);
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        ByteBuffer altered =
            ByteBuffer.allocate(client.getHello().remaining()).put(client.getHello()).flip();
        altered.put(index, (byte) (altered.get(index) ^ (1 << bit)));
        assertThatThrownBy(() -> runHandshake(client, altered))
            .isInstanceOf(ProtocolException.class);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NODE, 1, 1, 1, 1, 2, 1,",
    "NODE, 1, 2, 1, 1, 1, 0,",
    "NODE, 1, 2, 2, 1, 1, 1, 'at feature level 2, but release client supports only level 1; install a newer'",
    "NODE, 1, 1, 1, 1, 2, 2, 'at feature level 2, but release server supports only level 1; install a newer'",
    "NODE, 1, 1, 0, 2, 3, 0, 'release server supports level 1, but release client supports levels 2 to 3'",
    // The server lags, and must hear from the client to catch up.
    "NODE, 1, 2, 1, 2, 3, 2,",
    "LAUNCHER, 1, 1, 1, 1, 2, 0,",
    "LAUNCHER, 1, 2, 1, 1, 1, 0,",
    "LAUNCHER, 2, 3, 0, 2, 3, 0,",
    "LAUNCHER, 1, 2, 2, 1, 1, 0, 'at feature level 2, but release client supports only level 1; install a newer'",
    "LAUNCHER, 1, 2, 1, 2, 3, 0, 'at feature level 1, but release client supports only levels 2 to 3; install an older'"
  })
  void refusesAReleaseWithTheReason(
      Role role,
      int serverMin,
      int serverMax,
      int serverLevel,
      int clientMin,
      int clientMax,
      int clientLevel,
      String expectedReason)
      throws Exception {
    ReleaseInfo clientInfo =
        new ReleaseInfo(new Release("client", clientMin, clientMax), clientLevel);
    ReleaseInfo serverInfo =
        new ReleaseInfo(new Release("server", serverMin, serverMax), serverLevel);
    Handshake.Client client =
        new Handshake.Client(secret.getCredential(role), clientInfo, new byte[0]);
    Handshake.Server server = new Handshake.Server(secret, serverInfo, client.getHello());

    if (expectedReason == null) {
      server.checkResponse(client.answerChallenge(server.getChallenge()));
      assertThat(server.findRefusalReason()).isEmpty();
    } else {
      assertThatThrownBy(() -> client.answerChallenge(server.getChallenge()))
          .isInstanceOf(ReleaseRefusedException.class)
          .hasMessageContaining(expectedReason)
          .hasMessage(server.findRefusalReason().orElseThrow());
    }
  }

  @Test
  void acceptsAHelloWithTheFieldsOfALaterRelease() throws Exception {
    ByteBuffer hello = createClient(secret.getCredential(Role.NODE)).getHello();
    ByteBuffer extended = ByteBuffer.allocate(hello.remaining() + 8).put(hello).putLong(7).flip();

    assertThat(new Handshake.Server(secret, NODE_INFO, extended).findRefusalReason()).isEmpty();
  }

  @Test
  void refusesAReleaseWithoutFeatureLevels() {
    ByteBuffer hello = createClient(secret.getCredential(Role.NODE)).getHello().put(4, (byte) 4);

    assertThatThrownBy(() -> new Handshake.Server(secret, NODE_INFO, hello))
        .hasMessageContainingAll("release 0.6.0 or earlier", "stop all");
  }

  @Test
  void refusesAShortSecret() {
    assertThatThrownBy(() -> ClusterSecret.of("short"))
        .hasMessage("the cluster secret has 5 characters, expected at least 32");
  }

  private static Handshake.Client createClient(Credential credential) {
    return new Handshake.Client(credential, ReleaseInfo.CLIENT, new byte[] {1, 2, 3});
  }

  private void runHandshake(Handshake.Client client, ByteBuffer hello) throws ProtocolException {
    Handshake.Server server = new Handshake.Server(secret, NODE_INFO, hello);
    server.checkResponse(client.answerChallenge(server.getChallenge()));
  }
}
