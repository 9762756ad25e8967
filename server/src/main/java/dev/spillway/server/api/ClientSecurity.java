package dev.spillway.server.api;

import java.util.Optional;
import java.util.Set;

/** The users of the Kafka and HTTP endpoints. Every method may be called from any thread. */
public interface ClientSecurity {
  /** An action that a user may be granted. No right implies another. */
  enum Right {
    PRODUCE,
    READ,
    ADMIN
  }

  /** An authenticated client. */
  record User(String name, Set<Right> rights) {
    public boolean hasRight(Right right) {
      return rights.contains(right);
    }
  }

  /** Returns the user of unauthenticated clients, or nothing if clients must authenticate. */
  Optional<User> getAnonymousUser();

  /** Returns whether a password or token may be accepted on a connection without TLS. */
  boolean isCleartextAllowed();

  Optional<User> authenticateToken(String bearerToken);

  Optional<User> authenticatePassword(String name, String password);

  /** Returns the user that a completed SCRAM exchange has authenticated. */
  Optional<User> findUser(String name);

  /** Returns the password from which SCRAM credentials are derived. */
  Optional<String> findPassword(String name);
}
