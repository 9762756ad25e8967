package dev.spillway.transport.security;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Role;
import dev.spillway.transport.WorkerKeyId;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Mutual challenge-response authentication, without I/O. It takes three frames:
 *
 * <ol>
 *   <li>hello: magic, version, the client's role and subject, an attachment and a nonce;
 *   <li>challenge: version, a nonce and the server's proof;
 *   <li>response: the client's proof. Messages may follow it at once.
 * </ol>
 *
 * A proof is an HMAC of the sender's side and all earlier fields, with the key of the client's
 * credential, which the server derives from the cluster secret.
 */
public final class Handshake {
  private static final int MAGIC = 0x53505759; // "SPWY"
  private static final int VERSION = 5;
  private static final int NONCE_BYTES = 32;
  private static final byte[] CLIENT_SIDE = {'C'};
  private static final byte[] SERVER_SIDE = {'S'};

  private Handshake() {}

  /** The side that connects. */
  public static final class Client {
    private final Credential credential;
    private final byte[] hello;

    /** {@code attachment} is covered by the proofs, but not encrypted. */
    public Client(Credential credential, byte[] attachment) {
      this.credential = credential;
      hello =
          new WireWriter()
              .writeInt(MAGIC)
              .writeByte(VERSION)
              .writeEnum(credential.role)
              .writeString(credential.subject)
              .writeBytes(attachment)
              .writeBytes(Hmac.generateRandomBytes(NONCE_BYTES))
              .toArray();
    }

    public ByteBuffer getHello() {
      return ByteBuffer.wrap(hello);
    }

    /** Authenticates the server and returns the response frame. */
    public ByteBuffer answerChallenge(ByteBuffer challenge) throws ProtocolException {
      try {
        WireReader reader = new WireReader(challenge);
        reader.readVersion("handshake", VERSION);
        byte[] nonce = reader.readBytes();
        checkProof(computeProof(credential, SERVER_SIDE, hello, nonce), reader.readBytes());
        return ByteBuffer.wrap(computeProof(credential, CLIENT_SIDE, hello, nonce));
      } catch (FormatException e) {
        throw new ProtocolException("malformed handshake challenge: " + e.getMessage());
      }
    }
  }

  /** The node that accepts. The client's claims hold only after {@link #checkResponse}. */
  public static final class Server {
    private final Credential credential;
    private final byte[] attachment;
    private final byte[] challenge;
    private final byte[] expectedResponse;

    public Server(ClusterSecret secret, ByteBuffer helloFrame) throws ProtocolException {
      byte[] hello = copyBytes(helloFrame);
      try {
        WireReader reader = new WireReader(hello);
        if (reader.readInt() != MAGIC) {
          throw new ProtocolException("the client does not speak Spillway's internal protocol");
        }
        reader.readVersion("handshake", VERSION);
        credential = secret.deriveCredential(reader.readEnum(Role.values()), reader.readString());
        attachment = reader.readBytes();
      } catch (FormatException e) {
        throw new ProtocolException("malformed handshake hello: " + e.getMessage());
      }
      byte[] nonce = Hmac.generateRandomBytes(NONCE_BYTES);
      challenge =
          new WireWriter()
              .writeByte(VERSION)
              .writeBytes(nonce)
              .writeBytes(computeProof(credential, SERVER_SIDE, hello, nonce))
              .toArray();
      expectedResponse = computeProof(credential, CLIENT_SIDE, hello, nonce);
    }

    public Credential getClientCredential() {
      return credential;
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
      Credential credential, byte[] side, byte[] hello, byte[] serverNonce) {
    WireWriter transcript = new WireWriter().writeBytes(hello).writeBytes(serverNonce);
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
