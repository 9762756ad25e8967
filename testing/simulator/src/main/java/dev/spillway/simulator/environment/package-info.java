/**
 * Simulated implementations of the transport interfaces: time, threads, network and disks. All of
 * them run on the caller's thread and draw from a seeded generator.
 */
package dev.spillway.simulator.environment;
