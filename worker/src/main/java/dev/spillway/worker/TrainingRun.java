package dev.spillway.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.Credential;
import dev.spillway.worker.jar.SharedProcess;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.ProcessControl;
import dev.spillway.worker.protocol.RouterMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs the deployed plans on synthetic input, so that the AOT cache holds the classes and method
 * profiles that a worker needs, those of the UDFs included.
 */
public final class TrainingRun {
  private static final int TOTAL_WARM_UP_MILLIS = 400;
  private static final int TASK_COUNT = 20;
  private static final int TASK_RECORD_COUNT = 500;

  private TrainingRun() {}

  /** Returns the file with the reason, if any, why the plans need a process per worker. */
  public static Path getConflictFile(Path planFile) {
    return Path.of(planFile + ".conflict");
  }

  static void run(Path planFile, String node) throws IOException, InterruptedException {
    String credential = System.getenv(WorkerMain.TRAINING_CREDENTIAL_VARIABLE);
    NodeDialer dialer = new NodeDialer(Credential.decode(credential));
    AtomicReference<@Nullable String> conflict = new AtomicReference<>();
    SharedProcess sharedProcess =
        new SharedProcess(
            (reason, isPermanent) -> conflict.compareAndSet(null, isPermanent ? reason : null));
    // With no node to dial, a worker loads its classes and returns.
    byte[] command =
        (ProcessControl.WARM_UP + "\n" + ProcessControl.START + " " + credential).getBytes(UTF_8);
    new WorkerGroup(1, sharedProcess, System.out).run(new ByteArrayInputStream(command));
    try (BlockingConnection socket = dialer.connect(node)) {
      socket.setReceiveTimeout(SharedWorker.ROUTER_TIMEOUT_MILLIS);
      new SocketConnection(socket).close();
    }
    StandaloneWorker.train(dialer.credential());
    Watchdog watchdog = new Watchdog(dialer, List.of(node), sharedProcess, /* isTraining= */ true);
    watchdog.start();
    if (!runPlans(planFile, watchdog)) {
      conflict.set("synthetic input ends a worker");
    }
    String reason = conflict.get();
    if (reason != null) {
      Files.writeString(getConflictFile(planFile), reason);
    }
  }

  /** Returns false if user code has failed. */
  private static boolean runPlans(Path planFile, Watchdog watchdog) throws IOException {
    List<TablePlan> plans =
        new WireReader(Files.readAllBytes(planFile)).readList(TablePlan::readFrom);
    WorkerSession session = watchdog.createSyntheticSession();
    session.start();
    for (TablePlan plan : plans) {
      deliver(
          watchdog,
          session,
          new RouterMessage.LoadPlan(0, TOTAL_WARM_UP_MILLIS / plans.size(), plan));
      for (int taskId = 0; taskId < TASK_COUNT; taskId++) {
        deliver(watchdog, session, WarmUp.createTask(plan, taskId, TASK_RECORD_COUNT));
      }
    }
    deliver(watchdog, session, new RouterMessage.Heartbeat());
    boolean hasFailed = session.isFinished();
    deliver(watchdog, session, new RouterMessage.Retire());
    return !hasFailed;
  }

  private static void deliver(Watchdog watchdog, WorkerSession session, RouterMessage message) {
    watchdog.deliverMessage(
        session,
        RouterMessage.decode(MessageParts.concatenate(message.encode())),
        System.nanoTime());
  }
}
