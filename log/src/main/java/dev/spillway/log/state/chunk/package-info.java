/** The committed chunks, their replicas, and the holds and jars that keep them from deletion. */
package dev.spillway.log.state.chunk;
