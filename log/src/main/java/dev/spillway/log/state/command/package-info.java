/**
 * The content of a log entry: the commands, the values that they carry, and their encoding. All of
 * it is immutable, and part of the entry format.
 */
package dev.spillway.log.state.command;
