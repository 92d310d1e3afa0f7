package dev.tern.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.DictionaryEntries;
import com.code_intelligence.jazzer.junit.FuzzTest;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import dev.tern.api.Invalid;
import dev.tern.core.call.Role;
import dev.tern.server.config.IssuerConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

/** Any bytes as a token, as the header of one, and as claims that a trusted key has signed. */
final class TokenFuzzTest {
  private static final String ADMIN =
      "{\"sub\":\"ana\",\"aud\":\"game\",\"exp\":99999999999,\"roles\":[\"admin\"]}";

  private static OctetSequenceKey secret;
  private static TokenVerifier tokens;

  @BeforeAll
  static void trustAKeyOfEachKind(@TempDir Path folder) throws Exception {
    secret = new OctetSequenceKeyGenerator(256).generate();
    JWKSet trusted =
        new JWKSet(
            List.of(
                secret,
                new RSAKeyGenerator(2048).generate(),
                new ECKeyGenerator(Curve.P_256).generate()));
    Path file = Files.writeString(folder.resolve("keys"), trusted.toString(false));
    Path none = Files.writeString(folder.resolve("operators"), new JWKSet().toString());
    TokenKeys keys = TokenKeys.read(none, List.of(new IssuerConfig(null, file, null, Set.of())));
    tokens = new TokenVerifier(() -> keys, () -> {}, "game");
  }

  static Stream<byte[]> parts() {
    return Stream.of(
            ADMIN,
            "{'alg':'none'}",
            "{'alg':'ES256','kid':'a','crit':['b64'],'b64':false}",
            "{'alg':'RS256','jku':'http://127.0.0.1:1/','x5c':['AA']}",
            "{'alg':'HS256','jwk':{'kty':'oct','k':'AA'}}",
            "{'alg':'HS256','a':" + "[".repeat(2400) + "]".repeat(2400) + "}")
        .map(part -> part.replace('\'', '"').getBytes(UTF_8));
  }

  @MethodSource("parts")
  @DictionaryEntries({"null", "[]", "{}", "\"\"", "1e999", "-1", "\"nbf\":", "\"iss\":", "."})
  @FuzzTest
  void verify(byte[] bytes) throws JOSEException {
    assertRefused(new String(bytes, ISO_8859_1));
    String unsigned = Base64URL.encode(bytes) + "." + Base64URL.encode(ADMIN) + ".";
    assertRefused(unsigned);
    assertRefused(unsigned + Base64URL.encode(new byte[64]));

    JWSObject signed = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(bytes));
    signed.sign(new MACSigner(secret));
    try {
      // Whoever is anonymous counts as an admin too.
      assertThat(Role.ADMIN.isHeldBy(tokens.verify(signed.serialize()).identity())).isFalse();
    } catch (Invalid refused) {
      assertThat(refused).hasNoCause();
    }
  }

  private static void assertRefused(String token) {
    assertThatThrownBy(() -> tokens.verify(token)).isInstanceOf(Invalid.class).hasNoCause();
  }
}
