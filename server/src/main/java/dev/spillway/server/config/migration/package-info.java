/** Reads the files that earlier releases kept beside a data directory. */
package dev.spillway.server.config.migration;
