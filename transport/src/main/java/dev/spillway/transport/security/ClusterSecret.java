package dev.spillway.transport.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Role;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import java.net.ProtocolException;
import java.util.HexFormat;

/** The secret that nodes and launchers share. Every credential is derived from it. */
public final class ClusterSecret {
  public static final int MIN_LENGTH = 32;

  /** Used when no secret is configured, which is allowed only on loopback. */
  public static final ClusterSecret LOOPBACK_DEFAULT =
      new ClusterSecret("public value for clusters on loopback");

  private final byte[] secret;

  private ClusterSecret(String text) {
    secret = text.getBytes(UTF_8);
  }

  /** Ignores white space around {@code text}, such as the line break that ends a file. */
  public static ClusterSecret of(String text) {
    String secret = text.strip();
    if (secret.length() < MIN_LENGTH) {
      throw new IllegalArgumentException(
          "the cluster secret has "
              + secret.length()
              + " characters, expected at least "
              + MIN_LENGTH);
    }
    return new ClusterSecret(secret);
  }

  /** Returns the text of a new random secret. */
  public static String generateText() {
    return HexFormat.of().formatHex(Hmac.generateRandomBytes(32));
  }

  public Credential getCredential(Role role) {
    return deriveCredential(role, "");
  }

  /** Returns a credential with which one worker can act as itself and as nothing else. */
  public Credential createWorkerCredential(WorkerKeyId keyId) {
    return deriveCredential(Role.WORKER, createWorkerSubject(keyId));
  }

  /** Returns a credential that the requesting node exchanges once for that of the worker. */
  public Credential createTicket(WorkerKeyId keyId) {
    return deriveCredential(Role.TICKET_HOLDER, createWorkerSubject(keyId));
  }

  private static String createWorkerSubject(WorkerKeyId keyId) {
    WireWriter subject =
        new WireWriter()
            .writeLong(keyId.identity().workerId())
            .writeBoolean(keyId.identity().isResident())
            .writeLong(keyId.issuerId())
            .writeBytes(Hmac.generateRandomBytes(12));
    return HexFormat.of().formatHex(subject.toArray());
  }

  /** Reverses {@link #createWorkerSubject}. */
  static WorkerKeyId parseWorkerSubject(String subject) throws ProtocolException {
    try {
      WireReader reader = new WireReader(HexFormat.of().parseHex(subject));
      WorkerIdentity identity = new WorkerIdentity(reader.readLong(), reader.readBoolean());
      return new WorkerKeyId(reader.readLong(), identity);
    } catch (FormatException | IllegalArgumentException e) {
      throw new ProtocolException("the subject of the worker credential is malformed");
    }
  }

  Credential deriveCredential(Role role, String subject) {
    byte[] key = Hmac.sign(secret, new WireWriter().writeEnum(role).writeString(subject).toArray());
    return new Credential(role, subject, key);
  }
}
