package dev.spillway.engine.stage;

/** One of the sets of rows that a merge must have in full before it can end. */
public sealed interface StageInput {
  /** One contribution for each unit, which is what one node ingested in one slice. */
  record Units() implements StageInput {}

  /** The committed state of the merge's key group in each of the window's panes. */
  record Panes() implements StageInput {}

  /**
   * The finished groups of the view's running state at the end of a step, as far as they can be in
   * its rows.
   */
  record State() implements StageInput {}

  /** The committed groups of consecutive spans of the view's input. */
  record Segments() implements StageInput {}

  /** The groups that the view's collector has committed for the merge's step of event time. */
  record Collected() implements StageInput {}

  /** One contribution from each group of an earlier, {@link Stage.Forwarding} stage. */
  record Upstream(int stageIndex) implements StageInput {}
}
