package dev.spillway.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.TextFiles;
import dev.spillway.sql.SqlException;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.worker.jar.JarCache;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The SQL files of a node's configuration. The cluster remembers the digest of each file that it
 * has applied and skips it from then on, so a view that is dropped later stays dropped.
 */
public final class StartupScripts {
  private static final Logger LOG = LoggerFactory.getLogger(StartupScripts.class);
  private static final String KEY_PREFIX = "startup-sql/";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** How long the other nodes leave the work, and the planner's memory, to the first. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(20);

  private record Script(Path file, String text, String key) {}

  private final List<Script> scripts;

  StartupScripts(List<Path> files) {
    scripts = files.stream().map(StartupScripts::readScript).toList();
  }

  /**
   * Plans the SQL files against the catalog that the node saw last, and changes nothing.
   *
   * @throws ConfigurationException if a script is invalid
   */
  public static void checkScripts(NodeConfig config) throws IOException {
    CatalogCopy.Content copy = CatalogCopy.read(config.dataDirectory());
    List<Script> pending = new StartupScripts(config.sqlFiles()).findPending(copy.scriptKeys());
    JarCache.Source noCluster =
        request -> {
          throw new ConfigurationException(
              "cannot check sql.files: this host has no copy of the UDF jar " + request.hash());
        };
    try (PlannerJars jars =
        new PlannerJars(config.process().udfJars(), config.process().getJarCache(), noCluster)) {
      applyAll(pending, jars.createPlanner(), copy.catalog());
    }
  }

  static List<String> listAppliedKeys(SequencerState state) {
    return List.copyOf(state.getValues().getByPrefix(KEY_PREFIX).keySet());
  }

  /**
   * Blocks until the cluster has applied every script.
   *
   * @throws ConfigurationException if a script is invalid
   */
  void apply(int nodeId, LogAccess log, CatalogService catalogs) throws InterruptedException {
    long takeoverNanos = System.nanoTime() + TAKEOVER_DELAY.toNanos();
    while (!log.read(this::findPending).join().isEmpty()) {
      if (System.nanoTime() - takeoverNanos > 0
          || log.read(state -> isFirstMember(state, nodeId)).join()) {
        applyPending(log, catalogs);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void applyPending(LogAccess log, CatalogService catalogs) {
    try {
      List<Script> pending = log.readLatest(this::findPending).join();
      if (pending.isEmpty()) {
        return;
      }
      catalogs.update((planner, catalog) -> applyAll(pending, planner, catalog)).join();
      Map<String, String> markers =
          pending.stream()
              .collect(Collectors.toMap(Script::key, _ -> "applied", (first, _) -> first));
      if (!log.submit(new Command.PutValues(markers)).join()) {
        throw new ConfigurationException("cannot record sql.files: the key-value store is full");
      }
      LOG.info("Applied {}", pending.stream().map(Script::file).toList());
    } catch (CompletionException e) {
      if (e.getCause() instanceof ConfigurationException invalidScript) {
        throw invalidScript;
      }
      if (e.getCause() instanceof SqlException refusal) {
        throw new ConfigurationException("cannot apply sql.files: " + refusal.getReason());
      }
      if (!(e.getCause() instanceof UnavailableException)) {
        throw e;
      }
      LOG.debug("Cannot apply the SQL files yet", e);
    }
  }

  private List<Script> findPending(SequencerState state) {
    return findPending(listAppliedKeys(state));
  }

  private List<Script> findPending(List<String> appliedKeys) {
    return scripts.stream().filter(script -> !appliedKeys.contains(script.key)).toList();
  }

  private static boolean isFirstMember(SequencerState state, int nodeId) {
    return state.getMembership().getMembers().stream()
        .limit(1)
        .anyMatch(member -> member.nodeId() == nodeId && member.isLive());
  }

  private static Catalog applyAll(List<Script> pending, SqlPlanner planner, Catalog base) {
    Catalog catalog = base;
    for (Script script : pending) {
      try {
        catalog = planner.applyIdempotently(catalog, script.text);
      } catch (SqlException e) {
        throw new ConfigurationException(script.file + ", " + e.getMessage());
      }
    }
    return catalog;
  }

  /** Line endings and surrounding white space do not make a file a different one. */
  private static Script readScript(Path file) {
    String text = TextFiles.read(file);
    byte[] normalized = String.join("\n", text.strip().lines().toList()).getBytes(UTF_8);
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(normalized);
      return new Script(file, text, KEY_PREFIX + HexFormat.of().formatHex(digest));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide SHA-256", e);
    }
  }
}
