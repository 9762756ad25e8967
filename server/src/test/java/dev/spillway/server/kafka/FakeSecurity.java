package dev.spillway.server.kafka;

import dev.spillway.server.api.ClientSecurity;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Two users, "writer" and "reader", whose password is the name followed by "-password". */
record FakeSecurity(boolean isAnonymousAllowed, boolean isCleartextAllowed)
    implements ClientSecurity {
  static final FakeSecurity OPEN = new FakeSecurity(true, true);

  private static final Map<String, Right> RIGHTS =
      Map.of("writer", Right.PRODUCE, "reader", Right.READ);

  @Override
  public Optional<User> getAnonymousUser() {
    return Optional.of(new User("anonymous", Set.of(Right.values())))
        .filter(_ -> isAnonymousAllowed);
  }

  @Override
  public Optional<User> authenticateToken(String bearerToken) {
    return Optional.empty();
  }

  @Override
  public Optional<User> authenticatePassword(String name, String password) {
    return findPassword(name).filter(password::equals).flatMap(_ -> findUser(name));
  }

  @Override
  public Optional<User> findUser(String name) {
    return Optional.ofNullable(RIGHTS.get(name)).map(right -> new User(name, Set.of(right)));
  }

  @Override
  public Optional<String> findPassword(String name) {
    return findUser(name).map(user -> user.name() + "-password");
  }
}
