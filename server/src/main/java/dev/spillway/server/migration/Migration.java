package dev.spillway.server.migration;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.server.api.Precondition;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.catalog.AppliedFiles;
import dev.spillway.server.catalog.CatalogService;
import dev.spillway.server.log.LogAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings the state of an earlier release up to date, after a node has joined and before it is
 * ready. Every node runs every step at each start. A step does nothing once any node has finished
 * it, so a crash only repeats work.
 */
public record Migration(
    LogAccess log, CatalogService catalogs, ResultStreams results, Path dataDirectory) {
  /** Followed by the digest, the modification time and the name of a file, with slashes between. */
  private static final String FILE_PREFIX = AppliedFiles.PREFIX + "file/";

  private static final List<String> OBSOLETE_PREFIXES =
      List.of(
          "configured/",
          "last-script/",
          FILE_PREFIX,
          AppliedFiles.PREFIX + "format/",
          AppliedFiles.PREFIX + "statement/",
          AppliedFiles.PREFIX + "target/",
          AppliedFiles.PREFIX + "unlisted/");

  /**
   * Blocks until the steps have committed, or the node has been drained. Only the {@link
   * ReceiptCheck} continues, because it waits for windows to end.
   */
  public void run() throws IOException, InterruptedException {
    // Release 0.6.0 kept a copy of the catalog there.
    Files.deleteIfExists(dataDirectory.resolve("catalog"));
    new DeadLetterImport(log, results).importDeadLetters();
    if (!log.read(Migration::convertValues).join().isEmpty()) {
      var _ =
          log.retryWhileUnavailable(
              () ->
                  log.submitConditionally(
                      Precondition.NONE,
                      state -> new Command.PutSystemValues(convertValues(state))));
    }
    StoredPlans.upgradePlans(log, catalogs);
    StoredPlans.pinFunctions(log, catalogs);
    StoredPlans.reconcilePlans(log, catalogs);
    Thread.ofVirtual().name("receipt-check").start(new ReceiptCheck(log, results)::checkAll);
  }

  /** Keeps the last applied content of each SQL file, and deletes the other records of edits. */
  private static Map<String, String> convertValues(SequencerState state) {
    Map<String, String> values = new HashMap<>();
    for (String prefix : OBSOLETE_PREFIXES) {
      state.getValues().getByPrefix(prefix).keySet().forEach(key -> values.put(key, ""));
    }
    for (String key : state.getValues().getByPrefix(FILE_PREFIX).keySet()) {
      String[] fields = key.substring(FILE_PREFIX.length()).split("/", 3);
      values.merge(AppliedFiles.LAST_PREFIX + fields[2], fields[0], String::concat);
    }
    return values;
  }
}
