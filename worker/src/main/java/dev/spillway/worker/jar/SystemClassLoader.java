package dev.spillway.worker.jar;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * Replaces the loader behind {@link ClassLoader#getSystemClassLoader} and {@link
 * ClassLoader#getSystemResource}. The property java.system.class.loader cannot do this, because it
 * names one loader for the life of the process, and each set of jars needs its own.
 */
final class SystemClassLoader {
  private static final VarHandle FIELD = findField();

  private SystemClassLoader() {}

  static void replaceWith(ClassLoader loader) {
    FIELD.setVolatile(loader);
  }

  private static VarHandle findField() {
    try {
      return MethodHandles.privateLookupIn(ClassLoader.class, MethodHandles.lookup())
          .findStaticVarHandle(ClassLoader.class, "scl", ClassLoader.class);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "an executor needs --add-opens=java.base/java.lang=ALL-UNNAMED", e);
    }
  }
}
