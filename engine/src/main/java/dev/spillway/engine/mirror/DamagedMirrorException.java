package dev.spillway.engine.mirror;

/** The bytes of a {@link MirrorShard} differ from what its writer has stored. */
public final class DamagedMirrorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedMirrorException(String part, int offset) {
    super("the checksum of the " + part + " at offset " + offset + " does not match");
  }

  /** {@code cause} is a failed access to a truncated or unreadable file. */
  public DamagedMirrorException(Throwable cause) {
    super("a shard cannot be read: " + cause, cause);
  }
}
