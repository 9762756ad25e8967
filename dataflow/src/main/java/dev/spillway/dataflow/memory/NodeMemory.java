package dev.spillway.dataflow.memory;

import dev.spillway.transport.Scheduler;

/**
 * What the stages of one incarnation share to stay within the heap.
 *
 * @param pool counts the state that lasts until a result commits
 * @param readBudget limits the blocks and panes that are requested and have not arrived
 * @param endBudget limits the merges that encode spilled groups or large rows at once
 */
public record NodeMemory(
    MemoryPool pool, SpillArea spillArea, MemoryBudget readBudget, MemoryBudget endBudget) {
  /** The pool spills above {@code poolBytes}, and each budget is a part of {@code workBytes}. */
  public static NodeMemory create(
      long poolBytes, long workBytes, SpillArea spillArea, Scheduler mainLoop) {
    return new NodeMemory(
        new MemoryPool(poolBytes, mainLoop),
        spillArea,
        new MemoryBudget(workBytes / 2),
        new MemoryBudget(workBytes));
  }
}
