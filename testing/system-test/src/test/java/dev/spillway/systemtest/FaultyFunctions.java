package dev.spillway.systemtest;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.util.function.IntConsumer;

/** A UDF that fails in the way that its argument names, and one that never fails. */
public final class FaultyFunctions {
  private FaultyFunctions() {}

  public static boolean isPresent(String command) {
    return !command.isEmpty();
  }

  public static boolean perform(String command) {
    while (command.equals("hang")) {
      Thread.onSpinWait();
    }
    switch (command) {
      case "throw" -> throw new IllegalStateException("requested failure");
      case "exit" -> System.exit(1);
      case "halt" -> Runtime.getRuntime().halt(1);
      case "native-exit" -> exitInNativeCode();
      default -> {}
    }
    return true;
  }

  /** The JVM cannot report this, so the exit code is the only evidence. */
  @SuppressWarnings("restricted")
  private static void exitInNativeCode() {
    Linker linker = Linker.nativeLinker();
    MethodHandle exit =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("_exit"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
    MethodHandleProxies.asInterfaceInstance(IntConsumer.class, exit).accept(1);
  }
}
