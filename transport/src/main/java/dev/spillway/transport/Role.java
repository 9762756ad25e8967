package dev.spillway.transport;

/** The kind of process at one end of an internal connection. */
public enum Role {
  NODE,
  LAUNCHER,
  WORKER,

  /** A worker that has yet to exchange its single-use ticket for a credential. */
  TICKET_HOLDER
}
