package dev.spillway.codec;

import java.util.Optional;

/**
 * A version of Spillway, and the feature levels at which it can work, including both ends. A level
 * names the {@link Format formats} and the engine's rules that all processes of a cluster use.
 *
 * <p>The encoding is part of the handshake, so no release may change it.
 */
public record Release(String version, int minLevel, int maxLevel) {
  /** The level of a cluster that was created before levels were stored. */
  public static final int FIRST_LEVEL = 1;

  /** See "Add a feature level" in docs/development.md. */
  public static final Release CURRENT = new Release("0.8.0", FIRST_LEVEL, 2);

  /** Stands for each release that has registered a node without naming itself. */
  public static final Release WITHOUT_LEVELS = new Release("0.6.0", FIRST_LEVEL, FIRST_LEVEL);

  private static final int MAX_VERSION_LENGTH = 64;

  public boolean supportsLevel(int level) {
    return minLevel <= level && level <= maxLevel;
  }

  /** Returns why this release cannot work in a cluster at {@code clusterLevel}, and the remedy. */
  public Optional<String> findRefusalReason(int clusterLevel) {
    if (supportsLevel(clusterLevel)) {
      return Optional.empty();
    }
    return Optional.of(
        "the cluster is at feature level %d, but release %s supports only %s; %s"
            .formatted(
                clusterLevel,
                version,
                describeLevels(),
                clusterLevel > maxLevel
                    ? "install a newer release"
                    : "install an older release, and run 'spillway upgrade' with it first"));
  }

  /** Returns why the process with this release keeps its cluster from committing {@code level}. */
  public Optional<String> findUpgradeRefusalReason(String processName, int level) {
    return supportsLevel(level)
        ? Optional.empty()
        : Optional.of(
            "%s runs release %s, which supports only %s; restart it with the new release"
                .formatted(processName, version, describeLevels()));
  }

  /** Returns "level 1" or "levels 1 to 2". */
  public String describeLevels() {
    return minLevel == maxLevel ? "level " + minLevel : "levels " + minLevel + " to " + maxLevel;
  }

  /** The version appears in logs before its sender is authenticated, so it must be one word. */
  public static Release readFrom(WireReader reader) {
    String version = reader.readString();
    boolean isValid = version.length() <= MAX_VERSION_LENGTH;
    for (int index = 0; isValid && index < version.length(); index++) {
      isValid = version.charAt(index) > ' ' && version.charAt(index) <= '~';
    }
    if (!isValid) {
      throw new FormatException(
          "a release's version must have at most %d visible ASCII characters"
              .formatted(MAX_VERSION_LENGTH));
    }
    return new Release(version, reader.readVarInt(), reader.readVarInt());
  }

  public void writeTo(WireWriter writer) {
    writer.writeString(version).writeVarInt(minLevel).writeVarInt(maxLevel);
  }
}
