package dev.spillway.cli.client;

import dev.spillway.cli.client.ApiClient.Idempotency;
import dev.spillway.server.backup.BackupDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code spillway backup}: copies one state of a serving cluster to a directory. */
@Command(
    name = "backup",
    header = "Copy one consistent state of a serving cluster to a directory.",
    description = {
      "Copies only what DIRECTORY lacks, and replaces its previous backup once the new one is complete. Needs the admin right. Name several nodes with --url to continue if one fails.",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields
public final class BackupCommand extends ClientCommand {
  private static final String BACKUPS_PATH = "/v1/backups";

  /** A longer pause after a large chunk could let the backup's lease expire. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(10);

  @Parameters(paramLabel = "DIRECTORY", description = "Created if it does not exist.")
  private Path path;

  @Option(
      names = "--max-rate",
      paramLabel = "MIB_PER_SECOND",
      defaultValue = "50",
      description = "Limits the load on the nodes' disks and network. Default: 50.")
  private double maxMebibytesPerSecond;

  @Override
  void execute(ApiClient client) throws CommandException, InterruptedException {
    if (!(maxMebibytesPerSecond > 0)) {
      throw new CommandException(
          CommandException.EXIT_INVALID_INPUT,
          "--max-rate must be above 0, but is " + maxMebibytesPerSecond);
    }
    try (BackupDirectory directory = new BackupDirectory(path)) {
      updateBackup(client, directory);
    } catch (IOException e) {
      throw new CommandException(
          CommandException.EXIT_INVALID_INPUT,
          e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage()));
    }
  }

  private void updateBackup(ApiClient client, BackupDirectory directory)
      throws CommandException, InterruptedException, IOException {
    var storedChunks = directory.verifyChunks();
    ByteBuffer response = ByteBuffer.wrap(download(client, BACKUPS_PATH, ""));
    String backupPath = BACKUPS_PATH + "/" + response.getLong();
    try (BackupDirectory.Update update = directory.startUpdate(storedChunks, response.slice())) {
      long copiedBytes = 0;
      for (BackupDirectory.Batch batch : update.listMissingBatches()) {
        long startNanos = System.nanoTime();
        String chunkIds =
            batch.chunkIds().stream().map(String::valueOf).collect(Collectors.joining("\n"));
        update.writeBatch(batch, download(client, backupPath + "/chunks", chunkIds));
        copiedBytes += batch.byteCount();
        double minNanos = 1e9 * batch.byteCount() / (1 << 20) / maxMebibytesPerSecond;
        long pauseNanos = (long) minNanos - (System.nanoTime() - startNanos);
        Thread.sleep(Duration.ofNanos(Math.clamp(pauseNanos, 0, MAX_PAUSE.toNanos())));
      }
      getOutput()
          .printf("backed up %s, %d of them new%n", update.commit().formatText(), copiedBytes);
    } catch (IOException e) {
      endBackup(client, backupPath);
      throw e;
    }
    endBackup(client, backupPath);
  }

  /** A failure costs only disk space in the cluster, until the backup's lease expires. */
  private void endBackup(ApiClient client, String backupPath) throws InterruptedException {
    try {
      client.send(backupPath, HttpRequest.newBuilder().DELETE(), Idempotency.IDEMPOTENT).close();
    } catch (CommandException | IOException e) {
      printDiagnostic("warning: the cluster was not told of the backup's end: " + e.getMessage());
    }
  }

  /** Repeats a request on the next node if its response breaks off. */
  private byte[] download(ApiClient client, String requestPath, String body)
      throws CommandException, InterruptedException {
    long deadlineNanos = System.nanoTime() + client.getRetryTimeout().toNanos();
    var request = HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofString(body));
    while (true) {
      try (InputStream response = client.send(requestPath, request, Idempotency.IDEMPOTENT)) {
        return response.readAllBytes();
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new CommandException(
              CommandException.EXIT_UNAVAILABLE, "cannot read the response: " + e.getMessage());
        }
        printDiagnostic("retrying: the response broke off: " + e.getMessage());
        client.switchNode();
      }
    }
  }
}
