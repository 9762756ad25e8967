/** The HTTP endpoint: its assembly, its route table and the dashboard files. */
package dev.spillway.server.http;
