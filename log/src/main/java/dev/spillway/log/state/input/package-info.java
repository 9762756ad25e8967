/**
 * Describes the committed input of a table: its chunks and batches, its poison records, and its
 * event-time watermark.
 */
package dev.spillway.log.state.input;
