package dev.spillway.worker.table;

import dev.spillway.engine.mirror.MirrorFollower;
import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.mirror.MirrorVersion;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.jar.JarDownloader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mirrors of an executor process. They are those of its living parent, or else its own, which
 * it loads after its first task with a join. A process without such a task does nothing here.
 * Thread-safe.
 */
public final class ExecutorMirrors implements MirrorSource {
  /** Names the {@link MirrorKeeper#getDirectory directory} of the parent's keeper. */
  public static final String DIRECTORY_PROPERTY = "spillway.mirror-directory";

  /** The workers of a process map each file once. */
  private static @Nullable MirrorSource source;

  private final List<String> nodes;
  private final JarDownloader.Connector connector;
  private final boolean isTraining;

  /** With {@code isTraining}, each table is empty, and no node is dialed. */
  public ExecutorMirrors(
      List<String> nodes, JarDownloader.Connector connector, boolean isTraining) {
    this.nodes = nodes;
    this.connector = connector;
    this.isTraining = isTraining;
  }

  @Override
  public @Nullable MirrorVersion openVersion(String name, long versionMillis) {
    return isTraining
        ? openEmptyVersion(name, versionMillis)
        : getSource(this).openVersion(name, versionMillis);
  }

  /** Makes the process load its own mirrors, because no one updates those of its parent. */
  public static synchronized void detachFromParent() {
    if (System.clearProperty(DIRECTORY_PROPERTY) != null) {
      source = null;
    }
  }

  private static synchronized MirrorSource getSource(ExecutorMirrors caller) {
    if (source == null) {
      String directory = System.getProperty(DIRECTORY_PROPERTY);
      source = new MappedMirrors(directory == null ? caller.startKeeper() : Path.of(directory));
    }
    return source;
  }

  private Path startKeeper() {
    Path jarDirectory = Path.of(System.getProperty(JarCache.DIRECTORY_PROPERTY));
    MirrorKeeper keeper = new MirrorKeeper(jarDirectory.resolveSibling(""));
    // Only the cluster that its launcher serves admits a worker's key.
    keeper.start(
        new RemoteFeed(() -> nodes, connector, _ -> true),
        /* minFreeBytes= */ 0,
        System.err::println);
    return keeper.getDirectory();
  }

  /** Maps real files, so that the AOT cache has the classes for that. */
  private static @Nullable MirrorVersion openEmptyVersion(String name, long versionMillis) {
    var position = new MirrorPosition(versionMillis, versionMillis, MirrorPosition.NO_CHUNK);
    var update = new MirrorResponse.Update(name, false, List.of(), position);
    try {
      Path directory = Files.createTempDirectory("spillway-training");
      try {
        new MirrorFollower(new MirrorFiles(directory, /* minFreeBytes= */ 0))
            .applyResponse(new MirrorResponse(1, 0, List.of(name), List.of(update)));
        return new MappedMirrors(directory).openVersion(name, versionMillis);
      } finally {
        MirrorFiles.deleteDirectory(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
