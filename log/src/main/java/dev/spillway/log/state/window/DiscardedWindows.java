package dev.spillway.log.state.window;

/**
 * What a dropped view had not published.
 *
 * @param startMillis the start of its first unpublished window
 * @param windowCount the unpublished windows that had input
 * @param recordCount the acknowledged records of those windows
 */
public record DiscardedWindows(int viewId, long startMillis, int windowCount, long recordCount) {}
