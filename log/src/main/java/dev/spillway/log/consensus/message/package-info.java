/** The messages between the nodes of one cluster, and their encodings. */
package dev.spillway.log.consensus.message;
