package dev.spillway.server.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.log.state.SequencerState;
import dev.spillway.sql.SqlFile;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What the replicated key-value store records about SQL files. The entries commit together with the
 * catalog.
 */
public record AppliedFiles(Map<String, String> entries) {
  /** Followed by a digest, it marks a content that has been applied under any name. */
  public static final String PREFIX = "startup-sql/";

  /** Followed by a file name, it holds the digest of the content that was applied last. */
  public static final String LAST_PREFIX = PREFIX + "last/";

  /**
   * Holds the digests of a list of files while the catalog has all their definitions. That spares a
   * restarting node the seconds of CPU time that loading the planner takes.
   */
  static final String MATCH_KEY = PREFIX + "match";

  static AppliedFiles of(SequencerState state) {
    return new AppliedFiles(state.getValues().getByPrefix(PREFIX));
  }

  /** Returns whether {@code file} has neither the last content of its name, nor is only renamed. */
  boolean isChanged(SqlFile file) {
    String lastDigests = entries.get(LAST_PREFIX + file.name());
    return lastDigests == null
        ? !entries.containsKey(PREFIX + computeDigest(file))
        : !lastDigests.contains(computeDigest(file));
  }

  boolean isKnownToMatch(List<SqlFile> files) {
    return joinDigests(files).equals(entries.get(MATCH_KEY));
  }

  /** Returns the entries that make {@code files} the last applied contents of their names. */
  static Map<String, String> createEntries(List<SqlFile> files) {
    Map<String, String> entries = new HashMap<>();
    for (SqlFile file : files) {
      entries.put(PREFIX + computeDigest(file), "applied");
      entries.merge(LAST_PREFIX + file.name(), computeDigest(file), String::concat);
    }
    return entries;
  }

  static String joinDigests(List<SqlFile> files) {
    return files.stream().map(AppliedFiles::computeDigest).collect(Collectors.joining());
  }

  /** Line endings and surrounding white space do not make a content a different one. */
  private static String computeDigest(SqlFile file) {
    byte[] normalized = String.join("\n", file.text().strip().lines().toList()).getBytes(UTF_8);
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(normalized));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide SHA-256", e);
    }
  }
}
