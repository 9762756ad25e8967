/** Containers of the state machine whose scans and searches take bounded time. */
package dev.spillway.log.state.collection;
