package dev.spillway.transport.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;

/**
 * The PEM files of one process. TLS authenticates only the server; the {@link Handshake} inside it
 * authenticates both sides, so a worker needs no private key.
 *
 * @param certificateFile the certificate chain, which must name the host that others connect to
 * @param keyFile the unencrypted PKCS #8 private key
 * @param caFile the certificates that are trusted when connecting to another process
 */
public record TlsSettings(Path certificateFile, Path keyFile, Path caFile) {
  public SSLContext createServerContext() throws IOException {
    try {
      Certificate[] chain = readCertificates(certificateFile);
      KeyStore store = createKeyStore();
      char[] password = new char[0];
      PrivateKey key = readKey(chain[0].getPublicKey().getAlgorithm());
      checkKeyPair(key, chain[0].getPublicKey());
      store.setKeyEntry("server", key, password, chain);
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException("cannot use the TLS key " + keyFile + ": " + e.getMessage(), e);
    }
  }

  public static SSLContext createClientContext(Path caFile) throws IOException {
    try {
      KeyStore store = createKeyStore();
      for (Certificate certificate : readCertificates(caFile)) {
        store.setCertificateEntry("authority-" + store.size(), certificate);
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the certificates in " + caFile + ": " + e.getMessage(), e);
    }
  }

  /** Returns the parameters of internal connections: TLS 1.3, with host name verification. */
  public static SSLParameters createClientParameters() {
    SSLParameters parameters = new SSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    return parameters;
  }

  private void checkKeyPair(PrivateKey key, PublicKey certified) throws GeneralSecurityException {
    boolean isPair;
    if (key instanceof RSAKey own && certified instanceof RSAKey expected) {
      isPair = own.getModulus().equals(expected.getModulus());
    } else {
      Signature signature =
          Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
      signature.initSign(key);
      signature.update(certified.getEncoded());
      byte[] proof = signature.sign();
      signature.initVerify(certified);
      signature.update(certified.getEncoded());
      isPair = signature.verify(proof);
    }
    if (!isPair) {
      throw new InvalidKeyException(
          "it does not match the first certificate in " + certificateFile);
    }
  }

  private PrivateKey readKey(String algorithm) throws IOException, GeneralSecurityException {
    Matcher matcher =
        Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END")
            .matcher(new String(Files.readAllBytes(keyFile), US_ASCII));
    if (!matcher.find()) {
      throw new IOException(keyFile + " holds no unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
    }
    byte[] encoded = Base64.getMimeDecoder().decode(matcher.group(1));
    return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
  }

  private static Certificate[] readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      Certificate[] certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(input)
              .toArray(new Certificate[0]);
      if (certificates.length == 0) {
        throw new IOException(file + " holds no PEM certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate file: " + e.getMessage(), e);
    }
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }
}
