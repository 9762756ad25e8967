/**
 * Decides when the definitions of a new catalog take effect for each table and view. Start at
 * {@code CatalogSwitch}.
 */
package dev.spillway.log.state.catalog;
