package dev.spillway.dataflow.memory;

import dev.spillway.transport.Scheduler;

/**
 * What the stages of one incarnation share to stay within the heap.
 *
 * @param pool counts the state that lasts until a result commits
 * @param statePool counts running state, by view instead of by table. It is apart, so that a burst
 *     does not move that state to the disk, and large state does not move the windows there
 * @param readBudget limits the blocks and panes that are requested and have not arrived
 * @param endBudget limits the merges that encode spilled groups or large rows at once
 * @param packBudget limits the chunks that compactions hold outside a table
 * @param lookupBudget limits the keys that merges are looking up in keyed tables
 */
public record NodeMemory(
    MemoryPool pool,
    MemoryPool statePool,
    SpillArea spillArea,
    MemoryBudget readBudget,
    MemoryBudget endBudget,
    MemoryBudget packBudget,
    MemoryBudget lookupBudget) {
  /**
   * Each kind of work that only loads or copies stored data gets this share of the memory limit.
   */
  private static final int LOAD_DIVISOR = 5;

  /** Returns the budget of one such kind of work. */
  public static long getLoadBytes(long workBytes) {
    return workBytes / LOAD_DIVISOR;
  }

  /**
   * The pools spill above {@code poolBytes} and {@code stateBytes}, and each budget is a part of
   * {@code workBytes}.
   */
  public static NodeMemory create(
      long poolBytes, long stateBytes, long workBytes, SpillArea spillArea, Scheduler mainLoop) {
    return new NodeMemory(
        new MemoryPool(poolBytes, mainLoop),
        new MemoryPool(stateBytes, mainLoop),
        spillArea,
        new MemoryBudget(workBytes / 2),
        new MemoryBudget(workBytes),
        new MemoryBudget(getLoadBytes(workBytes)),
        new MemoryBudget(getLoadBytes(workBytes)));
  }
}
