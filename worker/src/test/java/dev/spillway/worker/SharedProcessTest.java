package dev.spillway.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Partials;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.worker.FakeNode.Peer;
import dev.spillway.worker.launcher.FaultPlan;
import dev.spillway.worker.launcher.Launcher;
import dev.spillway.worker.launcher.LauncherConfig;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.protocol.LauncherReport;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.RunningWorkers;
import dev.spillway.worker.protocol.WorkerMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A launcher whose workers share processes, three in each, against a scripted router. */
@Timeout(60)
class SharedProcessTest {
  private static final TablePlan PLAN = compilePlan("events");

  @TempDir private Path directory;
  private FakeNode node;
  private WorkerCommand command;
  private Launcher launcher;
  private Peer link;

  @BeforeEach
  void startNodeAndLauncher() throws IOException, InterruptedException {
    node = new FakeNode();
    startLauncher(WorkerProcessTest.writeUdfJar(directory));
  }

  private void startLauncher(Path udfJar) throws IOException, InterruptedException {
    command = FakeNode.createCommand(List.of(udfJar), directory);
    LauncherConfig config =
        new LauncherConfig(List.of(node.address), 20, 3, null, 0, 0, 30_000, FaultPlan.NONE, "");
    launcher = new Launcher(config, command, null);
    launcher.start();
    link = node.awaitLauncher();
  }

  @AfterEach
  void stopProcesses() {
    launcher.close();
    node.close();
  }

  @Test
  void eachWorkerHasItsOwnStaticFieldsAndSeesTheSystemResources() throws Exception {
    List<Peer> workers = launchWorkers(1L, 2L, 3L, 4L);
    assertThat(listProcesses()).hasSize(2);
    for (Peer worker : workers) {
      assertCompletes(worker, "read-resource");
    }
  }

  @Test
  void workersEndOneByOneAndTheProcessEndsWithTheLast() throws Exception {
    List<Peer> workers = launchWorkers(1L, 2L, 3L);
    ProcessHandle process = listProcesses().getFirst();

    workers.get(0).connection.send(new RouterMessage.Retire().encode());
    link.connection.send(new LauncherRequest.Kill(2).encode());
    awaitEndedWorkers(1L, 2L);
    workers.get(1).awaitClose();
    assertCompletes(workers.get(2), "a");

    link.connection.send(new LauncherRequest.Kill(3).encode());
    assertThat(process.onExit()).succeedsWithin(FakeNode.TIMEOUT_SECONDS, SECONDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"set-time-zone", "load-from-system", "crash"})
  void aConflictOrFailureEndsTheProcessWithoutAResultAndLaterWorkersGetOneEach(String action)
      throws Exception {
    Peer worker = launchWorkers(1L, 2L).getFirst();

    WorkerProcessTest.sendTask(worker, 1, 600_000, false, action);

    assertThat(worker.awaitClose().stream().map(WorkerMessage::decode))
        .noneMatch(WorkerMessage.TaskCompleted.class::isInstance);
    awaitEndedWorkers(1L, 2L);
    List<Peer> successors = launchWorkers(3L, 4L);
    assertThat(listProcesses()).hasSize(2);
    assertCompletes(successors.getFirst(), "set-time-zone");
  }

  @Test
  void aCallThatThrowsEndsOnlyItsWorkerAndYieldsNoDeadLetter() throws Exception {
    List<Peer> workers = launchWorkers(1L, 2L);

    assertIsUnconfirmed(workers.getFirst());

    awaitEndedWorkers(1L);
    assertCompletes(workers.getLast(), "a");
    assertThat(command.getSharing().getMaxWorkerCount()).isGreaterThan(1);
  }

  @Test
  void callsThatKeepThrowingRunInAProcessOfTheirOwn() throws Exception {
    List<Peer> workers = launchWorkers(1L, 2L, 3L, 4L, 5L);
    for (Peer worker : workers.subList(1, 4)) {
      WorkerProcessTest.sendTask(worker, 1, 600_000, false, "throw");
    }
    awaitEndedWorkers(2L, 3L, 4L);

    // The second process still has room for one of them.
    for (Peer worker : launchWorkers(6L, 7L)) {
      WorkerProcessTest.sendTask(worker, 1, 600_000, false, "throw");
      var result = (WorkerMessage.TaskCompleted) worker.receiveWorkerMessage();
      assertThat(Partials.hasDeadLetters(result.partial())).isTrue();
    }
  }

