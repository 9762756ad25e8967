package dev.spillway.testkit.generator;

import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.EventGenerator;
import dev.spillway.testkit.workload.LoadSpec;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Divides the oracle's work among this process's cores and every {@link OracleWorker} that
 * connects. It computes a bounded number of tasks ahead, so that memory does not grow with the run.
 */
public final class OraclePool implements AutoCloseable {
  /** About 10 s of scoring, and ten times as many events as the task's totals have keys. */
  private static final int TASK_EVENT_COUNT = 500_000;

  /** Fast workers stay busy while a slow one has a task of the next window. */
  private static final int TASKS_PER_THREAD = 3;

  private final LoadSpec spec;
  private final Duration stallTimeout;
  private final @Nullable OracleWorker localWorker;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("oracle-", 0).factory());
  private final BlockingDeque<Task> waitingTasks = new LinkedBlockingDeque<>();
  private final Queue<Window> unstartedWindows = new ArrayDeque<>();
  private final Queue<Window> startedWindows = new ArrayDeque<>();
  private int startedTaskCount;
  private int localThreadCount;
  private int remoteThreadCount;

  private record Window(WindowTotals totals, List<Task> tasks) {}

  private record Task(
      List<EventRange> ranges, WindowTotals windowTotals, CompletableFuture<Boolean> completion) {
    void complete(WindowTotals totals) {
      synchronized (windowTotals) {
        windowTotals.addAll(totals);
      }
      completion.complete(true);
    }
  }

  /** Without a {@code scorer} that the workload needs, only remote workers compute. */
  public OraclePool(LoadSpec spec, @Nullable FraudScorer scorer, Duration stallTimeout) {
    this.spec = spec;
    this.stallTimeout = stallTimeout;
    localWorker =
        OracleWorker.canCompute(spec, scorer)
            ? new OracleWorker(new EventGenerator(spec), scorer)
            : null;
  }

  /** Takes every further connection of {@code listener} for a worker's, until it is closed. */
  public void acceptWorkers(ServerSocket listener) throws IOException {
    listener.setSoTimeout(0);
    threads.execute(
        () -> {
          try {
            while (true) {
              dispatchConnection(listener.accept());
            }
          } catch (IOException _) {
            // The run has ended.
          }
        });
  }

  private void dispatchConnection(Socket socket) throws IOException {
    try {
      threads.execute(() -> runRemoteTasks(socket));
    } catch (RejectedExecutionException _) {
      socket.close();
    }
  }

  /** Adds the window that follows the last one. */
  public synchronized void addWindow(List<EventRange> ranges) {
    Window window = new Window(createTotals(), new ArrayList<>());
    long eventCount = TASK_EVENT_COUNT;
    for (EventRange range : ranges) {
      if (eventCount >= TASK_EVENT_COUNT) {
        window.tasks().add(new Task(new ArrayList<>(), window.totals(), new CompletableFuture<>()));
        eventCount = 0;
      }
      window.tasks().getLast().ranges().add(range);
      eventCount += range.count();
    }
    unstartedWindows.add(window);
  }

  /** Returns the totals of the oldest window that has not been taken. */
  public WindowTotals takeNextTotals() throws IOException, InterruptedException {
    Window window = takeNextWindow();
    try {
      for (Task task : window.tasks()) {
        task.completion()
            .get(
                localWorker == null ? 2 * stallTimeout.toMillis() : Long.MAX_VALUE,
                TimeUnit.MILLISECONDS);
      }
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("no worker computed the oracle's totals: " + e, e);
    }
    return window.totals();
  }

  private synchronized Window takeNextWindow() {
    OracleWorker worker = localWorker;
    // The processor count grows if the process is unpinned after sending.
    for (;
        worker != null && localThreadCount < Runtime.getRuntime().availableProcessors();
        localThreadCount++) {
      threads.execute(() -> runLocalTasks(worker));
    }
    startWindows();
    Window window = startedWindows.remove();
    startedTaskCount -= window.tasks().size();
    return window;
  }

  private synchronized void startWindows() {
    while (!unstartedWindows.isEmpty()
        && startedTaskCount <= TASKS_PER_THREAD * (localThreadCount + remoteThreadCount)) {
      Window window = unstartedWindows.remove();
      startedWindows.add(window);
      startedTaskCount += window.tasks().size();
      waitingTasks.addAll(window.tasks());
    }
  }

  private synchronized void addRemoteThread() {
    remoteThreadCount++;
    startWindows();
  }

  private void runLocalTasks(OracleWorker worker) {
    try {
      while (true) {
        Task task = waitingTasks.take();
        try {
          task.complete(worker.computeTotals(task.ranges()));
        } catch (RuntimeException e) {
          task.completion().completeExceptionally(e);
        }
      }
    } catch (InterruptedException _) {
      // The pool is closed.
    }
  }

  private void runRemoteTasks(Socket socket) {
    try (socket) {
      ShardChannel channel = new ShardChannel(socket);
      socket.setSoTimeout(Math.toIntExact(stallTimeout.toMillis()));
      channel.sendJson(spec);
      addRemoteThread();
      while (true) {
        runRemoteTask(waitingTasks.take(), channel);
      }
    } catch (IOException | InterruptedException _) {
      // The worker has failed, or the pool is closed.
    }
  }

  private void runRemoteTask(Task task, ShardChannel channel) throws IOException {
    WindowTotals totals = createTotals();
    try {
      EventRange.writeList(task.ranges(), channel.output);
      channel.output.flush();
      totals.addFrom(channel.input);
    } catch (IOException e) {
      waitingTasks.addFirst(task);
      throw e;
    }
    task.complete(totals);
  }

  private WindowTotals createTotals() {
    return new WindowTotals(spec.createExtraViews());
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
