package dev.spillway.worker;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A UDF that fails in the way that its argument names. */
public final class FaultyFunctions {
  private static final CompletableFuture<Boolean> PRELOAD_START = new CompletableFuture<>();

  private static String initializerAction = "";
  private static byte[] model = {};

  private FaultyFunctions() {}

  public static boolean perform(String action) {
    while (action.equals("spin")) {
      Thread.onSpinWait();
    }
    while (action.equals("block")) {
      LockSupport.park();
    }
    if (action.equals("exit") || (action.equals("require-plain-jvm") && !isLikePlainJvm())) {
      System.exit(0);
    }
    if (action.startsWith("in-thread-")) {
      CompletableFuture.supplyAsync(() -> perform(action.substring("in-thread-".length()))).join();
    }
    if (action.startsWith("in-new-thread-")) {
      String threadAction = action.substring("in-new-thread-".length());
      CompletableFuture.runAsync(() -> perform(threadAction), task -> new Thread(task).start())
          .join();
    }
    if (action.equals("exit-in-model-thread")) {
      CompletableFuture.runAsync(() -> perform("exit"), ThreadedModel.EXECUTOR).join();
    }
    if (action.equals("await-preloaded-model")) {
      Thread.ofPlatform().daemon().start(PreloadedModel::triggerInitializer);
      PRELOAD_START.join();
      return PreloadedModel.IS_LOADED;
    }
    if (action.equals("recurse")) {
      return performInDeepStack("", Integer.MAX_VALUE);
    }
    if (action.startsWith("halt-")) {
      Runtime.getRuntime().halt(Integer.parseInt(action.substring("halt-".length())));
    }
    if (action.equals("send-sigkill")) {
      runCommand("kill -9 " + ProcessHandle.current().pid());
    }
    if (action.equals("compute-in-process")) {
      runCommand("ulimit -t 1; while :; do :; done");
    }
    if (action.equals("compute-in-short-processes")) {
      runCommand("for step in $(seq 100); do awk 'BEGIN { while (count++ < 200000); }'; done");
    }
    if (action.equals("block-beside-polling-threads")) {
      for (int index = 0; index < 64; index++) {
        Thread.ofPlatform().daemon().start(() -> perform("poll"));
      }
      perform("block");
    }
    while (action.equals("poll")) {
      LockSupport.parkNanos(5_000_000);
    }
    if (action.equals("spin-in-process")) {
      runCommand("while kill -0 $PPID; do :; done");
    }
    if (action.equals("spin-in-short-processes")) {
      runCommand("while kill -0 $PPID; do /bin/true; done");
    }
    if (action.equals("block-in-process")) {
      runCommand("read line");
    }
    if (action.startsWith("native-")) {
      callNativeFunction(action.substring("native-".length()));
    }
    if (action.equals("fail-after-shutdown-hook")) {
      failAfterShutdownHook();
    }
    if (action.equals("await-watchdog")) {
      // Twenty of its checks.
      LockSupport.parkNanos(2_000_000_000L);
    }
    if (action.startsWith("during-exit-")) {
      awaitShutdownHook();
      return perform(action.substring("during-exit-".length()));
    }
    if (action.equals("compute-in-thread")) {
      computeInThreads(1, 400_000_000);
    }
    if (action.equals("compute-in-threads")) {
      computeInThreads(16, 50_000_000);
    }
    if (action.equals("compute-in-pool-steps")) {
      computeInPoolSteps();
    }
    if (action.equals("spin-in-threads")) {
      computeInThreads(16, Long.MAX_VALUE);
    }
    if (action.startsWith("in-initializer-")) {
      initializerAction = action.substring("in-initializer-".length());
      return FaultyModel.IS_LOADED;
    }
    if (action.startsWith("in-deep-stack-")) {
      return performInDeepStack(action.substring("in-deep-stack-".length()), 100);
    }
    if (action.equals("throw")) {
      throwFailure(new UncheckedIOException(new NoSuchFileException("model")));
    }
    if (action.equals("throw-error")) {
      throw new AssertionError("invalid model");
    }
    if (action.equals("allocate")) {
      return new long[Integer.MAX_VALUE / 2].length > 0;
    }
    if (action.equals("allocate-beside-model")) {
      model = new byte[(int) (Runtime.getRuntime().maxMemory() * 0.55)];
      return model.clone().length > 0;
    }
    if (action.equals("load-library")) {
      loadLibrary();
    }
    if (action.equals("ignore-failed-load")) {
      try {
        loadLibrary();
      } catch (UnsatisfiedLinkError _) {
        callUnlinkedMethod();
      }
    }
    if (action.equals("check-model")) {
      return CheckedModel.IS_LOADED;
    }
    if (action.equals("sleep")) {
      LockSupport.parkNanos(600_000_000);
    }
    return !action.equals("initialize") || SlowModel.IS_LOADED;
  }

