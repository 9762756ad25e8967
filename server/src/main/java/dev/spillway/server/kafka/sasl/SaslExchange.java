package dev.spillway.server.kafka.sasl;

import dev.spillway.server.api.ClientSecurity.User;
import java.security.GeneralSecurityException;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** The server side of one authentication attempt. */
@FunctionalInterface
interface SaslExchange {
  /** The bytes to send and, after the last step, the authenticated user. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; the message classes take arrays.
  record Step(byte[] challenge, @Nullable User user) {}

  /** Throws if the message is malformed or the credentials are wrong. */
  Step evaluate(byte[] clientMessage) throws SaslException, GeneralSecurityException;
}
