package dev.spillway.engine.json;

/** The text is not JSON. The decoder converts the array position to one within the record. */
final class SyntaxException extends RuntimeException {
  private static final long serialVersionUID = 1;

  final int position;

  SyntaxException(String message, int position) {
    super(message, null, false, false);
    this.position = position;
  }
}
