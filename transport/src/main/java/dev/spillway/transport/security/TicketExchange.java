package dev.spillway.transport.security;

import dev.spillway.codec.Format;
import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Role;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.NoSuchAlgorithmException;
import java.security.spec.X509EncodedKeySpec;
import javax.crypto.KeyAgreement;

/**
 * One side of the exchange of a ticket for a worker's credential, without I/O. The key is encrypted
 * with an ephemeral X25519 secret, so even a holder of the ticket learns nothing from the traffic.
 */
public final class TicketExchange {

  private static final String ALGORITHM = "X25519";

  private final Credential ticket;
  private final KeyPair keyPair;

  public TicketExchange(Credential ticket) {
    this.ticket = ticket;
    try {
      keyPair = KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide " + ALGORITHM, e);
    }
  }

  /**
   * Returns the worker's request. It must be the handshake's attachment, which is authenticated.
   */
  public byte[] createRequest() {
    return writePublicKey().toArray();
  }

  /** Returns the node's response to {@code request}, which carries {@code credential}. */
  public ByteBuffer createResponse(WireReader request, Credential credential)
      throws ProtocolException {
    try {
      byte[] encryptedKey = applyPad(readSharedSecret(request), credential.key);
      return writePublicKey().writeString(credential.subject).writeBytes(encryptedKey).toBuffer();
    } catch (FormatException | GeneralSecurityException e) {
      throw new ProtocolException("malformed ticket request: " + e.getMessage());
    }
  }

  /** Reverses {@link #createResponse}. */
  public Credential readResponse(ByteBuffer response) throws ProtocolException {
    try {
      WireReader reader = new WireReader(response);
      byte[] sharedSecret = readSharedSecret(reader);
      return new Credential(
          Role.WORKER, reader.readString(), applyPad(sharedSecret, reader.readBytes()));
    } catch (FormatException | GeneralSecurityException e) {
      throw new ProtocolException("malformed ticket response: " + e.getMessage());
    }
  }

  private WireWriter writePublicKey() {
    return new WireWriter()
        .writeByte(Format.TICKET_EXCHANGE.getVersion())
        .writeBytes(keyPair.getPublic().getEncoded());
  }

  private byte[] readSharedSecret(WireReader reader) throws GeneralSecurityException {
    Format.TICKET_EXCHANGE.readVersion(reader);
    var remoteKey = new X509EncodedKeySpec(reader.readBytes());
    KeyAgreement agreement = KeyAgreement.getInstance(ALGORITHM);
    agreement.init(keyPair.getPrivate());
    agreement.doPhase(KeyFactory.getInstance(ALGORITHM).generatePublic(remoteKey), true);
    return agreement.generateSecret();
  }

  /** Encrypts or decrypts {@code key}. */
  private byte[] applyPad(byte[] sharedSecret, byte[] key) {
    byte[] result = Hmac.sign(sharedSecret, ticket.key);
    if (key.length != result.length) {
      throw new FormatException("the key has " + key.length + " bytes, expected " + result.length);
    }
    for (int index = 0; index < result.length; index++) {
      result[index] ^= key[index];
    }
    return result;
  }
}
