package dev.spillway.worker.jar;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.worker.protocol.ExitCodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Loads functions in an executor process, on its task thread.
 *
 * <p>A function sees the JDK and its own jars, as in a plain JVM, and none of the executor's
 * libraries.
 */
public final class ExecutorUdfLoader implements UdfLoader {
  /** Lists the jar hashes, separated by commas, for functions that are not pinned to any. */
  public static final String CONFIGURED_JARS_PROPERTY = "spillway.udf-hashes";

  private final JarDownloader downloader;
  private final BooleanSupplier isInputReal;
  private final List<String> configuredHashes;

  /** Weak, so that the static fields of a replaced version are freed with its last plan. */
  private final Map<List<String>, WeakReference<ClassLoader>> loaders = new HashMap<>();

  private final Set<FunctionDefinition> failedFunctions = new HashSet<>();

  /** Failures are logged only while {@code isInputReal}, since warm-up input is synthetic. */
  public ExecutorUdfLoader(JarDownloader downloader, BooleanSupplier isInputReal) {
    this.isInputReal = isInputReal;
    this.downloader = downloader;
    String hashes = System.getProperty(CONFIGURED_JARS_PROPERTY, "");
    configuredHashes = hashes.isEmpty() ? List.of() : List.of(hashes.split(",", -1));
  }

  @Override
  public ClassLoader getClassLoader(FunctionDefinition function) {
    List<String> hashes = getJarHashes(function);
    WeakReference<ClassLoader> reference = loaders.get(hashes);
    ClassLoader loader = reference == null ? null : reference.get();
    if (loader == null) {
      UdfInitializers.observeNewThreads();
      try {
        loader =
            new VerifyingClassLoader(
                downloader.downloadJars(hashes), ExecutorUdfLoader::haltForDamage);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      loaders.put(hashes, new WeakReference<>(loader));
    }
    return loader;
  }

  private List<String> getJarHashes(FunctionDefinition function) {
    return function.jarHashes().isEmpty() ? configuredHashes : function.jarHashes();
  }

  /** An exception would make a valid record a dead letter. The next executor repairs the jar. */
  private static void haltForDamage(String description) {
    System.err.println("This executor exits, because " + description);
    Runtime.getRuntime().halt(ExitCodes.SESSION_ENDED);
  }

  /** Libraries find services and resources through the context or the system class loader. */
  @Override
  public void prepareCall(ClassLoader classLoader) {
    Thread.currentThread().setContextClassLoader(classLoader);
    if (!classLoader.equals(ClassLoader.getSystemClassLoader())) {
      SystemClassLoader.replaceWith(classLoader);
    }
  }

  /** An interrupt status that a function has set would fail a later call on this thread. */
  @Override
  public void finishCall() {
    var _ = Thread.interrupted();
  }

  /** Rethrows the errors that depend on this process, also if the function has wrapped them. */
  @Override
  public void reportFailure(FunctionDefinition function, Throwable cause) {
    Optional<Error> processError =
        UdfFailures.findLoadingError(cause).or(() -> UdfFailures.findOutOfMemoryError(cause));
    if (processError.isPresent()) {
      throw processError.get();
    }
    if (isInputReal.getAsBoolean() && failedFunctions.add(function)) {
      System.err.println(
          "Function "
              + function.name()
              + " failed, so its record becomes a dead letter. This executor logs only its first"
              + " failure:");
      cause.printStackTrace();
    }
  }
}
