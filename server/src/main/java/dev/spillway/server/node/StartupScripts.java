package dev.spillway.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.TextFiles;
import dev.spillway.sql.PlannedScript;
import dev.spillway.sql.SqlException;
import dev.spillway.sql.SqlFiles;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.worker.jar.JarCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The SQL files of a node's configuration. The cluster remembers the digest of each file that it
 * has applied and skips it from then on, so a view that is dropped later stays dropped. It also
 * remembers the files and statements that it applied last, which {@link SqlFiles} compares an edit
 * with.
 */
public final class StartupScripts {
  private static final Logger LOG = LoggerFactory.getLogger(StartupScripts.class);
  private static final String KEY_PREFIX = "startup-sql/";
  private static final String STATEMENT_PREFIX = KEY_PREFIX + "statement/";

  /** Followed by the digest, the modification time and the name of a file, separated by slashes. */
  private static final String FILE_PREFIX = KEY_PREFIX + "file/";

  /** Followed by the digest of a file, a slash, and a definition that it names. */
  private static final String TARGET_PREFIX = KEY_PREFIX + "target/";

  /** Followed by the name of a file that has left the list. */
  private static final String UNLISTED_PREFIX = KEY_PREFIX + "unlisted/";

  /** Is absent if a release before 0.4.0, which recorded less, applied the last files. */
  private static final String FORMAT_KEY = KEY_PREFIX + "format/2";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** How long the other nodes leave the work, and the planner's memory, to the first. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(20);

  private record Script(Path file, String text, FileVersion version) {
    String formatKey() {
      return KEY_PREFIX + version.digest;
    }
  }

  private record FileVersion(String digest, long modifiedMillis, String name) {
    static FileVersion parse(String text) {
      String[] fields = text.split("/", 3);
      return new FileVersion(fields[0], Long.parseLong(fields[1]), fields[2]);
    }

