/** Serves published results as JSON and as server-sent events. */
package dev.spillway.server.http.results;
