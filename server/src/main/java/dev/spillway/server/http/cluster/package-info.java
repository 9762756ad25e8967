/** Status, catalog, DDL and metrics. */
package dev.spillway.server.http.cluster;
