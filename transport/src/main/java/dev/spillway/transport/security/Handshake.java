package dev.spillway.transport.security;

import dev.spillway.codec.Format;
import dev.spillway.codec.FormatException;
import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Role;
import dev.spillway.transport.WorkerKeyId;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Optional;

/**
 * Mutual challenge-response authentication, without I/O. It takes three frames:
 *
 * <ol>
 *   <li>hello: magic, version, the client's role and subject, an attachment, a nonce and the
 *       client's {@link ReleaseInfo};
 *   <li>challenge: version, the server's fields and its proof. The fields are a nonce, its {@link
 *       ReleaseInfo}, and the reason if it refuses the client's release;
 *   <li>response: the client's proof. Messages may follow it at once.
 * </ol>
 *
 * A proof is an HMAC of the sender's side and all earlier fields, with the key of the client's
 * credential, which the server derives from the cluster secret.
 *
 * <p>Every release must understand the refusal of every other, so this format is final. A later
 * release may only append to the hello and to the server's fields.
 */
public final class Handshake {
  private static final int MAGIC = 0x53505759; // "SPWY"
  private static final int VERSION = Format.HANDSHAKE.getVersion();
  private static final int NONCE_BYTES = 32;
  private static final byte[] CLIENT_SIDE = {'C'};
  private static final byte[] SERVER_SIDE = {'S'};

  private Handshake() {}

  /** The side that connects. */
  public static final class Client {
    private final Credential credential;
    private final byte[] hello;

    /** {@code attachment} is covered by the proofs, but not encrypted. */
    public Client(Credential credential, ReleaseInfo ownInfo, byte[] attachment) {
      this.credential = credential;
      WireWriter writer =
          new WireWriter()
              .writeInt(MAGIC)
              .writeByte(VERSION)
              .writeEnum(credential.role)
              .writeString(credential.subject)
              .writeBytes(attachment)
              .writeBytes(Hmac.generateRandomBytes(NONCE_BYTES));
      ownInfo.writeTo(writer);
      hello = writer.toArray();
    }

    public ByteBuffer getHello() {
      return ByteBuffer.wrap(hello);
    }

    /**
     * Authenticates the server and returns the response frame.
     *
     * @throws ReleaseRefusedException with the reason of an authenticated server
     */
    public ByteBuffer answerChallenge(ByteBuffer challenge) throws ProtocolException {
      try {
        WireReader reader = new WireReader(challenge);
        Format.HANDSHAKE.readVersion(reader);
        byte[] fields = reader.readBytes();
        checkProof(computeProof(credential, SERVER_SIDE, hello, fields), reader.readBytes());
        checkAcceptance(new WireReader(fields));
        return ByteBuffer.wrap(computeProof(credential, CLIENT_SIDE, hello, fields));
      } catch (FormatException e) {
        throw new ProtocolException("malformed handshake challenge: " + e.getMessage());
      }
    }

    /** A later release needs the server's level to choose the format of its first message. */
    private static void checkAcceptance(WireReader fields) throws ReleaseRefusedException {
      var _ = fields.readBytes();
      var _ = ReleaseInfo.readFrom(fields);
      String refusalReason = fields.readString();
      if (!refusalReason.isEmpty()) {
        throw new ReleaseRefusedException(refusalReason);
      }
    }
  }

  /** The node that accepts. The client's claims hold only after {@link #checkResponse}. */
  public static final class Server {
    private final Credential credential;
    private final byte[] attachment;
    private final ReleaseInfo clientInfo;
    private final Optional<String> refusalReason;
    private final byte[] challenge;
    private final byte[] expectedResponse;

    public Server(ClusterSecret secret, ReleaseInfo ownInfo, ByteBuffer helloFrame)
        throws ProtocolException {
      byte[] hello = copyBytes(helloFrame);
      try {
        WireReader reader = new WireReader(hello);
        if (reader.readInt() != MAGIC) {
          throw new ProtocolException("the client does not speak Spillway's internal protocol");
        }
        if (reader.remaining() > 0 && Byte.toUnsignedInt(hello[Integer.BYTES]) < VERSION) {
          throw new ReleaseRefusedException(
              "the client runs release 0.6.0 or earlier, which cannot serve beside release %s; stop all its nodes and launchers, and upgrade them together"
                  .formatted(ownInfo.release().version()));
        }
        Format.HANDSHAKE.readVersion(reader);
        credential = secret.deriveCredential(reader.readEnum(Role.values()), reader.readString());
        attachment = reader.readBytes();
        var _ = reader.readBytes();
        clientInfo = ReleaseInfo.readFrom(reader);
      } catch (FormatException e) {
        throw new ProtocolException("malformed handshake hello: " + e.getMessage());
      }
      refusalReason = ownInfo.findRefusalReason(credential.role, clientInfo);
      WireWriter writer = new WireWriter().writeBytes(Hmac.generateRandomBytes(NONCE_BYTES));
      ownInfo.writeTo(writer);
      byte[] fields = writer.writeString(refusalReason.orElse("")).toArray();
      challenge =
          new WireWriter()
              .writeByte(VERSION)
              .writeBytes(fields)
              .writeBytes(computeProof(credential, SERVER_SIDE, hello, fields))
              .toArray();
      expectedResponse = computeProof(credential, CLIENT_SIDE, hello, fields);
    }

    public Credential getClientCredential() {
      return credential;
    }

    public Release getClientRelease() {
      return clientInfo.release();
    }

    /** If present, the challenge tells it to the client, and the connection must then be closed. */
    public Optional<String> findRefusalReason() {
      return refusalReason;
    }

    public Role getClientRole() {
      return credential.role;
    }

    /** Requires the role {@link Role#WORKER} or {@link Role#TICKET_HOLDER}. */
    public WorkerKeyId getWorkerKeyId() throws ProtocolException {
      return ClusterSecret.parseWorkerSubject(credential.subject);
    }

    public WireReader readAttachment() {
      return new WireReader(attachment);
    }

    public ByteBuffer getChallenge() {
      return ByteBuffer.wrap(challenge);
    }

    public void checkResponse(ByteBuffer response) throws ProtocolException {
      checkProof(expectedResponse, copyBytes(response));
    }
  }

  private static byte[] computeProof(
      Credential credential, byte[] side, byte[] hello, byte[] serverFields) {
    WireWriter transcript = new WireWriter().writeBytes(hello).writeBytes(serverFields);
    return Hmac.sign(credential.key, side, transcript.toArray());
  }

  private static void checkProof(byte[] expected, byte[] actual) throws ProtocolException {
    if (!MessageDigest.isEqual(expected, actual)) {
      throw new ProtocolException("authentication failed: the cluster secrets differ");
    }
  }

  private static byte[] copyBytes(ByteBuffer frame) {
    byte[] bytes = new byte[frame.remaining()];
    frame.get(frame.position(), bytes);
    return bytes;
  }
}
