package dev.spillway.transport.security;

import java.net.ProtocolException;

/** A node has refused a connection, because one side's release cannot work in the cluster. */
public final class ReleaseRefusedException extends ProtocolException {
  private static final long serialVersionUID = 1;

  public ReleaseRefusedException(String reason) {
    super(reason);
  }
}
