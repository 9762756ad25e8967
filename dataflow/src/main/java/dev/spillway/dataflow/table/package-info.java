/** Reads rows of keyed tables from their committed chunks. */
package dev.spillway.dataflow.table;
