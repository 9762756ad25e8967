package dev.spillway.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class HmacTest {
  @Test
  void agreesWithTheJdkForKeysShorterAndLongerThanABlock() throws GeneralSecurityException {
    for (int keyLength = 1; keyLength <= 200; keyLength++) {
      byte[] key = Hmac.generateRandomBytes(keyLength);
      byte[] first = Hmac.generateRandomBytes(keyLength % 7);
      byte[] second = Hmac.generateRandomBytes(200 - keyLength);
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      mac.update(first);

      assertThat(Hmac.sign(key, first, second)).isEqualTo(mac.doFinal(second));
    }
  }

  @Test
  void randomBytesDoNotRepeat() {
    assertThat(Hmac.generateRandomBytes(32)).isNotEqualTo(Hmac.generateRandomBytes(32));
  }
}
