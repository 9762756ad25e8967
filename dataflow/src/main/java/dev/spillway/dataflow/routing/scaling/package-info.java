/**
 * Decides how many workers a router needs, and starts and retires them. {@code Scaler} computes the
 * target from measurements, {@code WorkerFleet} applies it, and {@code Launches} selects the hosts.
 */
package dev.spillway.dataflow.routing.scaling;
