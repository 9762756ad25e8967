/**
 * Converts what earlier releases stored. Only {@link dev.spillway.server.migration.Migration} is
 * called from outside.
 */
package dev.spillway.server.migration;
