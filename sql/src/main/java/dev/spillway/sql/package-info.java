/**
 * Compiles SQL scripts into catalog changes. Start at {@code SqlPlanner}.
 *
 * <p>Each subpackage uses only earlier ones: {@code diagnostic}, {@code parser}, {@code function},
 * {@code udf}, {@code expression}, {@code query} and {@code catalog}. A script passes them in
 * another order: it is parsed, {@code catalog} applies each statement, and {@code query} and {@code
 * expression} bind its parts.
 */
package dev.spillway.sql;
