package dev.spillway.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.InvalidTokenException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Key;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.crypto.spec.SecretKeySpec;

/** Verifies the JSON Web Tokens that the customer's application signs. Thread-safe. */
final class SignedTokens {
  /** RFC 7518 requires a key of the hash's size for HS256. */
  private static final int MIN_SECRET_BYTES = 32;

  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  private SignedTokens(List<Key> secrets, JWKSet publicKeys) {
    Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    var publicKeySelector =
        new JWSVerificationKeySelector<SecurityContext>(
            algorithms, new ImmutableJWKSet<>(publicKeys));
    processor.setJWSKeySelector(
        (JWSHeader header, SecurityContext context) ->
            header.getAlgorithm().equals(JWSAlgorithm.HS256)
                ? secrets
                : publicKeySelector.selectJWSKeys(header, context));
  }

  /** Returns nothing if no key is configured. Reports invalid files to {@code configuration}. */
  static Optional<SignedTokens> read(Configuration configuration) {
    Optional<Key> secret =
        configuration
            .find(Settings.JWT_SECRET_FILE)
            .flatMap(file -> readSecret(configuration, file));
    Optional<JWKSet> publicKeys =
        configuration
            .find(Settings.JWT_PUBLIC_KEYS_FILE)
            .flatMap(file -> readPublicKeys(configuration, file));
    return secret.isEmpty() && publicKeys.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new SignedTokens(secret.stream().toList(), publicKeys.orElseGet(JWKSet::new)));
  }

  /** Returns the token's holder, or throws {@link InvalidTokenException}. */
  User verifyToken(String token) {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      // The decoder ignores invalid characters and unused bits, so several texts have one value.
      if (!Base64URL.encode(jwt.getSignature().decode()).equals(jwt.getSignature())) {
        throw new InvalidTokenException("the token's signature is not canonical base64url");
      }
      processor.process(jwt, null);
      return TokenClaims.parseUser(jwt.getPayload().toBytes());
    } catch (BadJWTException e) {
      throw new InvalidTokenException("the token's claims are not valid: " + e.getMessage());
    } catch (ParseException | BadJOSEException | JOSEException _) {
      throw new InvalidTokenException(
          "the bearer token is neither a user's token nor a JWT that a configured key has signed");
    }
  }

  private static Optional<Key> readSecret(Configuration configuration, Path file) {
    try {
      byte[] secret = Files.readString(file).strip().getBytes(UTF_8);
      if (secret.length >= MIN_SECRET_BYTES) {
        return Optional.of(new SecretKeySpec(secret, "HmacSHA256"));
      }
      configuration.addProblem(
          "%s: the secret has %d bytes, expected at least %d; use openssl rand -hex 32"
              .formatted(Settings.JWT_SECRET_FILE.key(), secret.length, MIN_SECRET_BYTES));
    } catch (IOException e) {
      configuration.addProblem(
          "%s: cannot read %s as UTF-8 text: %s"
              .formatted(Settings.JWT_SECRET_FILE.key(), file, e));
    }
    return Optional.empty();
  }

  private static Optional<JWKSet> readPublicKeys(Configuration configuration, Path file) {
    String problem;
    try {
      JWKSet keys = JWKSet.load(file.toFile());
      if (!keys.isEmpty() && keys.getKeys().stream().noneMatch(JWK::isPrivate)) {
        return Optional.of(keys);
      }
      problem = "it has no key, or a private one";
    } catch (IOException | ParseException e) {
      problem = e.getMessage();
    }
    configuration.addProblem(
        "%s: expected a JSON Web Key Set of RSA or EC public keys, {\"keys\": [...]}, in %s: %s"
            .formatted(Settings.JWT_PUBLIC_KEYS_FILE.key(), file, problem));
    return Optional.empty();
  }
}
