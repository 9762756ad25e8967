/** Sorted state that is kept outside the heap, in blocks that the caller stores. */
package dev.spillway.engine.spill;
