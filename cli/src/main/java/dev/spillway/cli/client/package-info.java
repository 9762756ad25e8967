/** Commands that talk to a running cluster through its HTTP interface. */
package dev.spillway.cli.client;
