package dev.spillway.server.kafka.sasl;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClientSecurity.User;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/**
 * SCRAM (RFC 5802) on the message and key classes of kafka-clients. That library's own server
 * refuses older librdkafka releases, which repeat the client nonce in their final message.
 */
final class ScramExchange implements SaslExchange {
  /** The library parses with regular expressions that recurse for each character of a name. */
  private static final int MAX_MESSAGE_BYTES = 512;

  private record FirstRound(
      ClientFirstMessage client, ServerFirstMessage server, ScramCredential credential) {}

  private final ScramMechanism mechanism;
  private final ScramCredentials credentials;
  private final ClientSecurity security;
  private @Nullable FirstRound firstRound;

  ScramExchange(ScramMechanism mechanism, ScramCredentials credentials, ClientSecurity security) {
    this.mechanism = mechanism;
    this.credentials = credentials;
    this.security = security;
  }

  @Override
  public Step evaluate(byte[] clientMessage) throws SaslException, GeneralSecurityException {
    if (clientMessage.length > MAX_MESSAGE_BYTES) {
      throw new SaslException("the SCRAM message exceeds " + MAX_MESSAGE_BYTES + " bytes");
    }
    var formatter = new ScramFormatter(mechanism);
    if (firstRound != null) {
      return verifyProof(formatter, firstRound, new ClientFinalMessage(clientMessage));
    }
    var client = new ClientFirstMessage(clientMessage);
    ScramCredential credential = credentials.getCredential(mechanism, getUserName(client));
    var server =
        new ServerFirstMessage(
            client.nonce(),
            formatter.secureRandomString(),
            credential.salt(),
            credential.iterations());
    firstRound = new FirstRound(client, server, credential);
    return new Step(server.toBytes(), null);
  }

  private Step verifyProof(ScramFormatter formatter, FirstRound first, ClientFinalMessage last)
      throws SaslException, GeneralSecurityException {
    byte[] storedKey = first.credential().storedKey();
    byte[] signature = formatter.clientSignature(storedKey, first.client(), first.server(), last);
    if (!last.nonce().endsWith(first.server().nonce())
        || !MessageDigest.isEqual(formatter.storedKey(signature, last.proof()), storedKey)) {
      throw new SaslException("the nonce or proof is wrong");
    }
    User user =
        security
            .findUser(getUserName(first.client()))
            .orElseThrow(() -> new SaslException("the user is unknown"));
    byte[] serverSignature =
        formatter.serverSignature(
            first.credential().serverKey(), first.client(), first.server(), last);
    return new Step(new ServerFinalMessage(null, serverSignature).toBytes(), user);
  }

  private static String getUserName(ClientFirstMessage message) {
    return ScramFormatter.username(message.saslName());
  }
}
