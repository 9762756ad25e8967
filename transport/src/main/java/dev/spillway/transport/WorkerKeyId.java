package dev.spillway.transport;

/**
 * Names a worker's key. {@code issuerId} is the random id of the process that started the worker.
 */
public record WorkerKeyId(long issuerId, WorkerIdentity identity) {}
