package dev.tern.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.util.Base64URL;
import org.junit.jupiter.api.Test;

final class TokenSubjectTest {
  @Test
  void longNumbersThatDifferInTheirLastDigitAreTwoPlayers() {
    TokenSubject first = subjectOf("110169484474386276334", 1);

    assertThat(first).isEqualTo(subjectOf("110169484474386276334", 2));
    assertThat(first).isNotEqualTo(subjectOf("110169484474386276335", 1));
  }

  private static TokenSubject subjectOf(String sub, int expiry) {
    String claims = "{\"iss\":\"login\",\"sub\": %s,\"exp\":%d}".formatted(sub, expiry);
    return TokenSubject.of(
        Base64URL.encode("{\"alg\":\"HS256\"}") + "." + Base64URL.encode(claims) + ".AAAA");
  }
}
