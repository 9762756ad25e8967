package dev.spillway.engine.plan;

/** Names what a table or view produces. Tables and views draw their ids from one sequence. */
public sealed interface OutputId {
  /** The groups and result rows of a view. */
  record Rows(int viewId) implements OutputId {
    @Override
    public int definitionId() {
      return viewId;
    }
  }

  /** The records that a whole table has rejected, or those that failed in one view only. */
  record DeadLetters(int definitionId) implements OutputId {}

  /** Returns the id of the table or view. */
  int definitionId();

  /** Returns the number that stands for this output in partials and in all stored formats. */
  default int encode() {
    return this instanceof DeadLetters ? encodeDeadLetters(definitionId()) : definitionId();
  }

  /** Returns the encoded id of the dead letters of a table or view. */
  static int encodeDeadLetters(int definitionId) {
    return -definitionId;
  }

  static boolean isDeadLetters(int encodedId) {
    return encodedId < 0;
  }

  static boolean isRows(int encodedId) {
    return encodedId > 0;
  }

  static OutputId decode(int encodedId) {
    return isDeadLetters(encodedId) ? new DeadLetters(-encodedId) : new Rows(encodedId);
  }
}
