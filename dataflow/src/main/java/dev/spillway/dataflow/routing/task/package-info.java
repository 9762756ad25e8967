/**
 * The work of a router: its plans, their jobs, and the tasks into which jobs are cut. {@code
 * TaskTracker} ensures that exactly one result is accepted for each record. This package knows
 * nothing of executors.
 */
package dev.spillway.dataflow.routing.task;
