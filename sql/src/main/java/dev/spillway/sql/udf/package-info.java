/** Finds the Java methods behind CREATE FUNCTION, and types their calls. It runs no user code. */
package dev.spillway.sql.udf;
