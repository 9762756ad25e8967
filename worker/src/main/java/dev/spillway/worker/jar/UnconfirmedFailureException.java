package dev.spillway.worker.jar;

/**
 * Ends a task whose UDF call has thrown in a process with several workers. Another worker may be
 * the cause, so only an executor with a process of its own can make the record a dead letter.
 */
public final class UnconfirmedFailureException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnconfirmedFailureException(String functionName, Throwable cause) {
    super("function " + functionName + " threw " + cause + " in a shared process", cause);
  }
}
