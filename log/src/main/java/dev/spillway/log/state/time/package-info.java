/**
 * The intervals of the cluster's time that are not ordinary: jumps of the clock, and history that a
 * restore has lost.
 */
package dev.spillway.log.state.time;
