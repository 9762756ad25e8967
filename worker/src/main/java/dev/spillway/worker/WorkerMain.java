package dev.spillway.worker;

import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.Credential;
import dev.spillway.worker.jar.SharedProcess;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.ProcessControl;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * The executor process. It avoids loggers and option parsers, because its start-up time is part of
 * the reaction to a burst. Arguments:
 *
 * <pre>
 * workers  CAPACITY            runs up to CAPACITY workers, as {@link ProcessControl} describes
 * resident WORKER_ID ADDRESS   serves one node. Standard input has the credential, and its end is
 *                              that of the process
 * training PLAN_FILE ADDRESS   exercises a worker's code for the AOT cache
 * </pre>
 */
public final class WorkerMain {
  /** The credential of a training run passes the handshake, but no node admits it. */
  public static final String TRAINING_CREDENTIAL_VARIABLE = "SPILLWAY_TRAINING_CREDENTIAL";

  public static final String TLS_CA_FILE_VARIABLE = "SPILLWAY_WORKER_TLS_CA_FILE";

  private WorkerMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    switch (arguments[0]) {
      case "workers" -> runWorkers(Integer.parseInt(arguments[1]));
      case "resident" -> runResident(Long.parseLong(arguments[1]), arguments[2]);
      case "training" -> TrainingRun.run(Path.of(arguments[1]), arguments[2]);
      default -> throw new IllegalArgumentException("unknown mode '" + arguments[0] + "'");
    }
    // User code may have started threads that would keep the process alive.
    System.exit(0);
  }

  private static void runWorkers(int capacity) throws InterruptedException {
    PrintStream launcher = System.out;
    // The output of user code must not interleave with the reports.
    System.setOut(System.err);
    SharedProcess sharedProcess =
        capacity > 1 ? new SharedProcess(new ConflictExit(launcher)) : null;
    new WorkerGroup(capacity, sharedProcess, launcher).run(System.in);
  }

  private static void runResident(long workerId, String node) throws IOException {
    NodeDialer dialer = new NodeDialer(Credential.decode(new DataInputStream(System.in).readUTF()));
    Watchdog watchdog = new Watchdog(dialer, List.of(node), null, /* isTraining= */ false);
    watchdog.start();
    Thread.ofPlatform().daemon().name("parent-monitor").start(WorkerMain::haltAtEndOfInput);
    try (BlockingConnection socket = dialer.connect(node)) {
      WorkerSession session =
          watchdog.createSession(
              new Hello(workerId, ExecutorRole.RESIDENT),
              new WorkerLease(),
              new SocketConnection(socket));
      session.start();
      ByteBuffer message;
      while (!session.isFinished() && (message = socket.receive()) != null) {
        watchdog.deliverMessage(session, RouterMessage.decode(message), System.nanoTime());
      }
    } catch (IOException e) {
      System.err.println("Executor " + workerId + " has no connection to " + node + ": " + e);
    } catch (RuntimeException | Error e) {
      System.err.println("Executor " + workerId + " failed outside an evaluation:");
      e.printStackTrace();
    } finally {
      // Any other exit code is evidence against the record of the current task.
      System.exit(ExitCodes.SESSION_ENDED);
    }
  }

  /** The parent holds the other end of standard input, so the stream ends when the parent does. */
  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("Cannot read standard input: " + e);
    }
    Runtime.getRuntime().halt(ExitCodes.SESSION_ENDED);
  }

  /** No lambda, because the AOT cache holds only those that training has run. */
  private static final class ConflictExit implements SharedProcess.ConflictHandler {
    private final PrintStream launcher;

    ConflictExit(PrintStream launcher) {
      this.launcher = launcher;
    }

    @Override
    public void handleFailedCall() {
      launcher.println(ProcessControl.FAILED_CALL);
    }

    @Override
    public void handleConflict(String reason, boolean isPermanent) {
      System.err.println("These workers need a process each, because " + reason);
      Runtime.getRuntime().halt(isPermanent ? ExitCodes.PROCESS_STATE_USED : ExitCodes.FAILED);
    }
  }
}
