package dev.spillway.codec;

/**
 * Every versioned format that a process stores or sends to another. A row has the oldest version
 * that this release reads, and then the version that it writes at each feature level, from level 1
 * on. A row's last version also holds for all higher levels.
 *
 * <p>A released level's formats never change. See "Add a feature level" in docs/development.md,
 * which also lists the formats without a version.
 */
public enum Format {
  // Stored, and sent between nodes.
  SEQUENCER_ENTRY("sequencer entry", 3, 9, 10),
  SEQUENCER_SNAPSHOT("sequencer snapshot", 4, 10, 11),
  PLAN("plan", 1, 4),
  DISK_RECORD("disk record", 2, 2),
  CLUSTER_FILE("cluster file", 2, 4),
  RESULT_ARCHIVE("result archive", 1, 2, 3),
  AGGREGATE_STATE("aggregate state", 2, 3),
  PACKED_PANES("packed panes", 1, 1),
  STEP_BLOCKS("step blocks", 1, 1),
  CONSUMER_GROUP("consumer group", 2, 2),
  BACKUP_MANIFEST("backup manifest", 1, 1),

  // Sent between nodes.
  CONSENSUS_MESSAGE("consensus message", 8, 8),
  FEED_ENVELOPE("feed envelope", 2, 2),
  CHUNK_MESSAGE("chunk message", 2, 2),
  SNAPSHOT_MESSAGE("snapshot message", 1, 1),
  EXCHANGE_MESSAGE("exchange message", 6, 6),

  // Sent between nodes and workers or launchers.
  WORKER_HELLO("worker protocol", 4, 4),
  PARTIAL("partial", 2, 2),
  LAUNCHER_REPORT("launcher protocol", 5, 5),
  RUNNING_WORKERS("list of running workers", 1, 1),
  /** The version of this and the next request also tells it from other first messages. */
  JAR_REQUEST("jar request", 100, 100),
  MIRROR_REQUEST("mirror request", 120, 120),

  // Read before the level is known, so no level may change them.
  HANDSHAKE("handshake", 5, 5),
  CREDENTIAL("credential", 2, 2),
  TICKET_EXCHANGE("ticket exchange", 1, 1);

  private final String description;
  private final int minVersion;

  @SuppressWarnings("ImmutableEnumChecker") // Never modified or exposed.
  private final int[] versionsByLevel;

  Format(String description, int minVersion, int... versionsByLevel) {
    this.description = description;
    this.minVersion = minVersion;
    this.versionsByLevel = versionsByLevel;
  }

  /** Returns the version to write for processes that are known to support {@code featureLevel}. */
  public int getVersion(int featureLevel) {
    return versionsByLevel[Math.min(featureLevel, versionsByLevel.length) - Release.FIRST_LEVEL];
  }

  /**
   * Returns the version of a format that is the same at all levels of this release. It throws once
   * a level changes the format, so no writer can ignore the level by mistake.
   */
  public int getVersion() {
    if (getVersion(Release.CURRENT.minLevel()) != getMaxVersion()) {
      throw new IllegalStateException("the version of " + this + " depends on the feature level");
    }
    return getMaxVersion();
  }

  public int getMinVersion() {
    return minVersion;
  }

  public int getMaxVersion() {
    return versionsByLevel[versionsByLevel.length - 1];
  }

  /** Reads one byte, and throws {@link FormatException} unless this release reads that version. */
  public int readVersion(WireReader reader) {
    int version = reader.readByte();
    if (version < minVersion || version > getMaxVersion()) {
      throw createVersionException(version);
    }
    return version;
  }

  private FormatException createVersionException(int version) {
    return new FormatException(
        "%s has format version %d, expected %s%d%s"
            .formatted(
                description,
                version,
                minVersion < getMaxVersion() ? minVersion + " to " : "",
                getMaxVersion(),
                version > getMaxVersion()
                    ? "; it needs a newer release than " + Release.CURRENT.version()
                    : ""));
  }
}
