package dev.spillway.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.server.api.ClientSecurity;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The users that the {@code user.NAME.*} keys define. With none, clients need no credentials. */
public final class UserTable implements ClientSecurity {
  static final List<String> PROPERTY_NAMES = List.of("password", "token", "rights");
  static final Pattern KEY_PATTERN =
      Pattern.compile("user\\.([\\w.@-]{1,64})\\.(" + String.join("|", PROPERTY_NAMES) + ")");

  private static final int MIN_PASSWORD_LENGTH = 12;
  private static final int MIN_TOKEN_LENGTH = 20;
  private static final User ANONYMOUS = new User("anonymous", Set.of(Right.values()));

  /** {@code namePattern} is null if the right is not limited. */
  private record Grant(Right right, @Nullable String namePattern) {}

  private record Account(User user, @Nullable String password, @Nullable String token) {}

  private final List<Account> accounts = new ArrayList<>();
  private final boolean isCleartextAllowed;
  private final Optional<SignedTokens> signedTokens;

  /** Reports invalid users to {@code configuration}, never with a password or token. */
  UserTable(Configuration configuration, boolean isCleartextAllowed) {
    this.isCleartextAllowed = isCleartextAllowed;
    signedTokens = SignedTokens.read(configuration);
    Set<String> tokens = new HashSet<>();
    for (String name : getUserNames(configuration)) {
      String prefix = "user." + name + ".";
      String password = readSecret(configuration, prefix + "password", MIN_PASSWORD_LENGTH);
      String token = readSecret(configuration, prefix + "token", MIN_TOKEN_LENGTH);
      if (password == null && token == null) {
        configuration.addProblem(
            "user " + name + " needs " + prefix + "password or " + prefix + "token");
      }
      if (token != null && !tokens.add(token)) {
        configuration.addProblem(prefix + "token is also the token of another user");
      }
      if (token != null && token.contains(" ")) {
        configuration.addProblem(prefix + "token contains a space");
      }
      accounts.add(new Account(readUser(configuration, name, prefix + "rights"), password, token));
    }
  }

  public static List<String> getUserNames(Configuration configuration) {
    return configuration.getEntries().keySet().stream()
        .map(KEY_PATTERN::matcher)
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1))
        .distinct()
        .toList();
  }

  @Override
  public Optional<User> getAnonymousUser() {
    return accounts.isEmpty() ? Optional.of(ANONYMOUS) : Optional.empty();
  }

  @Override
  public boolean isCleartextAllowed() {
    return isCleartextAllowed;
  }

  @Override
  public Optional<User> authenticateToken(String bearerToken) {
    return accounts.stream()
        .filter(account -> isEqual(bearerToken, account.token))
        .map(Account::user)
        .findFirst()
        .or(() -> signedTokens.map(tokens -> tokens.verifyToken(bearerToken)));
  }

  @Override
  public boolean acceptsSignedTokens() {
    return signedTokens.isPresent();
  }

  @Override
  public Optional<User> authenticatePassword(String name, String password) {
    return findAccount(name)
        .filter(account -> isEqual(password, account.password))
        .map(Account::user);
  }

  @Override
  public Optional<User> findUser(String name) {
    return findAccount(name).map(Account::user);
  }

  @Override
  public Optional<String> findPassword(String name) {
    return findAccount(name).map(Account::password);
  }

  private Optional<Account> findAccount(String name) {
    return accounts.stream().filter(account -> account.user.name().equals(name)).findFirst();
  }

  /** The time taken depends only on the length of {@code presented}. */
  private static boolean isEqual(String presented, @Nullable String secret) {
    return secret != null
        && MessageDigest.isEqual(presented.getBytes(UTF_8), secret.getBytes(UTF_8));
  }

  /** Only ASCII is accepted, because SCRAM clients normalize other characters differently. */
  private static @Nullable String readSecret(
      Configuration configuration, String key, int minLength) {
    String secret = configuration.getEntries().get(key);
    if (secret != null && (secret.length() < minLength || !secret.matches("[ -~]+"))) {
      configuration.addProblem(
          key + " must have at least " + minLength + " characters, all printable ASCII");
    }
    return secret;
  }

  private static User readUser(Configuration configuration, String name, String key) {
    Setting<List<Grant>> setting =
        new Setting<>(key, ValueParsers.createListParser(UserTable::parseGrant));
    if (!configuration.isSet(setting)) {
      configuration.addProblem(
          key + " is missing: list any of produce, read, dead-letters and admin");
    }
    Set<Right> rights = EnumSet.noneOf(Right.class);
    Map<Right, List<String>> namePatterns = new EnumMap<>(Right.class);
    for (Grant grant : configuration.get(setting, List.of())) {
      if (grant.namePattern == null) {
        rights.add(grant.right);
      } else {
        namePatterns.computeIfAbsent(grant.right, _ -> new ArrayList<>()).add(grant.namePattern);
      }
    }
    return new User(name, Set.copyOf(rights), Map.copyOf(namePatterns));
  }

  private static Grant parseGrant(String text) {
    String[] parts = text.split(" *: *", 2);
    Right right = parseRight(parts[0]);
    if (parts.length == 1) {
      return new Grant(right, null);
    }
    ValueParsers.require(
        right != Right.ADMIN, "admin without a name, because it cannot be limited");
    ValueParsers.require(
        parts[1].matches("[^*:\\s]+\\*?"), "a table or view after the colon, or a prefix and *");
    return new Grant(right, parts[1]);
  }

  private static Right parseRight(String text) {
    return Arrays.stream(Right.values())
        .filter(right -> right.getName().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "expected any of produce, read, dead-letters and admin"));
  }
}
