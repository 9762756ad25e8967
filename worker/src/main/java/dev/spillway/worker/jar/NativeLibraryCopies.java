package dev.spillway.worker.jar;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractMap;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets several versions of a UDF load the same JNI library. The JVM binds a library's path to one
 * class loader, so each further loader gets a copy of the file, with its own static variables.
 *
 * <p>{@code System.load} has no extension point. This map replaces the one in which the JDK looks
 * for a loader's own libraries, just before it refuses those of another loader.
 */
final class NativeLibraryCopies extends AbstractMap<String, Object> {
  private final Map<String, Object> librariesByPath = new ConcurrentHashMap<>();
  private final Map<String, String> copiesByPath = new ConcurrentHashMap<>();
  private final ClassLoader loader;
  private final Path directory;

  /** The JDK's object that loads libraries for {@link #loader}. */
  private final Object registry;

  private final Method loadMethod;

  /** The libraries of all loaders. */
  private final Collection<?> loadedPaths;

  private NativeLibraryCopies(ClassLoader loader, Path directory)
      throws ReflectiveOperationException {
    this.loader = loader;
    this.directory = directory;
    // Core reflection hides the fields of ClassLoader.
    registry =
        MethodHandles.privateLookupIn(ClassLoader.class, MethodHandles.lookup())
            .findVarHandle(
                ClassLoader.class,
                "libraries",
                Class.forName("jdk.internal.loader.NativeLibraries"))
            .get(loader);
    loadedPaths = (Collection<?>) findField(registry.getClass(), "loadedLibraryNames").get(null);
    loadMethod = registry.getClass().getMethod("loadLibrary", Class.class, File.class);
  }

  /** Requires a {@code loader} without libraries. Each copy is briefly in {@code directory}. */
  static void install(ClassLoader loader, Path directory) {
    try {
      NativeLibraryCopies copies = new NativeLibraryCopies(loader, directory);
      findField(copies.registry.getClass(), "libraries").set(copies.registry, copies);
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      System.err.println("Only one version of a UDF can load each JNI library: " + e);
    }
  }

  @Override
  public @Nullable Object get(Object key) {
    String path = key.toString();
    Object library = librariesByPath.get(copiesByPath.getOrDefault(path, path));
    return library == null && loadedPaths.contains(path) ? loadCopy(path) : library;
  }

  @Override
  public @Nullable Object put(String path, Object library) {
    return librariesByPath.put(path, library);
  }

  @Override
  public Set<Entry<String, Object>> entrySet() {
    return librariesByPath.entrySet();
  }

  private @Nullable Object loadCopy(String path) {
    try {
      // The library's JNI_OnLoad can run an initializer that loads it again.
      String loadingCopy = copiesByPath.get(path);
      if (loadingCopy != null && Files.exists(Path.of(loadingCopy))) {
        return loadFile(Path.of(loadingCopy));
      }
      Path copy = Files.createTempFile(directory, "native", ".so").toRealPath();
      try {
        try (OutputStream output = Files.newOutputStream(copy)) {
          Files.copy(Path.of(path), output);
        }
        copiesByPath.put(path, copy.toString());
        return loadFile(copy);
      } finally {
        Files.deleteIfExists(copy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy the native library " + path, e);
    }
  }

  private @Nullable Object loadFile(Path file) {
    Class<?> caller =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(
                frames ->
                    frames
                        .map(StackWalker.StackFrame::getDeclaringClass)
                        .filter(type -> loader.equals(type.getClassLoader()))
                        .findFirst())
            .orElseThrow();
    try {
      return loadMethod.invoke(registry, caller, file.toFile());
    } catch (InvocationTargetException | IllegalAccessException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IllegalStateException("cannot load the native library " + file, e);
    }
  }

  private static Field findField(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
