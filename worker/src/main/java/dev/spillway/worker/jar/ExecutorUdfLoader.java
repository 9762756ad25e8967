package dev.spillway.worker.jar;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.WorkerMessage.TaskFailed;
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
import java.util.function.LongSupplier;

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
  private final BooleanSupplier canIsolateJars;
  private final List<String> configuredHashes;

  /** Weak, so that the static fields of a replaced version are freed with its last plan. */
  private final Map<List<String>, WeakReference<ClassLoader>> loaders = new HashMap<>();

  private final Set<FunctionDefinition> failedFunctions = new HashSet<>();
  private final InitializerFailures initializerFailures;
  private final Map<ClassKey, FailedClass> failedClasses = new HashMap<>();

  /** How often a call has used other jars than the previous one, starting with the first call. */
  private long loaderChangeCount;

  private record ClassKey(List<Path> jars, String name) {}

  /**
   * Failures are logged only while {@code isInputReal}, since warm-up input is synthetic.
   *
   * @param canIsolateJars whether the current view calls the functions of only one set of jars
   */
  public ExecutorUdfLoader(
      JarDownloader downloader, BooleanSupplier isInputReal, BooleanSupplier canIsolateJars) {
    this(downloader, isInputReal, canIsolateJars, System::nanoTime);
  }

  ExecutorUdfLoader(
      JarDownloader downloader,
      BooleanSupplier isInputReal,
      BooleanSupplier canIsolateJars,
      LongSupplier monotonicNanos) {
    this.canIsolateJars = canIsolateJars;
    initializerFailures = new InitializerFailures(monotonicNanos);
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
      loaderChangeCount++;
    }
  }

  /** An interrupt status that a function has set would fail a later call on this thread. */
  @Override
  public void finishCall() {
    var _ = Thread.interrupted();
  }

  /** The synthetic arguments of a warm-up may never reach the class that has failed. */
  @Override
  public void reportSuccess(FunctionDefinition function) {
    if (initializerFailures.hasFailures() && isInputReal.getAsBoolean()) {
      initializerFailures.recordSuccess(function.name());
    }
  }

  @Override
  public void reportFailure(FunctionDefinition function, Throwable cause) {
    checkLibraryConflict(function, cause);
    initializerFailures.checkFailure(function.name(), cause, isInputReal.getAsBoolean());
    checkFailedClass(function, cause);
    if (isInputReal.getAsBoolean() && failedFunctions.add(function)) {
      System.err.println(
          "Function "
              + function.name()
              + " failed, so its record becomes a dead letter. This executor logs only its first"
              + " failure:");
      cause.printStackTrace();
    }
  }

  /**
   * The JVM binds a JNI library to one class loader. The router then gives each set of jars its own
   * executors, which helps only if this one has run another set. A UDF that ignores the failed load
   * fails at its native method instead, so any {@link UnsatisfiedLinkError} counts, also in the
   * text of a repeated failure.
   */
  private void checkLibraryConflict(FunctionDefinition function, Throwable failure) {
    if (loaderChangeCount > 1
        && InitializerFailures.listCauses(failure).stream()
            .filter(LinkageError.class::isInstance)
            .anyMatch(cause -> cause.toString().contains(UnsatisfiedLinkError.class.getName()))
        && canIsolateJars.getAsBoolean()) {
      throw new IllegalStateException(
          "a JNI library of function %s may be %s"
              .formatted(function.name(), TaskFailed.LIBRARY_CONFLICT),
          failure);
    }
  }

  /** Ends this executor if {@code failure} is that of an initializer that would succeed now. */
  private void checkFailedClass(FunctionDefinition function, Throwable failure) {
    List<Throwable> causes = InitializerFailures.listCauses(failure);
    Optional<String> className = InitializerFailures.findClassName(causes);
    if (className.isEmpty()) {
      return;
    }
    List<Path> jars = getJarHashes(function).stream().map(downloader.cache()::getFile).toList();
    FailedClass failedClass =
        failedClasses.computeIfAbsent(
            new ClassKey(jars, className.get()),
            key ->
                new FailedClass(
                    causes,
                    () -> InitializerProbe.canInitialize(key.name(), key.jars()),
                    downloader.cache().directory().resolveSibling("initializer-restart"),
                    System::nanoTime));
    if (failedClass.hasCauseEnded()) {
      throw new LinkageError(
          "the initializer of %s failed for a cause that has ended, so a new executor repeats it"
              .formatted(className.get()),
          failure);
    }
  }
}
