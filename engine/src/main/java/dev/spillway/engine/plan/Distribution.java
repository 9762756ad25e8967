package dev.spillway.engine.plan;

/** How the groups of a view are spread over key groups and result groups. */
public enum Distribution {
  /** One result group per key group. */
  KEYED,
  /** No group key: one key group and one result group. */
  SINGLE,
  /** Overall top-k: every key group sends its candidates to one result group. */
  TOP_K,
  /**
   * Every key group sends the candidates of each top-k partition to that partition's result group.
   */
  PARTITIONED_TOP_K;

  /** Returns whether the key groups produce candidates, which a second stage ranks. */
  public boolean isRanked() {
    return this == TOP_K || this == PARTITIONED_TOP_K;
  }

  public int getResultGroupCount(int keyGroupCount) {
    return this == SINGLE || this == TOP_K ? 1 : keyGroupCount;
  }
}
