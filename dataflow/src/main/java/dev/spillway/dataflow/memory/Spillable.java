package dev.spillway.dataflow.memory;

/** State that a {@link MemoryPool} can move to the disk. */
@FunctionalInterface
public interface Spillable {
  /**
   * Writes the state to a {@link SpillFile}, frees it, and reports the new size to its account. It
   * runs on the executor of that account, or inside a call of the account by that executor.
   *
   * @return false, with the state unchanged, if the disk has no space or fails
   */
  boolean trySpill();
}
