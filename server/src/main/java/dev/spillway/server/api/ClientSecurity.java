package dev.spillway.server.api;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The users of the Kafka and HTTP endpoints. Every method may be called from any thread. */
public interface ClientSecurity {
  /** An action that a user may be granted. Only an unlimited READ includes another right. */
  enum Right {
    PRODUCE,
    READ,
    /** Reading the dead letters of tables, which hold raw events. */
    DEAD_LETTERS,
    ADMIN;

    /** Returns the right that reading a view or system stream needs. */
    public static Right forStream(String streamName) {
      return streamName.equals(ResultStreams.DEAD_LETTERS_NAME) ? DEAD_LETTERS : READ;
    }

    /** Returns the name in a configuration. */
    public String getName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * An authenticated client.
   *
   * @param rights those that are not limited
   * @param namePatterns the tables and views to which other rights are limited. A pattern is a
   *     name, or a prefix and an asterisk
   * @param rowScope the further limits of a signed token, or null for a configured user
   */
  record User(
      String name,
      Set<Right> rights,
      Map<Right, List<String>> namePatterns,
      @Nullable RowScope rowScope) {
    public static final User UNAUTHENTICATED = new User("", Set.of());

    /** A configured user's limited right opens its system stream, for its views or tables. */
    private static final Map<Right, String> SYSTEM_STREAM_NAMES =
        Map.of(
            Right.READ,
            ResultStreams.WINDOW_RECEIPTS_NAME,
            Right.DEAD_LETTERS,
            ResultStreams.DEAD_LETTERS_NAME);

    public User(String name, Set<Right> rights, Map<Right, List<String>> namePatterns) {
      this(name, rights, namePatterns, null);
    }

    public User(String name, Set<Right> rights) {
      this(name, rights, Map.of());
    }

    /** Returns whether the user has {@code right} without a limit. */
    public boolean hasRight(Right right) {
      return rights.contains(right) || (right == Right.DEAD_LETTERS && rights.contains(Right.READ));
    }

    /** Returns whether the user has {@code right} for a table, view or system stream. */
    public boolean hasRight(Right right, String objectName) {
      return hasRight(right)
          || namePatterns.getOrDefault(right, List.of()).stream()
              .anyMatch(
                  pattern ->
                      SYSTEM_STREAM_NAMES.containsValue(objectName)
                          ? rowScope == null && objectName.equals(SYSTEM_STREAM_NAMES.get(right))
                          : matchesPattern(objectName, pattern));
    }

    /** Returns whether the user may read the rows that a view or table has in a stream. */
    public boolean canReadRows(int streamId, String sourceName) {
      return hasRight(
          streamId == ResultStreams.DEAD_LETTERS ? Right.DEAD_LETTERS : Right.READ, sourceName);
    }

    /** Returns whether the user has {@code right}, with or without a limit. */
    public boolean hasRightForAnyName(Right right) {
      return hasRight(right) || namePatterns.containsKey(right);
    }

    /** Returns whether the user may learn that a table or view exists, and its definition. */
    public boolean canDescribe(String objectName) {
      return Arrays.stream(Right.values()).anyMatch(right -> hasRight(right, objectName));
    }

    /** A limited reader has its own groups, so that it cannot join or inspect those of others. */
    public boolean canUseGroup(String groupId) {
      return hasRight(Right.READ)
          || hasRight(Right.ADMIN)
          || ((hasRightForAnyName(Right.READ) || hasRightForAnyName(Right.DEAD_LETTERS))
              && groupId.startsWith(name + ":"));
    }

    private static boolean matchesPattern(String objectName, String pattern) {
      return pattern.endsWith("*")
          ? objectName.startsWith(pattern.substring(0, pattern.length() - 1))
          : objectName.equals(pattern);
    }
  }

  /** Returns the user of unauthenticated clients, or nothing if clients must authenticate. */
  Optional<User> getAnonymousUser();

  default boolean acceptsSignedTokens() {
    return false;
  }

  /** Returns whether a password or token may be accepted on a connection without TLS. */
  boolean isCleartextAllowed();

  /** Throws {@link InvalidTokenException} if the cause of a refusal can be told to the client. */
  Optional<User> authenticateToken(String bearerToken);

  Optional<User> authenticatePassword(String name, String password);

  /** Returns the user that a completed SCRAM exchange has authenticated. */
  Optional<User> findUser(String name);

  /** Returns the password from which SCRAM credentials are derived. */
  Optional<String> findPassword(String name);
}
