package dev.spillway.worker.jar;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the UDFs of the workers in one process apart. Thread-safe.
 *
 * <p>Each worker has its own class loader, and so its own static fields. A class that could reach
 * another worker's state in some other way is reported before it is defined, so none of its code
 * runs. Only the functions of a jar that declares itself thread-safe share one class loader, and
 * with it their initialization, memory and compiled code. See journal/worker-threads.md.
 */
public final class SharedProcess {
  /** In the manifest of the jar with a function's class. */
  private static final String THREAD_SAFE_ATTRIBUTE = "Spillway-Thread-Safe";

  private final ConflictHandler handler;
  private List<Path> jars = List.of();
  private @Nullable ClassLoader systemLoader;
  private @Nullable VerifyingClassLoader commonLoader;

  /** Ends the process, unless its results are discarded anyway. */
  public interface ConflictHandler {
    /**
     * Receives the reason why the UDFs need a process per worker.
     *
     * @param isPermanent whether the cause is in the jars, and so recurs in each process
     */
    void handleConflict(String reason, boolean isPermanent);

    /** Learns that a worker ends with an {@link UnconfirmedFailureException}. */
    default void handleFailedCall() {}
  }

  public SharedProcess(ConflictHandler handler) {
    this.handler = handler;
  }

  void reportFailedCall() {
    handler.handleFailedCall();
  }

  void checkClass(String name, byte[] classFile) {
    String use = ProcessStateUse.findUse(classFile);
    if (use != null) {
      handler.handleConflict("the class " + name + " " + use, true);
    }
  }

  /**
   * Returns the system class loader for the functions of {@code files}. All workers see it, so it
   * serves their resources, but none of their classes.
   */
  synchronized ClassLoader getSystemLoader(List<Path> files) throws IOException {
    if (systemLoader == null) {
      jars = files;
      systemLoader =
          new VerifyingClassLoader(
              files,
              ExecutorUdfLoader::haltForDamage,
              (name, _) ->
                  handler.handleConflict(name + " is loaded by the system class loader", true));
    } else if (!jars.equals(files)) {
      handler.handleConflict("its workers need two different sets of UDF jars", false);
    }
    return systemLoader;
  }

  /**
   * Returns the loader that all workers use for the function class {@code className}, or null if
   * each needs its own. Requires {@link #getSystemLoader} for the function's jars.
   */
  synchronized @Nullable ClassLoader findCommonLoader(String className) throws IOException {
    if (commonLoader == null) {
      commonLoader = new VerifyingClassLoader(jars, ExecutorUdfLoader::haltForDamage, (_, _) -> {});
    }
    return Boolean.parseBoolean(commonLoader.findManifestValue(className, THREAD_SAFE_ATTRIBUTE))
        ? commonLoader
        : null;
  }
}