  @Test
  void callsThatHaveThrownOnTheNodesGiveEachWorkerAProcess() throws Exception {
    for (int count = 0; count < 3; count++) {
      link.connection.send(new LauncherRequest.CallFailed().encode());
    }
    Peer worker = launchWorkers(1L, 2L).getFirst();
    worker.connection.send(new RouterMessage.LoadPlan(1, 0, PLAN.withFeatureLevel(2)).encode());
    assertThat(worker.receiveWorkerMessage()).isInstanceOf(WorkerMessage.PlanReady.class);

    assertCompletes(worker, "a");
    WorkerProcessTest.sendTask(worker, 2, 600_000, false, "throw");

    assertThat(worker.receiveWorkerMessage()).isEqualTo(new WorkerMessage.CallFailed(2));
    assertThat(worker.receiveWorkerMessage()).isInstanceOf(WorkerMessage.TaskCompleted.class);
  }

  private static void assertIsUnconfirmed(Peer worker) throws InterruptedException {
    WorkerProcessTest.sendTask(worker, 1, 600_000, false, "a", "throw");
    assertThat(worker.receiveWorkerMessage())
        .isInstanceOfSatisfying(
            WorkerMessage.TaskFailed.class,
            failure -> assertThat(failure.isStateFailure()).isTrue());
  }

  /** The second worker's call finds the first one's thread in a static field, and halts. */
  @Test
  void theWorkersShareTheClassesOfAJarThatIsDeclaredThreadSafe() throws Exception {
    Path jar = directory.resolve("udfs.jar");
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Files.writeString(files.getPath("META-INF/MANIFEST.MF"), "Spillway-Thread-Safe: true\r\n");
    }
    launcher.close();
    startLauncher(jar);
    List<Peer> workers = launchWorkers(1L, 2L);

    assertCompletes(workers.getFirst(), "set-time-zone");
    WorkerProcessTest.sendTask(workers.getLast(), 1, 600_000, false, "a");

    assertThat(workers.getLast().awaitClose().stream().map(WorkerMessage::decode))
        .noneMatch(WorkerMessage.TaskCompleted.class::isInstance);
  }

  @Test
  void theUdfsOfTwoTablesShareNoProcess() throws Exception {
    Catalog catalog = applyScript(applyScript(Catalog.EMPTY, "first"), "second");
    command.setPlans(catalog.tables().stream().map(catalog::getTablePlan).toList());

    launchWorkers(1L, 2L);

    assertThat(listProcesses()).hasSize(2);
  }

  /** Returns the workers in order of their ids, with the plan loaded. */
  private List<Peer> launchWorkers(Long... workerIds) throws InterruptedException {
    link.connection.send(new LauncherRequest.Launch(List.of(workerIds)).encode());
    Map<Long, Peer> workersById = new TreeMap<>();
    while (workersById.size() < workerIds.length) {
      Peer worker = node.awaitWorker();
      workersById.put(((WorkerMessage.Hello) worker.receiveWorkerMessage()).workerId(), worker);
      worker.connection.send(new RouterMessage.LoadPlan(1, 0, PLAN).encode());
    }
    for (Peer worker : workersById.values()) {
      assertThat(worker.receiveWorkerMessage()).isInstanceOf(WorkerMessage.PlanReady.class);
    }
    return new ArrayList<>(workersById.values());
  }

  private void awaitEndedWorkers(Long... workerIds) throws InterruptedException {
    Set<Long> missingIds = new HashSet<>(List.of(workerIds));
    while (!missingIds.isEmpty()) {
      ByteBuffer message = link.receive();
      if (!RunningWorkers.isRunningWorkers(message)) {
        LauncherReport.decode(message).endedWorkerIds().forEach(missingIds::remove);
      }
    }
  }

  private static void assertCompletes(Peer worker, String action) throws InterruptedException {
    WorkerProcessTest.sendTask(worker, 1, 600_000, false, action);
    assertThat(worker.receiveWorkerMessage()).isInstanceOf(WorkerMessage.TaskCompleted.class);
  }

  private static List<ProcessHandle> listProcesses() {
    return ProcessHandle.current().children().toList();
  }

  private static TablePlan compilePlan(String tableName) {
    Catalog catalog = applyScript(Catalog.EMPTY, tableName);
    return catalog.getTablePlan(catalog.tables().getFirst());
  }

  private static Catalog applyScript(Catalog catalog, String tableName) {
    String script =
        """
        CREATE TABLE %1$s_input (command STRING, arrival AS PROCTIME());
        CREATE FUNCTION %1$s_function AS 'dev.spillway.worker.StatefulFunctions.perform';
        CREATE VIEW %1$s_totals AS SELECT window_start, COUNT(*) AS event_count
        FROM TABLE(TUMBLE(TABLE %1$s_input, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        WHERE %1$s_function(command) GROUP BY window_start, window_end;
        """
            .formatted(tableName);
    return new SqlPlanner(StatefulFunctions.class.getClassLoader()).apply(catalog, script);
  }
}
