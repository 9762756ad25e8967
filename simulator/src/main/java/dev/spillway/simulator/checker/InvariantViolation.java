package dev.spillway.simulator.checker;

/** A broken promise. The message starts with the name of the checker. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be the only use of its library.
  public InvariantViolation(Class<? extends Checker> checker, String format, Object... arguments) {
    super(checker.getSimpleName() + ": " + format.formatted(arguments));
  }
}
