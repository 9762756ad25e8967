/**
 * The running state of long windows in a node's memory. It is a cache of each view's {@link
 * dev.spillway.log.state.window.StateLog}, kept by the owner and the standby of each key group.
 */
package dev.spillway.dataflow.running;
