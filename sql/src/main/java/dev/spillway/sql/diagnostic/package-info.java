/** The errors of a script, and the limits on the size and time of planning it. */
package dev.spillway.sql.diagnostic;
