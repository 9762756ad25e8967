package dev.spillway.worker.jar;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.worker.protocol.ExitCodes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads functions for one executor, on its task thread.
 *
 * <p>A function sees the JDK and its own jars, as in a plain JVM, and none of the executor's
 * libraries.
 */
public final class ExecutorUdfLoader implements UdfLoader {
  /** Lists the jar hashes, separated by commas, for functions that are not pinned to any. */
  public static final String CONFIGURED_JARS_PROPERTY = "spillway.udf-hashes";

  private final JarDownloader downloader;
  private final BooleanSupplier failureFilter;
  private final List<String> configuredHashes;
  private final @Nullable SharedProcess sharedProcess;
  private @Nullable ClassLoader sharedSystemLoader;

  /** Weak, so that the static fields of a replaced version are freed with its last plan. */
  private final Map<List<String>, WeakReference<ClassLoader>> loaders = new HashMap<>();

  private final Set<FunctionDefinition> failedFunctions = new HashSet<>();

  /**
   * Creates a loader that has loaded nothing.
   *
   * @param failureFilter is called for each exception of a function, and returns false to ignore
   *     it, as for synthetic input
   * @param sharedProcess null if no other executor runs in this process
   */
  public ExecutorUdfLoader(
      JarDownloader downloader,
      BooleanSupplier failureFilter,
      @Nullable SharedProcess sharedProcess) {
    this.sharedProcess = sharedProcess;
    this.failureFilter = failureFilter;
    this.downloader = downloader;
    String hashes = System.getProperty(CONFIGURED_JARS_PROPERTY, "");
    configuredHashes = hashes.isEmpty() ? List.of() : List.of(hashes.split(",", -1));
  }

  @Override
  public ClassLoader getClassLoader(FunctionDefinition function) {
    try {
      ClassLoader ownLoader = getOwnLoader(getJarHashes(function));
      ClassLoader commonLoader =
          sharedProcess == null ? null : sharedProcess.findCommonLoader(function.className());
      return commonLoader == null ? ownLoader : commonLoader;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ClassLoader getOwnLoader(List<String> hashes) throws IOException {
    WeakReference<ClassLoader> reference = loaders.get(hashes);
    ClassLoader loader = reference == null ? null : reference.get();
    if (loader == null) {
      UdfInitializers.observeNewThreads();
      List<Path> files = downloader.downloadJars(hashes);
      if (sharedProcess != null) {
        sharedSystemLoader = sharedProcess.getSystemLoader(files);
      }
      loader = new VerifyingClassLoader(files, ExecutorUdfLoader::haltForDamage, this::checkClass);
      loaders.put(hashes, new WeakReference<>(loader));
    }
    return loader;
  }

  private void checkClass(String name, byte[] classFile) {
    if (sharedProcess != null) {
      sharedProcess.checkClass(name, classFile);
    }
  }

  private List<String> getJarHashes(FunctionDefinition function) {
    return function.jarHashes().isEmpty() ? configuredHashes : function.jarHashes();
  }

  /** An exception would make a valid record a dead letter. The next executor repairs the jar. */
  static void haltForDamage(String description) {
    System.err.println("This executor exits, because " + description);
    Runtime.getRuntime().halt(ExitCodes.SESSION_ENDED);
  }

  /** Libraries find services and resources through the context or the system class loader. */
  @Override
  public void prepareCall(ClassLoader classLoader) {
    Thread.currentThread().setContextClassLoader(classLoader);
    ClassLoader systemLoader = sharedSystemLoader == null ? classLoader : sharedSystemLoader;
    if (!systemLoader.equals(ClassLoader.getSystemClassLoader())) {
      SystemClassLoader.replaceWith(systemLoader);
    }
  }

  /** An interrupt status that a function has set would fail a later call on this thread. */
  @Override
  public void finishCall() {
    var _ = Thread.interrupted();
  }

  /**
   * Rethrows the errors that depend on this process, also if the function has wrapped them. In a
   * shared process, any other failure throws {@link UnconfirmedFailureException}.
   */
  @Override
  public void reportFailure(FunctionDefinition function, Throwable cause) {
    Optional<Error> processError =
        UdfFailures.findLoadingError(cause).or(() -> UdfFailures.findOutOfMemoryError(cause));
    if (processError.isPresent()) {
      throw processError.get();
    }
    if (!failureFilter.getAsBoolean()) {
      return;
    }
    if (sharedProcess != null) {
      sharedProcess.reportFailedCall();
      throw new UnconfirmedFailureException(function.name(), cause);
    }
    if (failedFunctions.add(function)) {
      System.err.println(
          "Function "
              + function.name()
              + " failed, so its record becomes a dead letter. This executor logs only its first"
              + " failure:");
      cause.printStackTrace();
    }
  }
}
