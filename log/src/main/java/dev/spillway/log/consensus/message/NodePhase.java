package dev.spillway.log.consensus.message;

/** The stage of a node's process. It decides whether the node should be given work. */
public enum NodePhase {
  WARMING_UP,
  READY,
  TERMINATING
}
