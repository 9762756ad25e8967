package dev.spillway.simulator.checker;

/** A broken promise. The message starts with the name of the invariant. */
public final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be the only use of its library.
  public InvariantViolation(String invariant, String format, Object... arguments) {
    super(invariant + ": " + format.formatted(arguments));
  }
}
