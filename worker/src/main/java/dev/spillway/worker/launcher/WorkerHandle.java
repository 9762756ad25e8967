package dev.spillway.worker.launcher;

import java.util.concurrent.CompletableFuture;

/**
 * Controls a started worker.
 *
 * @param exit completes, normally or not, when the worker has ended or has failed to start, or with
 *     {@link #DETACHED} when the platform has accepted the request and will report no more
 * @param terminator ends the worker; it must not block or throw
 */
public record WorkerHandle(CompletableFuture<?> exit, Runnable terminator) {
  /** The launcher then learns of the worker's end from the nodes. */
  public static final Object DETACHED = new Object();
}
