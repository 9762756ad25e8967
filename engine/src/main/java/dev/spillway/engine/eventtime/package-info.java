/** What executors and merges tell the sequencer about the event times of their records. */
package dev.spillway.engine.eventtime;
