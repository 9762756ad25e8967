/**
 * Resolves the names in scalar expressions and aggregate calls, checks their types and lowers them
 * to the plan model. Start at {@code ExpressionBinder}.
 */
package dev.spillway.sql.expression;
