package dev.spillway.server.api;

import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import java.util.List;

/**
 * The number of administrative changes that a cluster has committed: scripts, retention limits and
 * drains. Each change commits at one revision and creates the next, even if it changes nothing.
 */
public record Revision(long clusterId, long number) {
  private static final String SUBJECT = "administration";

  public static Revision of(SequencerState state) {
    return new Revision(state.getClusterId(), state.getRevision(SUBJECT));
  }

  /** Returns a command that applies {@code change} only if this revision is still the current. */
  public Command guard(Command change) {
    return new Command.ApplyAtRevision(SUBJECT, number, List.of(change));
  }

  public Revision getNext() {
    return new Revision(clusterId, number + 1);
  }
}
