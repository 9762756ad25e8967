/**
 * Applies DDL statements to a catalog, compiles the views that depend on a change again, and
 * explains plans. Start at {@code CatalogEditor}.
 */
package dev.spillway.sql.catalog;
