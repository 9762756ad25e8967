/**
 * The unpublished work of each output: slices, panes, windows and the segments of long state. Start
 * at {@code OutputProgress}, which holds them for one output, and at {@code PendingInterval}.
 */
package dev.spillway.log.state.window;
