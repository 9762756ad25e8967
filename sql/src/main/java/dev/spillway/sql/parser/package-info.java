/** Parses a script into statements, and answers what follows from their syntax alone. */
package dev.spillway.sql.parser;
