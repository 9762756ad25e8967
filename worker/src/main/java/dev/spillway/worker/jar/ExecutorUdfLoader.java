package dev.spillway.worker.jar;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.UdfLoader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Loads functions in an executor process, on its task thread.
 *
 * <p>Only classes on the process's class path are in the AOT cache, so the launcher puts the jars
 * of the deployed functions there. A function with other jars gets a loader of its own, with the
 * same libraries in the same order, and so the same behavior.
 */
public final class ExecutorUdfLoader implements UdfLoader {
  private final JarDownloader downloader;
  private final BooleanSupplier isInputReal;
  private final List<Path> libraries = new ArrayList<>();
  private final List<Path> classPathJars = new ArrayList<>();

  /** Weak, so that the static fields of a replaced version are freed with its last plan. */
  private final Map<List<String>, WeakReference<ClassLoader>> loaders = new HashMap<>();

  private final Set<FunctionDefinition> failedFunctions = new HashSet<>();

  /** Failures are logged only while {@code isInputReal}, since warm-up input is synthetic. */
  public ExecutorUdfLoader(JarDownloader downloader, BooleanSupplier isInputReal) {
    this.isInputReal = isInputReal;
    this.downloader = downloader;
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path path = Path.of(entry);
      if (!path.startsWith(downloader.cache().directory())) {
        libraries.add(path);
      } else if (Files.exists(path)) {
        classPathJars.add(path);
      }
    }
  }

  @Override
  public ClassLoader getClassLoader(FunctionDefinition function) {
    List<String> hashes = function.jarHashes();
    if (hashes.isEmpty()
        || hashes.stream().map(downloader.cache()::getFile).toList().equals(classPathJars)) {
      return ClassLoader.getSystemClassLoader();
    }
    WeakReference<ClassLoader> reference = loaders.get(hashes);
    ClassLoader loader = reference == null ? null : reference.get();
    if (loader == null) {
      try {
        List<Path> classPath = new ArrayList<>(libraries);
        classPath.addAll(downloader.downloadJars(hashes));
        loader = JarCache.createClassLoader(classPath);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      loaders.put(hashes, new WeakReference<>(loader));
    }
    return loader;
  }

  /** Libraries find services and resources through the context class loader. */
  @Override
  public void prepareCall(ClassLoader classLoader) {
    Thread.currentThread().setContextClassLoader(classLoader);
  }

  @Override
  public void reportFailure(FunctionDefinition function, Throwable cause) {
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
