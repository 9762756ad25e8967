package dev.spillway.server.kafka.sasl;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import io.netty.util.AttributeKey;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers SaslHandshake and SaslAuthenticate. A failed attempt closes the connection. */
public final class SaslHandler {
  private static final Logger LOG = LoggerFactory.getLogger(SaslHandler.class);
  private static final AttributeKey<SaslExchange> EXCHANGE =
      AttributeKey.valueOf(SaslHandler.class, "exchange");

  private final Map<String, Supplier<SaslExchange>> mechanisms = new TreeMap<>();
  private final ClientSecurity security;

  /** PLAIN sends the password, so it is offered only under TLS or where cleartext is allowed. */
  public SaslHandler(ClientSecurity security, boolean usesTls) {
    this.security = security;
    var credentials = new ScramCredentials(security);
    for (ScramMechanism mechanism : ScramMechanism.values()) {
      mechanisms.put(
          mechanism.mechanismName(), () -> new ScramExchange(mechanism, credentials, security));
    }
    if (usesTls || security.isCleartextAllowed()) {
      mechanisms.put("PLAIN", () -> this::evaluatePlain);
    }
  }

  public SaslHandshakeResponseData selectMechanism(Request request) {
    var response = new SaslHandshakeResponseData().setMechanisms(List.copyOf(mechanisms.keySet()));
    var factory = mechanisms.get(request.parseBody(SaslHandshakeRequestData::new).mechanism());
    if (factory == null) {
      request.disconnectAfterResponse();
      return response.setErrorCode(Errors.UNSUPPORTED_SASL_MECHANISM.code());
    }
    ClientSession session = request.getSession();
    SaslExchange exchange = factory.get();
    if (request.getVersion() == 0) {
      session.expectSaslTokens(token -> evaluateToken(session, exchange, token));
    } else {
      session.getAttribute(EXCHANGE).set(exchange);
    }
    return response;
  }

  public SaslAuthenticateResponseData authenticate(Request request) {
    ClientSession session = request.getSession();
    SaslExchange exchange = session.getAttribute(EXCHANGE).get();
    if (exchange == null) {
      return refuseClient(request, Errors.ILLEGAL_SASL_STATE, "SaslHandshake must come first");
    }
    byte[] token = request.parseBody(SaslAuthenticateRequestData::new).authBytes();
    return evaluateToken(session, exchange, token)
        .map(challenge -> new SaslAuthenticateResponseData().setAuthBytes(challenge))
        .orElseGet(
            () ->
                refuseClient(
                    request,
                    Errors.SASL_AUTHENTICATION_FAILED,
                    "the user name or password is wrong"));
  }

  /** Returns the answer to {@code token}, or nothing if the authentication has failed. */
  private static Optional<byte[]> evaluateToken(
      ClientSession session, SaslExchange exchange, byte[] token) {
    try {
      SaslExchange.Step step = exchange.evaluate(token);
      User user = step.user();
      if (user != null) {
        session.getAttribute(EXCHANGE).set(null);
        session.setUser(user);
      }
      return Optional.of(step.challenge());
    } catch (SaslException | GeneralSecurityException | IllegalArgumentException e) {
      LOG.warn("Kafka client at {} failed to authenticate", session.getHost());
      return Optional.empty();
    }
  }

  /** The message is: authorization id, NUL, user name, NUL, password (RFC 4616). */
  private SaslExchange.Step evaluatePlain(byte[] message) throws SaslException {
    String[] fields = new String(message, StandardCharsets.UTF_8).split("\0", -1);
    if (fields.length != 3 || !(fields[0].isEmpty() || fields[0].equals(fields[1]))) {
      throw new SaslException("malformed PLAIN message");
    }
    User user =
        security
            .authenticatePassword(fields[1], fields[2])
            .orElseThrow(() -> new SaslException("wrong credentials"));
    return new SaslExchange.Step(new byte[0], user);
  }

  private static SaslAuthenticateResponseData refuseClient(
      Request request, Errors error, String message) {
    request.disconnectAfterResponse();
    return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
  }
}
