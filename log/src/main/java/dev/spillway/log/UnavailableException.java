package dev.spillway.log;

/** This node cannot learn the outcome of a request. The request may still take effect. */
public class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message, null, false, false);
  }
}
