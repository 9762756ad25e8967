package dev.spillway.worker.launcher;

import java.io.IOException;
import java.util.Map;

/**
 * Runs {@code spillway worker} in a container, a function or on another host. A launcher finds an
 * implementation with {@link java.util.ServiceLoader}, and calls it from several threads.
 */
public interface WorkerPlatform {
  /** Starts one worker with the variables of {@code environment}, whose ticket is secret. */
  WorkerHandle startWorker(Map<String, String> environment) throws IOException;
}
