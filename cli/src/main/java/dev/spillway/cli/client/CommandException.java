package dev.spillway.cli.client;

/** A failure that ends a command with one message and a documented exit code. */
class CommandException extends Exception {
  private static final long serialVersionUID = 1L;

  static final int EXIT_REJECTED = 1;
  static final int EXIT_INVALID_INPUT = 2;
  static final int EXIT_UNAVAILABLE = 3;

  private final int exitCode;

  /** A node has answered 413. */
  static final class TooLargeException extends CommandException {
    private static final long serialVersionUID = 1L;

    TooLargeException(String message) {
      super(EXIT_REJECTED, message);
    }
  }

  CommandException(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  int getExitCode() {
    return exitCode;
  }

  /** Returns the same failure with {@code suffix} appended to its message. */
  CommandException withSuffix(String suffix) {
    return new CommandException(exitCode, getMessage() + suffix);
  }
}
