package dev.spillway.worker;

import java.util.TimeZone;

/** UDFs that are deterministic on one thread, and are not thread-safe. */
public final class StatefulFunctions {
  private static Thread caller;

  private StatefulFunctions() {}

  /** Halts the process if two threads share this class. */
  public static boolean perform(String command) throws ClassNotFoundException {
    caller = caller == null ? Thread.currentThread() : caller;
    if (!caller.equals(Thread.currentThread())) {
      Runtime.getRuntime().halt(1);
    }
    switch (command) {
      case "set-time-zone" -> TimeZoneSetter.setTimeZone();
      case "load-from-system" ->
          ClassLoader.getSystemClassLoader().loadClass(StatefulFunctions.class.getName());
      case "read-resource" -> {
        if (ClassLoader.getSystemResource("versioned.txt") == null) {
          Runtime.getRuntime().halt(1);
        }
      }
      case "crash" -> throw new NoClassDefFoundError("missing");
      case "throw" -> throw new IllegalStateException("invalid command");
      default -> {}
    }
    return true;
  }

  private static final class TimeZoneSetter {
    static void setTimeZone() {
      TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    }
  }
}
