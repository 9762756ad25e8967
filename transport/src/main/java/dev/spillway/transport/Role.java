package dev.spillway.transport;

/** The kind of process at one end of an internal connection. */
public enum Role {
  NODE,
  LAUNCHER,
  WORKER
}
