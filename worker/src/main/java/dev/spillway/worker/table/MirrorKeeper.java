package dev.spillway.worker.table;

import dev.spillway.engine.mirror.MirrorFollower;
import dev.spillway.engine.mirror.MirrorRequest;
import dev.spillway.engine.mirror.MirrorResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link MirrorFollower} of a node, of a launcher or of a worker without one, on a thread
 * of its own. Thread-safe.
 */
public final class MirrorKeeper {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path directory;
  private @Nullable Thread thread;

  /** Passes a request to a node. */
  public interface Feed {
    /** Blocks until a node has answered. */
    MirrorResponse poll(MirrorRequest request) throws InterruptedException;
  }

  /** Chooses a new directory below {@code cacheDirectory}, and creates nothing yet. */
  public MirrorKeeper(Path cacheDirectory) {
    String name = Long.toHexString(new SecureRandom().nextLong());
    directory = cacheDirectory.toAbsolutePath().resolve("mirrors").resolve(name);
  }

  /** Returns the directory for {@link MappedMirrors}. */
  public Path getDirectory() {
    return directory;
  }

  /**
   * Follows {@code feed} until {@link #stop} or the end of the process. Later calls have no effect.
   *
   * @param minFreeBytes the disk space that the mirrors leave to others
   */
  public synchronized void start(Feed feed, long minFreeBytes, Consumer<String> warnings) {
    if (thread == null) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> MirrorFiles.deleteDirectory(directory)));
      thread =
          Thread.ofPlatform()
              .daemon()
              .name("mirror-keeper")
              .start(() -> followFeed(feed, new MirrorFiles(directory, minFreeBytes), warnings));
    }
  }

  /** Ends the updates, and deletes the files in the background. */
  public synchronized void stop() {
    if (thread != null) {
      thread.interrupt();
    }
  }

  private void followFeed(Feed feed, MirrorFiles files, Consumer<String> warnings) {
    MirrorFollower follower = new MirrorFollower(files);
    try {
      files.deleteAbandonedDirectories();
    } catch (IOException e) {
      warnings.accept("Cannot delete the joined tables of ended processes: " + e);
    }
    while (true) {
      try {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        if (files.hasLostFile()) {
          follower.deleteMirrors();
        }
        follower.applyResponse(feed.poll(follower.createRequest()));
      } catch (IOException e) {
        warnings.accept(
            "Cannot store a joined table in %s, so the executors of this host run no view that joins it: %s"
                .formatted(directory, e.getMessage()));
      } catch (InterruptedException e) {
        follower.deleteMirrors();
        MirrorFiles.deleteDirectory(directory);
        return;
      } catch (RuntimeException | InternalError e) {
        // An InternalError is a failed access to a mapped file.
        warnings.accept("Loading all joined tables again, after " + e);
        follower.deleteMirrors();
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }
}
