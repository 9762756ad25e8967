package dev.spillway.cli.node;

import dev.spillway.worker.StandaloneWorker;
import dev.spillway.worker.WorkerMain;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code spillway worker}. Without options, {@code bin/spillway} skips this class to save time. */
@Command(
    name = "worker",
    header = "Run one short-lived worker, until the cluster retires it.",
    description = {
      "A launcher with launcher.command or launcher.platform supplies its environment:",
      "  "
          + StandaloneWorker.NODES_VARIABLE
          + "        Internal node addresses, the requester first",
      "  " + StandaloneWorker.TICKET_VARIABLE + "       A single-use credential",
      "  " + WorkerMain.TLS_CA_FILE_VARIABLE + "  The certificates to trust, under TLS",
      ""
    },
    mixinStandardHelpOptions = true)
public final class StandaloneWorkerCommand implements Callable<Integer> {
  @Override
  public Integer call() throws InterruptedException {
    StandaloneWorker.main();
    return ExitCode.OK;
  }
}
