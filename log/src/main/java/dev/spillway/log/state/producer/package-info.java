/**
 * Decides whether a batch is new, a duplicate or refused, so that a retry commits once. Start at
 * {@code Deduplication}.
 */
package dev.spillway.log.state.producer;
