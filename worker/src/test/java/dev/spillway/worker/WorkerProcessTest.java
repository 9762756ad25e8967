package dev.spillway.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Partials;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.mirror.MirrorRequest;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.worker.FakeNode.Peer;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.process.ResidentExecutors;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import dev.spillway.worker.protocol.WorkerMessage.LeaseChanged;
import dev.spillway.worker.protocol.WorkerMessage.TaskCompleted;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Real executor processes against a scripted router. */
class WorkerProcessTest {
  static final TablePlan PLAN = compilePlan("perform");
  private static final int UNREACHABLE_TIMEOUT_MILLIS = 600_000;

  @TempDir private Path directory;
  private FakeNode node;
  private WorkerCommand command;
  private Process process;

  @BeforeEach
  void startNode() throws IOException {
    node = new FakeNode();
    command = FakeNode.createCommand(List.of(writeUdfJar(directory)), directory);
  }

  @AfterEach
  void stopProcesses() {
    if (process != null) {
      process.destroyForcibly();
    }
    node.close();
  }

  @Test
  void answersTasksInOrderAndExitsWhenRetired() throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "a", "b", "c");
    sendTask(worker, 2, UNREACHABLE_TIMEOUT_MILLIS, true, "d");
    TaskCompleted first = (TaskCompleted) worker.receiveWorkerMessage();
    assertThat(first.taskId()).isOne();
    assertThat(Partials.readRecordCount(first.partial())).isEqualTo(3);
    assertThat(worker.receiveWorkerMessage()).isEqualTo(new WorkerMessage.TaskStarted(2, 0, 0));
    int viewId = PLAN.views().getFirst().id();
    assertThat(worker.receiveWorkerMessage())
        .isEqualTo(new WorkerMessage.TaskStarted(2, viewId, 0));
    assertThat(((WorkerMessage.TaskStarted) worker.receiveWorkerMessage()).callId()).isNegative();
    assertThat(((TaskCompleted) receiveOutcome(worker)).taskId()).isEqualTo(2);
    worker.connection.send(new RouterMessage.Retire().encode());
    assertExited();
  }

  @ParameterizedTest
  @CsvSource({
    "spin, longer than 1000 ms",
    "block, longer than 1000 ms",
    "spin-in-process, longer than 1000 ms",
    "spin-in-short-processes, longer than 1000 ms",
    "block-beside-polling-threads, longer than 1000 ms",
    "block-in-process, longer than 1000 ms",
    "exit, System.exit"
  })
  void reportsUserCodeThatEndsIt(String action, String expectedReason) throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 7, 1_000, false, "a", action);
    TaskFailed failure = (TaskFailed) worker.receiveWorkerMessage();
    assertThat(failure.taskId()).isEqualTo(7);
    assertThat(failure.reason()).contains(expectedReason);
    assertThat(failure.isStateFailure()).isFalse();
    assertExited();
  }

  /** Each of the 600 calls digests 2 MB, so together they exceed the timeout. */
  @Test
  void builtInFunctionsThatAdvanceDoNotTimeOut() throws Exception {
    String condition =
        IntStream.range(0, 600)
            .mapToObj("MD5(SUBSTRING(command, %d)) = ''"::formatted)
            .collect(Collectors.joining(" OR "));
    Peer worker = startReadyWorker();
    worker.connection.send(new RouterMessage.DropPlan(1).encode());
    worker.connection.send(
        new RouterMessage.LoadPlan(1, 0, compilePlan("perform", condition)).encode());
    assertThat(worker.receiveWorkerMessage()).isInstanceOf(WorkerMessage.PlanReady.class);

    sendTask(worker, 1, 1_000, false, "a".repeat(2_000_000));

    assertThat(worker.receiveWorkerMessage()).isInstanceOf(TaskCompleted.class);
  }

  @Test
  void abortsALongTaskBetweenCallsAndFinishesASingleRecord() throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, 1_000, false, Collections.nCopies(100, "sleep").toArray(String[]::new));
    sendTask(worker, 2, 1_000, false, "sleep");

    assertThat(WorkerMessage.decode(worker.receive()))
        .isInstanceOf(WorkerMessage.TaskRunning.class);
    TaskCompleted aborted = (TaskCompleted) worker.receiveWorkerMessage();
    assertThat(aborted.partial().remaining()).isZero();
    assertThat(aborted.abortedStepCount()).isBetween(1L, 99L);
    assertThat(aborted.times().waitNanos()).isGreaterThan(500_000_000);
    assertThat(Partials.readRecordCount(((TaskCompleted) worker.receiveWorkerMessage()).partial()))
        .isOne();
  }

  @Test
  void lendsItselfToAnotherNodeAndReturnsWhenThatSendsNothing() throws Exception {
    try (FakeNode otherNode = new FakeNode()) {
      process = FakeNode.startWorker(command, 5, List.of(node.address, otherNode.address), null);
      Peer owner = node.awaitWorker();
      owner.receiveWorkerMessage();
      owner.connection.send(new RouterMessage.LoadPlan(1, 0, PLAN).encode());
      owner.receiveWorkerMessage();
      Peer borrower = otherNode.awaitWorker();
      assertThat(borrower.receiveWorkerMessage()).isEqualTo(new Hello(5, ExecutorRole.BORROWED));
      borrower.connection.send(new RouterMessage.RequestLease(0).encode());

      assertThat(owner.receiveWorkerMessage()).isEqualTo(new LeaseChanged(false, 100));
      assertThat(borrower.receiveWorkerMessage()).isEqualTo(new LeaseChanged(true, 100));
      assertThat(borrower.receiveWorkerMessage()).isEqualTo(new LeaseChanged(false, 100));
      assertThat(owner.receiveWorkerMessage()).isEqualTo(new LeaseChanged(true, 100));
    }
  }

  @Test
  void doesNotBlameARecordForATerminationSignal() throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, true, "block");
    worker.receiveWorkerMessage();
    process.destroy();
    assertThat(worker.awaitClose())
        .map(WorkerMessage::decode)
        .noneMatch(TaskFailed.class::isInstance);
  }

  @Test
  void terminationSignalRunsNoShutdownHookThatFailsTheCurrentCall() throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "fail-after-shutdown-hook");
    while (!(WorkerMessage.decode(worker.receive()) instanceof WorkerMessage.TaskRunning running
        && running.isCallSlow())) {
      worker.connection.send(new RouterMessage.Heartbeat().encode());
    }

    process.destroy();

    assertThat(worker.awaitClose())
        .map(WorkerMessage::decode)
        .allMatch(WorkerMessage.TaskRunning.class::isInstance);
  }

  /** A call may also return a fallback value when a hook has closed its resources. */
  @ParameterizedTest
  @ValueSource(strings = {"during-exit-throw", "during-exit-return"})
  void sendsNoResultWhileShutdownHooksRun(String action) throws Exception {
    Peer worker = startReadyWorker();

    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, action);

    assertThat(worker.receiveWorkerMessage())
        .isInstanceOfSatisfying(
            TaskFailed.class, failure -> assertThat(failure.isStateFailure()).isTrue());
  }

  @Test
  void reportsNoCostForATaskThatRanAStaticInitializer() throws Exception {
    Peer worker = startReadyWorker();

    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "in-initializer-await-watchdog", "a");

    TaskCompleted result = (TaskCompleted) worker.receiveWorkerMessage();
    assertThat(result.times().costNanos()).isZero();
    assertThat(result.times().elapsedNanos()).isZero();
  }

  @Test
  void loadsItsOwnMirrorsAfterTheEndOfItsLauncher() throws Exception {
    Peer worker = startReadyWorker();
    String script =
        """
        CREATE TABLE events (command STRING, arrival AS PROCTIME());
        CREATE TABLE owners (command STRING, name STRING, PRIMARY KEY (command) NOT ENFORCED);
        CREATE VIEW totals AS SELECT window_start, o.name, COUNT(*) AS event_count
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND)) AS e
        JOIN owners FOR SYSTEM_TIME AS OF e.arrival AS o ON e.command = o.command
        GROUP BY window_start, window_end, o.name;
        """;
    Catalog catalog = new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
    replacePlan(worker, catalog.getTablePlan(catalog.tables().getFirst()));

    process.getOutputStream().close();

    Peer follower = null;
    for (int taskId = 1; follower == null && taskId < 10 * FakeNode.TIMEOUT_SECONDS; taskId++) {
      sendTask(worker, taskId, UNREACHABLE_TIMEOUT_MILLIS, false, "a");
      assertThat(worker.receiveWorkerMessage()).isEqualTo(new WorkerMessage.TaskDeferred(taskId));
      follower = node.pollWorker(100);
    }
    assertThat(follower).isNotNull();
    assertThat(MirrorRequest.isMirrorRequest(follower.receive())).isTrue();
  }

  @Test
  void doesNotBlameARecordForAPause() throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, 1_000, true, "sleep");
    worker.receiveWorkerMessage();
    String pause =
        "sleep 0.3; kill -STOP %d; sleep 2; kill -CONT %d".formatted(process.pid(), process.pid());
    new ProcessBuilder("sh", "-c", pause).start().waitFor();
    assertThat(receiveOutcome(worker)).isInstanceOf(TaskCompleted.class);
  }

  @Test
  void reportsAMissingUdfAsAFailureOfThePlan() throws Exception {
    process =
        FakeNode.startWorker(
            FakeNode.createCommand(List.of(), directory), 1, List.of(node.address), null);
    Peer worker = node.awaitWorker();
    worker.receiveWorkerMessage();
    worker.connection.send(new RouterMessage.LoadPlan(1, 0, PLAN).encode());
    var failure = (WorkerMessage.PlanFailed) worker.receiveWorkerMessage();
    assertThat(failure.isWarmUpFailure()).isFalse();
    assertThat(failure.reason()).contains("FaultyFunctions");
  }

  @Test
  void dialsTheNextNodeAfterACloseAndExitsWhenTheLastIsSilent() throws Exception {
    try (FakeNode otherNode = new FakeNode()) {
      process = FakeNode.startWorker(command, 5, List.of(node.address, otherNode.address), null);
      node.awaitWorker().connection.close();
      assertThat(otherNode.awaitWorker().receiveWorkerMessage())
          .isEqualTo(new Hello(5, ExecutorRole.OWNED));
      assertExited();
    }
  }

  @Test
  void exitsWhenItsCredentialIsRefused() throws Exception {
    process =
        FakeNode.startWorker(
            new WorkerCommand(List.of(), directory, ClusterSecret.LOOPBACK_DEFAULT, null),
            1,
            List.of(node.address),
            null);
    assertExited();
  }

  @Test
  void replacesAKilledResidentExecutor() throws Exception {
    Peer replacement;
    try (ResidentExecutors residents = new ResidentExecutors(command, node.address, 1)) {
      residents.start();
      Hello first = (Hello) node.awaitWorker().receiveWorkerMessage();
      residents.kill(first.workerId());
      replacement = node.awaitWorker();
      assertThat(replacement.receiveWorkerMessage())
          .isEqualTo(new Hello(first.workerId() + 1, ExecutorRole.RESIDENT));
    }
    replacement.awaitClose();
  }

  @ParameterizedTest
  @CsvSource({"libzstd-jni-*", "libsnappyjava-*", "zstd-base-*"})
  void repairsAnUnpackedFileBeforeAStart(String glob) throws Exception {
    Path file;
    try (var files = Files.newDirectoryStream(directory, glob)) {
      file = files.iterator().next();
    }
    byte[] content = Files.readAllBytes(file);
    byte[] damaged = content.clone();
    damaged[damaged.length / 2] ^= 1;
    Files.write(file, damaged);

    startReadyWorker();

    assertThat(Files.readAllBytes(file)).isEqualTo(content);
  }

  @Test
  void loadsAMultiReleaseJarAsAPlainJvmDoes() throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "require-plain-jvm");
    assertThat(worker.receiveWorkerMessage()).isInstanceOf(TaskCompleted.class);
  }

  @ParameterizedTest
  @CsvSource({
    "halt-0, none, true",
    "halt-130, none, true",
    "halt-143, none, true",
    "native-abort, none, true",
    "native-strlen, none, true",
    "native-_exit, none, true",
    "in-initializer-native-strlen, none, false",
    "send-sigkill, none, false",
    "block, SIGABRT, false",
    "block, SIGSEGV, false",
    "block, SIGBUS, false",
    "block, terminate, false",
    "block, kill, false",
    "sleep, disconnect, false"
  })
  void theExitCodeShowsWhetherAResidentExecutorEndedItself(
      String action, String fault, boolean isEvidence) throws Exception {
    List<ProcessHandle> otherChildren = ProcessHandle.current().children().toList();
    try (ResidentExecutors residents = new ResidentExecutors(command, node.address, 1)) {
      residents.start();
      Peer executor = node.awaitWorker();
      long workerId = ((Hello) executor.receiveWorkerMessage()).workerId();
      executor.connection.send(new RouterMessage.LoadPlan(1, 0, PLAN).encode());
      executor.receiveWorkerMessage();
      sendTask(executor, 1, UNREACHABLE_TIMEOUT_MILLIS, true, action);
      executor.receiveWorkerMessage();

      if (fault.equals("kill")) {
        residents.kill(workerId);
      } else if (fault.equals("terminate")) {
        ProcessHandle.current()
            .children()
            .filter(child -> !otherChildren.contains(child))
            .forEach(ProcessHandle::destroy);
      } else if (fault.startsWith("SIG")) {
        List<ProcessHandle> children = new ArrayList<>(ProcessHandle.current().children().toList());
        children.removeAll(otherChildren);
        String signalCommand =
            "kill -%s %d".formatted(fault.substring(3), children.getFirst().pid());
        assertThat(new ProcessBuilder("sh", "-c", signalCommand).start().waitFor()).isZero();
      } else if (fault.equals("disconnect")) {
        executor.connection.close();
      }
      node.awaitWorker();

      assertThat(ExitCodes.isCausedByEvaluation(residents.findExitCode(workerId).orElseThrow()))
          .isEqualTo(isEvidence);
    }
  }

  @ParameterizedTest
  @CsvSource({"halt-137", "halt-113", "in-thread-halt-141"})
  void reportsAHaltWithTheExitCodeOfAKill(String action) throws Exception {
    Peer worker = startReadyWorker();

    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, true, action);

    assertThat(worker.awaitClose())
        .map(WorkerMessage::decode)
        .contains(new TaskFailed(1, false, "the evaluation halted the JVM"));
  }

  @ParameterizedTest
  @CsvSource({"initialize", "in-thread-initialize", "await-preloaded-model"})
  void doesNotBlameARecordForASlowStaticInitializer(String action) throws Exception {
    Peer worker = startReadyWorker();

    sendTask(worker, 1, 1_000, false, action);

    assertThat(worker.receiveWorkerMessage()).isInstanceOf(TaskCompleted.class);
  }

  @Test
  void reportsASlowStaticInitializerAsAFailureOfTheWarmUp() throws Exception {
    Peer worker = startReadyWorker();

    worker.connection.send(
        new RouterMessage.LoadPlan(2, 10, compilePlan("useEndlessModel")).encode());

    assertThat(
            ((WorkerMessage.PlanFailed) worker.receiveWhileSendingHeartbeats()).isWarmUpFailure())
        .isTrue();
  }

  /**
   * Each call takes at most 1 s of CPU time, and more than its timeout beside the busy processes.
   */
  @ParameterizedTest
  @CsvSource({
    "compute-in-thread, 7",
    "compute-in-threads, 48",
    "compute-in-pool-steps, 7",
    "compute-in-process, 7",
    "compute-in-short-processes, 15"
  })
  void doesNotBlameARecordForTheWaitForACore(String action, int busyProcessCount) throws Exception {
    String cpu = findAllowedCpu();
    Peer worker = startReadyWorker(cpu);
    List<Process> busyProcesses = new ArrayList<>();
    try {
      for (int index = 0; index < busyProcessCount; index++) {
        busyProcesses.add(
            new ProcessBuilder("taskset", "-c", cpu, "sh", "-c", "while kill -0 $PPID; do :; done")
                .start());
      }

      sendTask(worker, 1, 2_000, false, action);

      assertThat(worker.receiveWorkerMessage()).isInstanceOf(TaskCompleted.class);
    } finally {
      busyProcesses.forEach(Process::destroyForcibly);
    }
  }

  @Test
  void reportsAHangInMoreThreadsThanCores() throws Exception {
    Peer worker = startReadyWorker(findAllowedCpu());

    sendTask(worker, 1, 3_000, false, "spin-in-threads");

    // CPU time, unlike elapsed time, does not depend on the load of this machine.
    WorkerMessage message;
    do {
      worker.connection.send(new RouterMessage.Heartbeat().encode());
      message = WorkerMessage.decode(worker.receive());
    } while (message instanceof WorkerMessage.TaskRunning
        && process.info().totalCpuDuration().orElse(Duration.ZERO).toSeconds() < 12);
    assertThat(message).isInstanceOf(TaskFailed.class);
  }

  private static String findAllowedCpu() throws IOException {
    return Files.readString(Path.of("/proc/self/status"))
        .replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
  }

  @ParameterizedTest
  @CsvSource({
    "in-initializer-throw, true, NoSuchFileException: model",
    "in-initializer-throw-error, true, invalid model",
    "in-initializer-exit, true, System.exit in a static initializer",
    "in-initializer-halt-0, true, halted the JVM in a static initializer",
    "in-initializer-allocate, true, need more heap",
    "in-initializer-in-deep-stack-allocate, true, need more heap",
    "in-thread-in-initializer-throw, true, NoSuchFileException: model",
    "in-initializer-recurse, true, StackOverflowError",
    "in-initializer-in-new-thread-exit, true, halted the JVM",
    "exit-in-model-thread, true, halted the JVM in a thread of a static initializer",
    "in-new-thread-exit, false, halted the JVM",
    "allocate-beside-model, true, need more heap",
    "allocate, false, OutOfMemoryError"
  })
  void reportsWhetherItsStateHasFailedARecord(
      String action, boolean isStateFailure, String expectedReason) throws Exception {
    Peer worker = startReadyWorker();

    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, true, action);

    assertFailure(receiveOutcome(worker), isStateFailure, expectedReason);
    assertExited();
  }

  @Test
  void successorRepeatsAFailedInitializer() throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "check-model");
    assertFailure(worker.receiveWorkerMessage(), true, "IllegalStateException");
    assertExited();

    Files.writeString(directory.resolve("model"), "1");

    Peer successor = startReadyWorker();
    sendTask(successor, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "check-model");
    assertCounted(successor.receiveWorkerMessage());
  }

  @ParameterizedTest
  @CsvSource({"load-library", "ignore-failed-load"})
  void secondVersionThatLoadsANativeLibraryEndsTheExecutor(String action) throws Exception {
    Peer worker = startReadyWorker();
    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "load-library");
    assertCounted(worker.receiveWorkerMessage());
    replacePlan(worker, compilePlanWithOtherJars());

    sendTask(worker, 2, UNREACHABLE_TIMEOUT_MILLIS, false, action);

    assertFailure(worker.receiveWorkerMessage(), true, "UnsatisfiedLinkError");
    assertExited();
  }

  @Test
  void viewWithTwoVersionsOfANativeLibraryMakesNoDeadLetter() throws Exception {
    Catalog catalog =
        createPlannerWithOtherJars()
            .apply(
                Catalog.EMPTY,
                "CREATE FUNCTION other AS 'dev.spillway.worker.FaultyFunctions.perform'");
    SqlPlanner planner = new SqlPlanner(FaultyFunctions.class.getClassLoader());
    Peer worker = startReadyWorker();
    replacePlan(
        worker, compilePlan("perform", "perform(command) AND other(command)", planner, catalog));
    sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, false, "load-library");

    assertFailure(worker.receiveWorkerMessage(), true, "already loaded in another classloader");
  }

  private static void assertFailure(
      WorkerMessage outcome, boolean isStateFailure, String expectedReason) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            TaskFailed.class,
            failure -> {
              assertThat(failure.reason()).contains(expectedReason);
              assertThat(failure.isStateFailure()).isEqualTo(isStateFailure);
            });
  }

  private static void assertCounted(WorkerMessage outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            TaskCompleted.class,
            result -> assertThat(Partials.hasDeadLetters(result.partial())).isFalse());
  }

  /** A poison mark applies to every call with the id of the one that failed. */
  @Test
  void twoVersionsOfAFunctionHaveDifferentCallIds() throws Exception {
    Peer worker = startReadyWorker();
    List<Integer> callIds = new ArrayList<>();

    for (TablePlan plan : List.of(PLAN, PLAN, compilePlanWithOtherJars())) {
      replacePlan(worker, plan);
      sendTask(worker, 1, UNREACHABLE_TIMEOUT_MILLIS, true, "a");
      while (worker.receiveWorkerMessage() instanceof WorkerMessage.TaskStarted stage) {
        if (stage.callId() != 0) {
          callIds.add(stage.callId());
        }
      }
    }

    assertThat(callIds).hasSize(3);
    assertThat(callIds.get(1)).isEqualTo(callIds.get(0)).isNotEqualTo(callIds.get(2));
  }

  private TablePlan compilePlanWithOtherJars() throws IOException {
    return compilePlan("perform", "perform(command)", createPlannerWithOtherJars(), Catalog.EMPTY);
  }

  private SqlPlanner createPlannerWithOtherJars() throws IOException {
    Path otherJar = Files.writeString(directory.resolve("other.jar"), "");
    List<String> hashes =
        JarCache.createIn(directory).importJars(List.of(directory.resolve("udfs.jar"), otherJar));
    return new SqlPlanner(_ -> FaultyFunctions.class.getClassLoader(), () -> hashes);
  }

  private static void replacePlan(Peer worker, TablePlan plan) throws InterruptedException {
    worker.connection.send(new RouterMessage.LoadPlan(1, 0, plan).encode());
    assertThat(worker.receiveWorkerMessage()).isInstanceOf(WorkerMessage.PlanReady.class);
  }

  private static WorkerMessage receiveOutcome(Peer worker) throws Exception {
    WorkerMessage message = worker.receiveWorkerMessage();
    return message instanceof WorkerMessage.TaskStarted ? receiveOutcome(worker) : message;
  }

  private Peer startReadyWorker() throws Exception {
    return startReadyWorker(null);
  }

  private Peer startReadyWorker(@Nullable String cpus) throws Exception {
    // The training run needs jars, so here this only selects the compiler options.
    command.prepareWorkers(List.of(PLAN), node.address, null);
    process = FakeNode.startWorker(command, 1, List.of(node.address), cpus);
    Peer worker = node.awaitWorker();
    assertThat(worker.receiveWorkerMessage()).isEqualTo(new Hello(1, ExecutorRole.OWNED));
    worker.connection.send(new RouterMessage.LoadPlan(1, 10, PLAN).encode());
    assertThat(((WorkerMessage.PlanReady) worker.receiveWorkerMessage()).cpuNanosPerRecord())
        .isPositive();
    return worker;
  }

  private void assertExited() throws InterruptedException {
    assertThat(process.waitFor(FakeNode.TIMEOUT_SECONDS, SECONDS)).isTrue();
  }

  static void sendTask(
      Peer worker, long taskId, int timeoutMillis, boolean isIsolated, String... actions) {
    RecordBatchWriter writer = new RecordBatchWriter(0);
    for (String action : actions) {
      ByteArena value = new ByteArena(64);
      value.append(("{\"command\":\"" + action + "\"}").getBytes(UTF_8));
      writer.appendRecord(value);
    }
    BatchRange range =
        new BatchRange(writer.finish(), 0, 0, 0, actions.length, 0, actions.length, null);
    worker.connection.send(
        new RouterMessage.RunTask(taskId, 1, timeoutMillis, isIsolated, 1 << 24, List.of(range))
            .encode());
  }

  static TablePlan compilePlan(String methodName) {
    return compilePlan(methodName, "perform(command)");
  }

  private static TablePlan compilePlan(String methodName, String condition) {
    return compilePlan(
        methodName,
        condition,
        new SqlPlanner(FaultyFunctions.class.getClassLoader()),
        Catalog.EMPTY);
  }

  private static TablePlan compilePlan(
      String methodName, String condition, SqlPlanner planner, Catalog earlier) {
    String script =
        """
        CREATE TABLE events (command STRING, arrival AS PROCTIME());
        CREATE FUNCTION perform AS 'dev.spillway.worker.FaultyFunctions.%s';
        CREATE VIEW totals AS SELECT window_start, COUNT(*) AS event_count
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        WHERE %s GROUP BY window_start, window_end;
        """
            .formatted(methodName, condition);
    Catalog catalog = planner.apply(earlier, script);
    return catalog.getTablePlan(catalog.tables().getFirst());
  }

  static Path writeUdfJar(Path directory) throws IOException {
    Files.writeString(directory.resolve("versioned.txt"), "17");
    Path jar = directory.resolve("udfs.jar");
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(
            System.out,
            System.err,
            "cf",
            jar.toString(),
            "-C",
            "target/test-classes",
            ".",
            "--release",
            "17",
            "-C",
            directory.toString(),
            "versioned.txt");
    return jar;
  }
}
