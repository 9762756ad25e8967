package dev.spillway.server.api;

/**
 * What a client requires of the state to which its administrative change applies. A method throws
 * to refuse the change, and its exception fails the change's future.
 */
public interface Precondition {
  /** For a node's own changes. */
  Precondition NONE =
      new Precondition() {
        @Override
        public void checkRevision(Revision revision) {}

        @Override
        public void checkDeletion(String description) {}
      };

  /** Called before each attempt, which commits at {@code revision} or not at all. */
  void checkRevision(Revision revision);

  /** Called if the change deletes data, with a phrase such as "DROP VIEW sales". */
  void checkDeletion(String description);
}
