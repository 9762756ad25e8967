package dev.spillway.simulator.environment;

/** Unwinds the current task of a process that has ended in the middle of a disk operation. */
final class ProcessExitError extends Error {
  private static final long serialVersionUID = 1;

  ProcessExitError(SimulatedProcess process) {
    super(process + " has exited", null, false, false);
  }
}
