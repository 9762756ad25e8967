package dev.spillway.server.kafka.sasl;

import dev.spillway.server.api.ClientSecurity;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** Derives SCRAM credentials from passwords, once per user: a derivation takes milliseconds. */
final class ScramCredentials {
  private record CacheKey(ScramMechanism mechanism, String userName, String password) {}

  private final Map<CacheKey, ScramCredential> cache = new ConcurrentHashMap<>();
  private final byte[] saltKey = ScramFormatter.secureRandomBytes(new SecureRandom());
  private final ClientSecurity security;

  ScramCredentials(ClientSecurity security) {
    this.security = security;
  }

  /** An unknown user gets a stable salt and a random key, so the exchange does not reveal names. */
  ScramCredential getCredential(ScramMechanism mechanism, String userName)
      throws GeneralSecurityException {
    var formatter = new ScramFormatter(mechanism);
    byte[] salt = formatter.hmac(saltKey, ScramFormatter.toBytes(userName));
    int iterations = mechanism.minIterations();
    Optional<String> password = security.findPassword(userName);
    if (password.isEmpty()) {
      return formatter.generateCredential(salt, formatter.secureRandomBytes(), iterations);
    }
    var key = new CacheKey(mechanism, userName, password.get());
    ScramCredential credential = cache.get(key);
    if (credential == null) {
      byte[] saltedPassword = formatter.saltedPassword(password.get(), salt, iterations);
      credential = formatter.generateCredential(salt, saltedPassword, iterations);
      cache.put(key, credential);
    }
    return credential;
  }
}
