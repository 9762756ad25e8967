package dev.spillway.server.catalog;

import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.worker.jar.JarCache;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * The UDF jars of one planning run. A new function is pinned to the content that the configured
 * jars have now, and an existing one is read from the jars to which it is pinned.
 */
final class PlannerJars implements AutoCloseable {
  private final List<Path> configuredJars;
  private final JarCache cache;
  private final JarCache.Source cluster;
  private final Map<List<String>, URLClassLoader> loaders = new HashMap<>();
  private @Nullable List<String> configuredHashes;

  PlannerJars(List<Path> configuredJars, JarCache cache, JarCache.Source cluster) {
    this.configuredJars = configuredJars;
    this.cache = cache;
    this.cluster = cluster;
  }

  SqlPlanner createPlanner() {
    return new SqlPlanner(this::getClassLoader, this::importConfiguredJars);
  }

  @Override
  public void close() {
    try {
      for (URLClassLoader loader : loaders.values()) {
        loader.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> importConfiguredJars() {
    try {
      if (configuredHashes == null) {
        List<String> hashes = cache.importJars(configuredJars);
        for (int index = 0; index < hashes.size(); index++) {
          checkArchive(configuredJars.get(index), cache.getFile(hashes.get(index)));
        }
        configuredHashes = hashes;
      }
      return configuredHashes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A class loader would skip an empty or truncated jar, and the log cannot store an empty one. */
  private static void checkArchive(Path source, Path copy) throws IOException {
    try {
      new ZipFile(copy.toFile()).close();
    } catch (ZipException e) {
      throw new SqlException(
          "%s in sql.udf-jars is not a valid jar: %s".formatted(source, e.getMessage()));
    }
  }

  private ClassLoader getClassLoader(FunctionDefinition function) {
    return loaders.computeIfAbsent(
        function.jarHashes().isEmpty() ? importConfiguredJars() : function.jarHashes(),
        hashes -> {
          try {
            return JarCache.createClassLoader(cache.fetchJars(hashes, cluster));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
