/**
 * The merges that turn partial aggregates into results, with one class for each kind. A {@link
 * dev.spillway.engine.stage.Stage} says what is computed from what. The log and the dataflow decide
 * where and when, in the same way for all kinds.
 */
package dev.spillway.engine.stage;
