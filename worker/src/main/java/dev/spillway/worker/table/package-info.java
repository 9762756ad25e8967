/** Keeps the mirrors of joined tables in files, which all executors of a host map. */
package dev.spillway.worker.table;
