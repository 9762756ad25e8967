package dev.spillway.systemtest;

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
      default -> {}
    }
    return true;
  }
}
