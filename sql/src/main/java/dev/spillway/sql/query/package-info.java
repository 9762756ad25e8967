/**
 * Binds the query of a view: its sources, joins, windows, aggregation and ranking. {@code
 * QueryBinder} walks the syntax tree, and {@code ViewBuilder} collects the operators.
 */
package dev.spillway.sql.query;
