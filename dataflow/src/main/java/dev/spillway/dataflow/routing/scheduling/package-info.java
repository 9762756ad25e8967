/**
 * Decides when a task is cut, where it runs, and when it gets another attempt. Start at {@code
 * Dispatcher}. These decisions affect only the delay, never a result.
 */
package dev.spillway.dataflow.routing.scheduling;
