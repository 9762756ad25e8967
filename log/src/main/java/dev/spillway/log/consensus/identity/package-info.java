/**
 * Which cluster a node belongs to: discovery, {@code spillway init}, a forced recovery, and the
 * filter that keeps clusters apart.
 */
package dev.spillway.log.consensus.identity;
