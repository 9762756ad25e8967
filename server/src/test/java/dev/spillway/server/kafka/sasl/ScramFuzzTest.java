package dev.spillway.server.kafka.sasl;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.server.FuzzInputs;
import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.NodeConfig;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.junit.jupiter.api.Test;

/**
 * No messages authenticate a client that lacks the password, and each failure is one that {@link
 * SaslHandler} answers. Also a Jazzer target.
 */
public final class ScramFuzzTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "node.data-dir", "unused",
          "user.shop.rights", "read",
          "user.shop.password", UUID.randomUUID().toString());
  private static final ClientSecurity SECURITY =
      NodeConfig.read(Configuration.load(null, SETTINGS), false).security();
  private static final ScramCredentials CREDENTIALS = new ScramCredentials(SECURITY);

  @Test
  void refusesMutatedExchanges() throws IOException {
    String last = "\nc=biws,r=$,p=" + "A".repeat(43) + "=";
    FuzzInputs.runMutations(
        getClass(),
        List.of(
            ("n,,n=shop,r=abc" + last).getBytes(ISO_8859_1),
            ("n,a=x,n=a=2Cb,r=abc,key=value" + last).getBytes(ISO_8859_1)),
        ScramFuzzTest::fuzzerTestOneInput);
  }

  /** Each line is a message, in which {@code $} stands for the server's nonce. */
  public static void fuzzerTestOneInput(byte[] input) {
    var exchange = new ScramExchange(ScramMechanism.SCRAM_SHA_256, CREDENTIALS, SECURITY);
    String nonce = "";
    try {
      for (String message : new String(input, ISO_8859_1).split("\n", 3)) {
        SaslExchange.Step step =
            exchange.evaluate(message.replace("$", nonce).getBytes(ISO_8859_1));
        assertThat(step.user()).isNull();
        String challenge = new String(step.challenge(), ISO_8859_1);
        nonce = challenge.substring("r=".length(), challenge.indexOf(','));
      }
    } catch (SaslException | GeneralSecurityException | IllegalArgumentException e) {
      // SaslHandler turns exactly these into SASL_AUTHENTICATION_FAILED.
    }
  }
}
