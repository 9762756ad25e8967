package dev.spillway.worker.launcher;

import java.util.concurrent.CompletableFuture;

/**
 * Controls a started worker.
 *
 * @param exit completes, normally or not, when the worker has ended or has failed to start
 * @param terminator ends the worker; it must not block or throw
 */
public record WorkerHandle(CompletableFuture<?> exit, Runnable terminator) {}
