package dev.spillway.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A UDF that fails in the way that its argument names. */
public final class FaultyFunctions {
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
    if (action.startsWith("halt-")) {
      Runtime.getRuntime().halt(Integer.parseInt(action.substring("halt-".length())));
    }
    if (action.equals("send-sigkill")) {
      sendKillSignal();
    }
    if (action.equals("sleep")) {
      LockSupport.parkNanos(600_000_000);
    }
    return !action.equals("initialize") || SlowModel.IS_LOADED;
  }

  private static void sendKillSignal() {
    try {
      new ProcessBuilder("sh", "-c", "kill -9 " + ProcessHandle.current().pid())
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class SlowModel {
    static final boolean IS_LOADED =
        Stream.of("sleep", "sleep", "sleep").allMatch(FaultyFunctions::perform);
  }

  /** The test's jar has the first resource only for Java 17 and later, and has no library. */
  private static boolean isLikePlainJvm() {
    return FaultyFunctions.class.getResource("/versioned.txt") != null
        && ClassLoader.getSystemResource("versioned.txt") != null
        && FaultyFunctions.class.getResource("/com/google/re2j/Pattern.class") == null;
  }
}
