package dev.spillway.transport.security;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Role;
import java.net.ProtocolException;
import java.util.HexFormat;

/** A key that proves one role and subject. The cluster secret cannot be recovered from it. */
public final class Credential {

  final Role role;
  final String subject;
  final byte[] key;

  Credential(Role role, String subject, byte[] key) {
    this.role = role;
    this.subject = subject;
    this.key = key;
  }

  /** Reverses {@link #encode}. */
  public static Credential decode(String text) {
    WireReader reader = new WireReader(HexFormat.of().parseHex(text));
    Format.CREDENTIAL.readVersion(reader);
    return new Credential(reader.readEnum(Role.values()), reader.readString(), reader.readBytes());
  }

  /** Requires the role {@link Role#WORKER}. */
  public long getWorkerId() throws ProtocolException {
    return ClusterSecret.parseWorkerSubject(subject).identity().workerId();
  }

  /** Returns secret text for a child process. Other users can read a command line. */
  public String encode() {
    WireWriter writer = new WireWriter().writeByte(Format.CREDENTIAL.getVersion());
    return HexFormat.of()
        .formatHex(writer.writeEnum(role).writeString(subject).writeBytes(key).toArray());
  }
}
