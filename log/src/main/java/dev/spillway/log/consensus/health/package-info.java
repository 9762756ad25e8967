/** Measurements of the silence and slowness of other nodes. */
package dev.spillway.log.consensus.health;
