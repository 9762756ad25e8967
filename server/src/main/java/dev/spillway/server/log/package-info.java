/** Access to the node's replicated log from any thread. */
package dev.spillway.server.log;
