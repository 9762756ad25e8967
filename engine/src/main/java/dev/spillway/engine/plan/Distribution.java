package dev.spillway.engine.plan;

/** How the groups of a view are spread over key groups and result groups. */
public enum Distribution {
  /** One result group per key group. Rows are hashed by the view's distribution keys. */
  KEYED,
  /** No group key: one key group and one result group. */
  SINGLE,
  /** Overall top-k: every key group sends its candidates to one result group. */
  TOP_K
}
