package dev.spillway.simulator.checker;

/** A broken promise. The message starts with the name of the invariant or of its checker. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation would be the only use of its library.
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  public InvariantViolation(String invariant, String format, Object... arguments) {
    super(invariant + ": " + format.formatted(arguments));
  }

  InvariantViolation(Class<? extends Checker> checker, String format, Object... arguments) {
    this(checker.getSimpleName(), format, arguments);
  }
}
