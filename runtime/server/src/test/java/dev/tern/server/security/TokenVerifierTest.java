package dev.tern.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.tern.api.Identity;
import dev.tern.api.Invalid;
import dev.tern.core.access.VerifiedToken;
import dev.tern.server.config.IssuerConfig;
import dev.tern.transport.ReloadingFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tokens as a login service would make them, and as an attacker would. */
class TokenVerifierTest {
  private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();
  private final Path file;
  private final ReloadingFiles<TokenKeys> keys;
  private final TokenVerifier tokens;

  TokenVerifierTest(@TempDir Path folder) throws JOSEException, IOException {
    file = Files.writeString(folder.resolve("keys.json"), new JWKSet(key).toString());
    Path none = Files.writeString(folder.resolve("operators.json"), new JWKSet().toString());
    List<IssuerConfig> login = List.of(new IssuerConfig("login", file, null, Set.of("judge")));
    keys = new ReloadingFiles<>(List.of(file), () -> TokenKeys.read(none, login));
    tokens = new TokenVerifier(keys, () -> {}, "game");
  }

  private static JWTClaimsSet.Builder claims() {
    return new JWTClaimsSet.Builder()
        .subject("ana")
        .issuer("login")
        .audience("game")
        .expirationTime(inSeconds(600));
  }

  private static Date inSeconds(long seconds) {
    return Date.from(Instant.now().plusSeconds(seconds));
  }

  private String signed(JWTClaimsSet.Builder claims) throws JOSEException {
    return signed(claims, JWSAlgorithm.ES256, new ECDSASigner(key));
  }

  private static String signed(
      JWTClaimsSet.Builder claims, JWSAlgorithm algorithm, JWSSigner signer) throws JOSEException {
    SignedJWT token = new SignedJWT(new JWSHeader(algorithm), claims.build());
    token.sign(signer);
    return token.serialize();
  }

  private void assertRefused(String token, String hint) {
    assertThatThrownBy(() -> tokens.verify(token))
        .isInstanceOf(Invalid.class)
        .hasMessageContaining(hint)
        .hasMessageNotContaining("eyJ")
        .hasNoCause();
  }

  @Test
  void aTokenGivesItsSubjectRolesAndPlainClaims() throws JOSEException {
    Identity ana =
        tokens
            .verify(signed(claims().claim("roles", List.of("judge")).claim("level", 7)))
            .identity();

    assertThat(ana.subject()).isEqualTo("ana");
    assertThat(ana.roles()).containsExactly("judge");
    assertThat(ana.claims()).containsEntry("level", "7").doesNotContainKey("roles");
  }

  @Test
  void aLoneRoleMayBeAString() throws JOSEException {
    assertThat(tokens.verify(signed(claims().claim("roles", "judge"))).identity().roles())
        .containsExactly("judge");
    assertThat(tokens.verify(signed(claims().claim("roles", "admin"))).identity().roles())
        .isEmpty();
  }

  @Test
  void eachClaimIsChecked() throws JOSEException {
    assertRefused(signed(claims().expirationTime(inSeconds(-1))), "expired");
    assertRefused(signed(claims().expirationTime(null)), "exp");
    assertRefused(signed(claims().notBeforeTime(inSeconds(300))), "nbf");
    assertRefused(signed(claims().audience("another-game")), "aud");
    assertRefused(signed(claims().issuer("someone")), "iss");
    assertRefused(signed(claims().claim("roles", 7)), "roles");
    // An empty subject is the anonymous caller of an open cluster, who may do anything.
    assertRefused(signed(claims().subject("")), "sub");
    assertRefused(signed(claims().subject(null)), "sub");
  }

  @Test
  void aSubjectWithHalfAnEmojiIsRefusedSinceItWouldShareAnothersScope() throws JOSEException {
    String claims = claims().subject("HALF").build().toString().replace("HALF", "Ana\\ud83c");
    JWSObject token = new JWSObject(new JWSHeader(JWSAlgorithm.ES256), new Payload(claims));
    token.sign(new ECDSASigner(key));

    assertRefused(token.serialize(), "surrogate");
  }

  @Test
  void numbersKeepEveryDigit() throws JOSEException {
    for (String number :
        List.of("123", "110169484474386276334", "110169484474386276335", "1.00000000000000001")) {
      String claims = claims().subject("N").claim("team", "N").build().toString();
      Identity player =
          tokens.verify(signed(new Payload(claims.replace("\"N\"", number)))).identity();

      assertThat(player.subject()).isEqualTo(number);
      assertThat(player.claims()).containsEntry("sub", number).containsEntry("team", number);
    }
  }

  @Test
  void claimsThatAreNotUtf8AreRefusedSinceTwoNamesWouldReadAlike() throws JOSEException {
    String claims = claims().subject("José").build().toString();

    assertRefused(signed(new Payload(claims.getBytes(StandardCharsets.ISO_8859_1))), "UTF-8");
  }

  private String signed(Payload claims) throws JOSEException {
    JWSObject token = new JWSObject(new JWSHeader(JWSAlgorithm.ES256), claims);
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  @Test
  void aTokenCannotChooseHowItIsVerified() throws JOSEException {
    MACSigner publicKeyAsSecret = new MACSigner(key.toPublicKey().getEncoded());

    assertRefused(new PlainJWT(claims().build()).serialize(), "not a signed JWT");
    assertRefused(signed(claims(), JWSAlgorithm.HS256, publicKeyAsSecret), "not signed by a key");
    assertRefused("eyJ.eyJ.eyJ", "not a signed JWT");
  }

  @Test
  void aDamagedFileKeepsTheOldKeysAndAnEmptyOneEndsTheirPasses() throws Exception {
    String token = signed(claims());
    VerifiedToken pass = tokens.verify(token);

    Files.writeString(file, "{\"keys\":");
    keys.refresh();
    assertThat(pass.validAt(0)).isTrue();

    Files.writeString(file, "{\"keys\":[]}");
    keys.refresh();
    assertThat(pass.validAt(0)).isFalse();
    assertRefused(token, "withdrawn");
  }

  @Test
  void aTokenThatWasSeenStaysGoodWhenItsKeyIsLabelledAnew() throws Exception {
    String token = signed(claims());
    var _ = tokens.verify(token);

    ECKey labelled = new ECKey.Builder(key).algorithm(JWSAlgorithm.ES256).build();
    Files.writeString(file, new JWKSet(labelled).toString());
    keys.refresh();

    assertThat(tokens.verify(token).identity().subject()).isEqualTo("ana");
  }
}
