package dev.spillway.worker;

import dev.spillway.worker.protocol.ExitCodes;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Makes the signals that request an exit halt this process with {@link ExitCodes#SESSION_ENDED}.
 *
 * <p>No shutdown hook runs, because a library's hook can make the current UDF call throw, which
 * makes its record a dead letter. A native {@code abort()} still ends the process with SIGABRT,
 * because the C library raises that again without the handler.
 */
final class ExitSignals {
  private static final List<String> SIGNAL_NAMES = List.of("ABRT", "TERM", "INT", "HUP");

  private static final AtomicBoolean HAS_INSTALLER = new AtomicBoolean();
  private static boolean isInstalled;
  private static volatile boolean hasReceivedSignal;

  private ExitSignals() {}

  /** Idempotent. It generates a class, for which a starting worker must not wait. */
  static void startInstallation() {
    if (!HAS_INSTALLER.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("signal-installer").start(ExitSignals::installHandlers);
    }
  }

  /** Idempotent. Returns when the handlers are installed. */
  static synchronized void installHandlers() {
    if (isInstalled) {
      return;
    }
    isInstalled = true;
    // The compiler's warning about a direct use of sun.misc cannot be suppressed.
    try {
      Class<?> signalClass = Class.forName("sun.misc.Signal");
      Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
      InvocationHandler action =
          (_, method, arguments) ->
              method.getDeclaringClass() == Object.class
                  ? method.invoke(SIGNAL_NAMES, arguments)
                  : haltProcess();
      Object handler = Proxy.newProxyInstance(null, new Class<?>[] {handlerClass}, action);
      for (String name : SIGNAL_NAMES) {
        signalClass
            .getMethod("handle", signalClass, handlerClass)
            .invoke(null, signalClass.getConstructor(String.class).newInstance(name), handler);
      }
    } catch (ReflectiveOperationException e) {
      System.err.println("This JVM does not allow handlers for " + SIGNAL_NAMES + ": " + e);
    }
  }

  /**
   * Returns whether any thread has begun an exit that runs the shutdown hooks. A flag that a hook
   * sets would race with the other hooks.
   */
  static boolean isShutdownInProgress() {
    try {
      var _ = Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException e) {
      return true;
    }
  }

  static boolean hasReceivedSignal() {
    return hasReceivedSignal;
  }

  private static Object haltProcess() {
    hasReceivedSignal = true;
    Runtime.getRuntime().halt(ExitCodes.SESSION_ENDED);
    throw new AssertionError("Runtime.halt has returned");
  }
}
