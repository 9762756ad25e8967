package dev.spillway.log.state;

/**
 * Why {@code spillway init} has no effect.
 *
 * @param isRetriable whether the same request may succeed once more seeds have started
 */
public record InitRefusal(String reason, boolean isRetriable) {}