  /** Calls {@code name} of the C library with the argument 1, which is no valid address. */
  private static void callNativeFunction(String name) {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow(name),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG))
          .invokeExact(1L);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Loads a JNI library of the JDK that no executor uses. */
  @SuppressWarnings("restricted")
  private static void loadLibrary() {
    System.load(System.getProperty("java.home") + "/lib/" + System.mapLibraryName("prefs"));
  }

  private static native void callUnlinkedMethod();

  /** Imitates a library whose shutdown hook closes the resource that a call is using. */
  private static void failAfterShutdownHook() {
    CompletableFuture<Void> resource = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  resource.cancel(true);
                  perform("sleep");
                }));
    resource.join();
  }

  /** Makes another thread exit, with a shutdown hook that never ends. */
  private static void awaitShutdownHook() {
    CompletableFuture<Boolean> hookStart = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  hookStart.complete(true);
                  perform("block");
                }));
    Thread.ofPlatform().daemon().start(() -> perform("exit"));
    hookStart.join();
  }

  private static void computeInThreads(int threadCount, long cpuNanosPerThread) {
    Runnable work = () -> useCpuTime(cpuNanosPerThread);
    Stream.generate(() -> CompletableFuture.runAsync(work, task -> new Thread(task).start()))
        .limit(threadCount)
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Takes 640 ms of CPU time, in one thread after another. */
  private static void computeInPoolSteps() {
    try (ExecutorService pool = Executors.newFixedThreadPool(8)) {
      for (int step = 0; step < 32; step++) {
        CompletableFuture.runAsync(() -> useCpuTime(20_000_000), pool).join();
      }
    }
  }

  private static void useCpuTime(long cpuNanos) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    while (threads.getCurrentThreadCpuTime() - startNanos < cpuNanos) {
      Thread.onSpinWait();
    }
  }

  private static boolean throwFailure(RuntimeException failure) {
    throw failure;
  }

  private static boolean performInDeepStack(String action, int depth) {
    return depth == 0 ? perform(action) : performInDeepStack(action, depth - 1);
  }

  private static final class FaultyModel {
    static final boolean IS_LOADED = perform(initializerAction);
  }

  /** Its initializer takes 6 s, for which a thread that needs the class is runnable. */
  private static final class PreloadedModel {
    static final boolean IS_LOADED =
        PRELOAD_START.complete(true)
            && Collections.nCopies(10, "sleep").stream().allMatch(FaultyFunctions::perform);

    static void triggerInitializer() {}
  }

  private static final class ThreadedModel {
    static final ExecutorService EXECUTOR = startExecutor();
  }

  private static ExecutorService startExecutor() {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    CompletableFuture.runAsync(() -> {}, executor).join();
    return executor;
  }

  /** The test's directory is also the executor's cache directory. */
  private static File getModelFile() {
    return new File(new File(System.getProperty("spillway.udf-directory")).getParent(), "model");
  }

  private static final class CheckedModel {
    static final boolean IS_LOADED =
        getModelFile().exists() || throwFailure(new IllegalStateException());
  }

  private static void runCommand(String command) {
    try {
      new ProcessBuilder("sh", "-c", command).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static boolean useEndlessModel(String argument) {
    return EndlessModel.IS_LOADED;
  }

  private static final class EndlessModel {
    static final boolean IS_LOADED = perform("block");
  }

  private static final class SlowModel {
    static final boolean IS_LOADED =
        Stream.of("sleep", "sleep", "sleep").allMatch(FaultyFunctions::perform);
  }

  /** The test's jar has the first resource only for Java 17 and later, and has no library. */
  private static boolean isLikePlainJvm() {
    return FaultyFunctions.class.getResource("/versioned.txt") != null
        && ClassLoader.getSystemResource("versioned.txt") != null
        && FaultyFunctions.class.getResource("/net/jpountz/lz4/LZ4Factory.class") == null;
  }
}
