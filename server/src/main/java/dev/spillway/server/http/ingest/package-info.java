/** Turns a request of JSON events into one record batch of the log. */
package dev.spillway.server.http.ingest;
