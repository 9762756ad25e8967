package dev.spillway.log;

/**
 * The sequencer's leader, as one node knows it.
 *
 * @param nodeId -1 before the first contact
 * @param term rises with each change of leader
 */
public record Leadership(int nodeId, int term) {}
