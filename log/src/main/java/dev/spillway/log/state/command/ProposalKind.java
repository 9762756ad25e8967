package dev.spillway.log.state.command;

import dev.spillway.codec.FormatException;

/**
 * One of the ordered sequences of proposals that an incarnation sends to the sequencer. A slow
 * chunk delays only the proposals behind it in its own sequence.
 */
public enum ProposalKind {
  /** Descriptors of input chunks. */
  INPUT(0),
  /** Descriptors of result chunks. */
  RESULT(1),
  /** Commands that have no chunk. */
  COMMAND(2);

  public static final int COUNT = 3;

  private static final ProposalKind[] KINDS = values();

  private final int index;

  ProposalKind(int index) {
    this.index = index;
  }

  public int getIndex() {
    return index;
  }

  static ProposalKind fromIndex(int index) {
    if (index >= COUNT) {
      throw new FormatException("unknown proposal kind " + index);
    }
    return KINDS[index];
  }
}
