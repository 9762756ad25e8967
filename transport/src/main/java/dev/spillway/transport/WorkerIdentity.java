package dev.spillway.transport;

/** The executor process that a worker credential was created for. */
public record WorkerIdentity(long workerId, boolean isResident) {
  @Override
  public String toString() {
    return (isResident ? "resident executor " : "worker ") + workerId;
  }
}
