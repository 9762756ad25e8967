package dev.spillway.codec;

/** Bytes from a disk or a network do not match the expected format. */
public final class FormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public FormatException(String message) {
    super(message);
  }
}
