/**
 * The type rules, and the built-in scalar functions. A function gets its bound operands as {@code
 * Arguments}, and returns a plan expression. Add one to the class of its topic, which {@code
 * BuiltinFunctions} registers.
 */
package dev.spillway.sql.function;
