package dev.spillway.engine.plan;

/** Supplies the code of user-defined functions, and learns of their failures. */
@FunctionalInterface
public interface UdfLoader {
  /** Returns a loader of the jars to which {@code function} is pinned. It may block. */
  ClassLoader getClassLoader(FunctionDefinition function);

  /** Called before each call, on its thread, with the result of {@link #getClassLoader}. */
  default void prepareCall(ClassLoader classLoader) {}

  /** Called after each call, on its thread. */
  default void finishCall() {}

  /** Called for each call that throws {@code cause}. It throws if the record is not at fault. */
  default void reportFailure(FunctionDefinition function, Throwable cause) {}
}
