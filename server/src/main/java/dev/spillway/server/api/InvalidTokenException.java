package dev.spillway.server.api;

/** A signed token is refused. The message is for the client, and never contains the token. */
public final class InvalidTokenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidTokenException(String message) {
    super(message, null, false, false);
  }
}
