package dev.spillway.transport.security;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * HMAC-SHA-256 (RFC 2104) over the JDK's digest, and the kernel's random bytes. {@code Mac} and
 * {@code SecureRandom} would add about 60 ms to every worker's start; see journal/transport.md.
 */
final class Hmac {
  private static final int BLOCK_BYTES = 64;
  private static final int INNER_PAD = 0x36;
  private static final int OUTER_PAD = 0x5C;

  /** Stays open, so that a handshake does not fail when the process runs out of descriptors. */
  private static final InputStream RANDOM_DEVICE = openRandomDevice();

  private Hmac() {}

  /** Returns the 32-byte code of the concatenation of {@code parts}. */
  static byte[] sign(byte[] key, byte[]... parts) {
    MessageDigest digest = createDigest();
    byte[] shortKey = key.length > BLOCK_BYTES ? digest.digest(key) : key;
    digest.update(padKey(shortKey, INNER_PAD));
    for (byte[] part : parts) {
      digest.update(part);
    }
    byte[] innerHash = digest.digest();
    digest.update(padKey(shortKey, OUTER_PAD));
    return digest.digest(innerHash);
  }

  static byte[] generateRandomBytes(int length) {
    byte[] bytes = new byte[length];
    try {
      if (RANDOM_DEVICE.readNBytes(bytes, 0, length) != length) {
        throw new IOException("/dev/urandom gave fewer than " + length + " bytes");
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream openRandomDevice() {
    try {
      return new FileInputStream("/dev/urandom");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] padKey(byte[] key, int pad) {
    byte[] block = new byte[BLOCK_BYTES];
    for (int index = 0; index < BLOCK_BYTES; index++) {
      block[index] = (byte) (index < key.length ? key[index] ^ pad : pad);
    }
    return block;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide SHA-256", e);
    }
  }
}
