package dev.spillway.server.node;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.SequencerState;
import dev.spillway.transport.FileDisk;
import dev.spillway.transport.Scheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the catalog in the data directory, so that {@code node --check} can plan the SQL
 * files as the next start would, without a connection to the cluster.
 */
public final class CatalogCopy {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogCopy.class);
  private static final String FILE_NAME = "catalog";
  private static final int VERSION = 1;
  private static final long INTERVAL_MILLIS = 250;

  /** {@code scriptKeys} are those of the SQL files that the cluster has applied. */
  record Content(Catalog catalog, List<String> scriptKeys) {
    static final Content EMPTY = new Content(Catalog.EMPTY, List.of());

    static Content of(SequencerState state) {
      return new Content(state.getCatalog(), StartupScripts.listAppliedKeys(state));
    }
  }

  private final ReplicatedLog log;
  private final Path file;
  private final Executor writerThread;
  private Content written = Content.EMPTY;

  CatalogCopy(ReplicatedLog log, Path dataDirectory, Executor writerThread) {
    this.log = log;
    this.file = dataDirectory.resolve(FILE_NAME);
    this.writerThread = writerThread;
  }

  /**
   * Returns false for a member without a copy or a Raft log, such as a non-voter of release 0.1.0.
   */
  public static boolean isCatalogKnown(Path dataDirectory) throws IOException {
    return Files.exists(dataDirectory.resolve(FILE_NAME)) || readRaftLog(dataDirectory).isPresent();
  }

  private static Optional<Content> readRaftLog(Path dataDirectory) throws IOException {
    Path raftDirectory = dataDirectory.resolve(Node.RAFT_DIRECTORY);
    return Files.isDirectory(raftDirectory)
        ? ReplicatedLog.readStoredState(new FileDisk(raftDirectory)).map(Content::of)
        : Optional.of(Content.EMPTY);
  }

  static Content read(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      // Release 0.1.0 wrote no copy.
      return readRaftLog(dataDirectory).orElse(Content.EMPTY);
    }
    WireReader reader = new WireReader(Files.readAllBytes(file));
    reader.readVersion("catalog copy", VERSION);
    return new Content(Catalog.readFrom(reader), reader.readList(WireReader::readString));
  }

  void start(Scheduler mainLoop) {
    mainLoop.repeat(INTERVAL_MILLIS, this::writeIfChanged);
  }

  private void writeIfChanged() {
    Content content = Content.of(log.getState());
    if (log.isServing() && !content.equals(written)) {
      written = content;
      writerThread.execute(() -> write(content));
    }
  }

  private void write(Content content) {
    WireWriter writer = new WireWriter().writeByte(VERSION);
    content.catalog.writeTo(writer);
    writer.writeList(content.scriptKeys, (key, output) -> output.writeString(key));
    Path temporaryFile = file.resolveSibling(FILE_NAME + ".new");
    try {
      Files.deleteIfExists(temporaryFile);
      Files.createFile(
          temporaryFile,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.write(temporaryFile, writer.toArray(), StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot write {}, so --check will use an older catalog: {}", file, e.toString());
    }
  }
}
