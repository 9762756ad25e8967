package dev.spillway.server.config.migration;

import dev.spillway.log.consensus.identity.ClusterFile;
import dev.spillway.transport.ReadOnlyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Reads {@code DIR.members}, the copy of the cluster file that releases 0.4.0 to 0.6.0 kept for a
 * node whose cluster had outgrown it or its seeds. Such a cluster may still have its single seed.
 */
public final class EarlierMemberRecord {
  private final Path dataDirectory;
  private final Path recordDirectory;

  public EarlierMemberRecord(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    recordDirectory = Path.of(dataDirectory.toAbsolutePath().normalize() + ".members");
  }

  public boolean isPresent() {
    return Files.exists(recordDirectory.resolve("cluster"));
  }

  /**
   * Returns whether the data directory lists no other member than {@code nodeId}, and the record
   * does or is unreadable. The record is no longer updated, so it says nothing about a directory in
   * the current format.
   */
  public boolean isDataDirectoryOutdated(int nodeId) {
    if (!isPresent()) {
      return false;
    }
    ClusterFile original;
    try {
      original = loadFile(dataDirectory.resolve("raft"));
    } catch (IOException e) {
      // The node reports the failure when it reads the same file.
      return false;
    }
    if (!original.hasEarlierFormat() || original.hasOtherMember(nodeId)) {
      return false;
    }
    try {
      ClusterFile copy = loadFile(recordDirectory);
      return !copy.hasJoined() || copy.hasOtherMember(nodeId);
    } catch (IOException e) {
      return true;
    }
  }

  private static ClusterFile loadFile(Path directory) throws IOException {
    ClusterFile file = new ClusterFile(new ReadOnlyDisk(directory), Map.of());
    file.load();
    return file;
  }
}
