package dev.spillway.server.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.TextFiles;
import dev.spillway.server.log.LogAccess;
import dev.spillway.sql.SqlFile;
import dev.spillway.sql.SqlFiles;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.worker.jar.JarCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The SQL files of a node's configuration. They create the first catalog of a cluster. Once any
 * script has committed, only the API changes the catalog, and the node reports how its files
 * differ.
 */
public final class StartupScripts {
  private static final Logger LOG = LoggerFactory.getLogger(StartupScripts.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** How long the other nodes leave the work, and the planner's memory, to the first. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(20);

  private final NodeConfig config;
  private final List<SqlFile> files;

  public StartupScripts(NodeConfig config) {
    this.config = config;
    files = readFiles(config.sqlFiles());
  }

  public static List<SqlFile> readFiles(List<Path> paths) {
    return paths.stream()
        .map(path -> new SqlFile(path.getFileName().toString(), TextFiles.read(path)))
        .toList();
  }

  /**
   * Plans the files for a new cluster. If they are invalid, it returns a warning for a node that
   * has run before, and throws {@link ConfigurationException} for a new one.
   */
  public Optional<String> checkFiles(boolean isNodeNew) {
    JarCache.Source noCluster =
        request -> {
          throw new ConfigurationException("cannot read the UDF jar " + request.hash());
        };
    try (PlannerJars jars =
        new PlannerJars(config.process().udfJars(), config.process().getJarCache(), noCluster)) {
      new SqlFiles(jars.createPlanner(), files).applyTo(Catalog.EMPTY, _ -> true);
      return Optional.empty();
    } catch (SqlException e) {
      if (isNodeNew) {
        throw createFailure(e);
      }
      return Optional.of("sql.files could not create a new cluster: " + e.getReason());
    }
  }

  /** Returns whether the cluster has yet to apply the files. */
  public boolean isPending(SequencerState state) {
    return !files.isEmpty() && state.getCatalogVersion() == 0;
  }

  /**
   * Blocks until the cluster has a catalog, if there are files.
   *
   * @throws ConfigurationException if the cluster is new and a file is invalid
   */
  public void createCatalog(LogAccess log, CatalogService catalogs) throws InterruptedException {
    long takeoverNanos = System.nanoTime() + TAKEOVER_DELAY.toNanos();
    while (!log.isRemoved() && log.read(this::isPending).join()) {
      if (System.nanoTime() - takeoverNanos > 0 || log.read(this::isFirstMember).join()) {
        try {
          log.retryWhileUnavailable(() -> catalogs.createCatalog(files));
        } catch (CompletionException e) {
          throw e.getCause() instanceof SqlException refusal ? createFailure(refusal) : e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Blocks until the files are compared with the catalog. */
  public void logDifferences(LogAccess log, CatalogService catalogs) throws InterruptedException {
    if (files.isEmpty()) {
      return;
    }
    log.retryWhileUnavailable(() -> catalogs.listDifferences(files))
        .filter(differences -> !differences.isEmpty())
        .ifPresent(
            differences ->
                LOG.warn(
                    "sql.files differ from the catalog in: {}. They apply only when a cluster is"
                        + " created. To apply them now, run: spillway sql --replace {}",
                    String.join("; ", differences),
                    config.sqlFiles().stream()
                        .map(path -> "--file " + path)
                        .collect(Collectors.joining(" "))));
  }

  private boolean isFirstMember(SequencerState state) {
    return state.getMembership().getMembers().stream()
        .limit(1)
        .anyMatch(member -> member.nodeId() == config.log().nodeId() && member.isLive());
  }

  private static ConfigurationException createFailure(SqlException refusal) {
    return new ConfigurationException("cannot apply sql.files: " + refusal.getReason());
  }
}