    String formatKey() {
      return FILE_PREFIX + digest + "/" + modifiedMillis + "/" + name;
    }
  }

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
    StartupScripts scripts = new StartupScripts(config.sqlFiles());
    JarCache.Source noCluster =
        request -> {
          throw new ConfigurationException(
              "cannot check sql.files: this host has no copy of the UDF jar " + request.hash());
        };
    try (PlannerJars jars =
        new PlannerJars(config.process().udfJars(), config.process().getJarCache(), noCluster)) {
      scripts.planEdit(jars.createPlanner(), copy.catalog(), copy.scriptKeys());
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
    while (!log.isRemoved() && log.read(state -> needsUpdate(listAppliedKeys(state))).join()) {
      if (System.nanoTime() - takeoverNanos > 0
          || log.read(state -> isFirstMember(state, nodeId)).join()) {
        applyPending(log, catalogs);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void applyPending(LogAccess log, CatalogService catalogs) {
    try {
      List<String> latestKeys = log.readLatest(StartupScripts::listAppliedKeys).join();
      if (!needsUpdate(latestKeys)) {
        return;
      }
      catalogs
          .updateWithValues(
              state -> {
                List<String> appliedKeys = listAppliedKeys(state);
                return (planner, catalog) -> planEdit(planner, catalog, appliedKeys);
              })
          .join();
      List<Path> appliedFiles = findPending(latestKeys).stream().map(Script::file).toList();
      if (!appliedFiles.isEmpty()) {
        LOG.info("Applied {}", appliedFiles);
      }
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

  /** Returns whether a file is pending, or these are the last applied files and lack markers. */
  private boolean needsUpdate(List<String> appliedKeys) {
    return !findPending(appliedKeys).isEmpty()
        || (!scripts.isEmpty()
            && !appliedKeys.contains(FORMAT_KEY)
            && listLastFiles(appliedKeys).stream().allMatch(last -> hasDigest(last.digest)));
  }

  private boolean hasDigest(String digest) {
    return scripts.stream().anyMatch(script -> script.version.digest.equals(digest));
  }

  private static List<FileVersion> listLastFiles(List<String> appliedKeys) {
    return streamSuffixes(appliedKeys, FILE_PREFIX).map(FileVersion::parse).toList();
  }

  private List<Script> findPending(List<String> appliedKeys) {
    return scripts.stream().filter(script -> !appliedKeys.contains(script.formatKey())).toList();
  }

  private static boolean isFirstMember(SequencerState state, int nodeId) {
    return state.getMembership().getMembers().stream()
        .limit(1)
        .anyMatch(member -> member.nodeId() == nodeId && member.isLive());
  }

  /** Returns the change that the files make to a cluster that has {@code appliedKeys}. */
  CatalogService.Edit planEdit(SqlPlanner planner, Catalog base, List<String> appliedKeys) {
    if (!needsUpdate(appliedKeys)) {
      return new CatalogService.Edit(new PlannedScript(base, Set.of()), Map.of());
    }
    if (findPending(appliedKeys).isEmpty()) {
      return new CatalogService.Edit(
          new PlannedScript(base, Set.of()), createMissingMarkers(base, appliedKeys));
    }
    List<FileVersion> lastFiles = listLastFiles(appliedKeys);
    List<SqlFiles.File> files = new ArrayList<>();
    for (Script script : scripts) {
      // An applied content is an edit only if it replaces another content of the same file.
      boolean isChanged =
          !appliedKeys.contains(script.formatKey())
              || (!isInLastFiles(script, lastFiles)
                  && lastFiles.stream().anyMatch(last -> isReplacedBy(last, script)));
      if (isChanged) {
        lastFiles.forEach(last -> checkNotOlder(script, last));
      }
      boolean isReturning = appliedKeys.contains(UNLISTED_PREFIX + script.version.name);
      files.add(new SqlFiles.File(script.file.toString(), script.text, isChanged, isReturning));
    }
    try {
      SqlFiles sqlFiles = new SqlFiles(files);

      return new CatalogService.Edit(
          new PlannedScript(
              sqlFiles.applyTo(base, readHistory(appliedKeys, sqlFiles), planner), Set.of()),
          createMarkers(appliedKeys, sqlFiles));
    } catch (SqlException e) {
      throw new ConfigurationException("cannot apply sql.files: " + e.getReason());
    }
  }

  private static boolean isInLastFiles(Script script, List<FileVersion> lastFiles) {
    return lastFiles.stream().anyMatch(last -> last.digest.equals(script.version.digest));
  }

  private boolean isReplacedBy(FileVersion last, Script script) {
    return last.name.equals(script.version.name) && !hasDigest(last.digest);
  }

  private SqlFiles.History readHistory(List<String> appliedKeys, SqlFiles sqlFiles) {
    List<FileVersion> lastFiles = listLastFiles(appliedKeys);
    // A file that returns to the list changes the keys of later statements, but edits none.
    Set<String> unlistedTargets =
        new HashSet<>(sqlFiles.listTargets(index -> !isInLastFiles(scripts.get(index), lastFiles)));
    Set<String> editedTargets = new HashSet<>();
    boolean hasEditedFile = false;
    boolean hasUnlistedFile = false;
    for (FileVersion last : lastFiles) {
      if (!hasDigest(last.digest)) {
        boolean isListed =
            scripts.stream().anyMatch(script -> script.version.name.equals(last.name));
        hasEditedFile |= isListed;
        hasUnlistedFile |= !isListed;
        streamSuffixes(appliedKeys, TARGET_PREFIX + last.digest + "/")
            .forEach((isListed ? editedTargets : unlistedTargets)::add);
      }
    }
    unlistedTargets.removeAll(editedTargets);
    Set<String> statementKeys =
        streamSuffixes(appliedKeys, STATEMENT_PREFIX).collect(Collectors.toSet());
    boolean lacksTargets = hasUnlistedFile && !appliedKeys.contains(FORMAT_KEY);
    if (lacksTargets && !hasEditedFile) {
      // Only the unlisted files can have lost statements.
      unlistedTargets.addAll(SqlFiles.listTargetsOfKeys(statementKeys));
    }
    return new SqlFiles.History(
        statementKeys,
        unlistedTargets,
        !lastFiles.isEmpty() || streamSuffixes(appliedKeys, KEY_PREFIX).allMatch(this::hasDigest),
        !lacksTargets || !hasEditedFile);
  }

  /** Records files that an earlier release has applied. */
  private Map<String, String> createMissingMarkers(Catalog catalog, List<String> appliedKeys) {
    try {
      SqlFiles files =
          new SqlFiles(
              scripts.stream()
                  .map(script -> new SqlFiles.File(script.file.toString(), script.text, false))
                  .toList());
      files.adoptDefinitions(catalog);
      Map<String, String> markers = createMarkers(List.of(), files);
      if (!listLastFiles(appliedKeys).isEmpty()) {
        // The recorded modification times stay.
        markers.keySet().removeIf(key -> key.startsWith(FILE_PREFIX));
      }
      return markers;
    } catch (SqlException e) {
      LOG.warn("This release cannot parse an applied SQL file: {}", e.getReason());
      return Map.of(FORMAT_KEY, "applied");
    }
  }

  private void checkNotOlder(Script script, FileVersion last) {
    if (isReplacedBy(last, script) && last.modifiedMillis > script.version.modifiedMillis) {
      throw new ConfigurationException(
          ("%s was modified at %s, but the cluster has applied another content from %s; copy that"
                  + " file to this node, or touch this one to apply it")
              .formatted(
                  script.file,
                  Instant.ofEpochMilli(script.version.modifiedMillis),
                  Instant.ofEpochMilli(last.modifiedMillis)));
    }
  }

  private Map<String, String> createMarkers(List<String> appliedKeys, SqlFiles sqlFiles) {
    Map<String, String> markers = new HashMap<>();
    appliedKeys.stream()
        .filter(
            key ->
                Stream.of(FILE_PREFIX, STATEMENT_PREFIX, TARGET_PREFIX).anyMatch(key::startsWith))
        .forEach(key -> markers.put(key, ""));
    Stream.concat(
            scripts.stream()
                .flatMap(script -> Stream.of(script.formatKey(), script.version.formatKey())),
            sqlFiles.listStatementKeys().stream().map(key -> STATEMENT_PREFIX + key))
        .forEach(key -> markers.put(key, "applied"));
    for (Script script : scripts) {
      for (String target : sqlFiles.listTargets(index -> scripts.get(index).equals(script))) {
        markers.put(TARGET_PREFIX + script.version.digest + "/" + target, "applied");
      }
    }
    listLastFiles(appliedKeys).forEach(last -> markers.put(UNLISTED_PREFIX + last.name, "applied"));
    scripts.forEach(script -> markers.put(UNLISTED_PREFIX + script.version.name, ""));
    markers.put(FORMAT_KEY, "applied");
    return markers;
  }

  private static Stream<String> streamSuffixes(List<String> keys, String prefix) {
    return keys.stream()
        .filter(key -> key.startsWith(prefix))
        .map(key -> key.substring(prefix.length()));
  }

  /** Line endings and surrounding white space do not make a file a different one. */
  private static Script readScript(Path file) {
    String text = TextFiles.read(file);
    byte[] normalized = String.join("\n", text.strip().lines().toList()).getBytes(UTF_8);
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(normalized);
      long modifiedMillis = Files.getLastModifiedTime(file).toMillis();
      return new Script(
          file,
          text,
          new FileVersion(
              HexFormat.of().formatHex(digest), modifiedMillis, file.getFileName().toString()));
    } catch (IOException e) {
      throw new ConfigurationException("cannot read " + file + ": " + e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide SHA-256", e);
    }
  }
}
