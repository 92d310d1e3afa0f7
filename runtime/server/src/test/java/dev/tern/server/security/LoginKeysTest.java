package dev.tern.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.tern.api.Identity;
import dev.tern.api.Invalid;
import dev.tern.core.access.RenamedKeys;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.schema.Catalog;
import dev.tern.lanternfall.probe.MultiLogType;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.ConfigFile;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that trusts the key of {@code tern certs} and a login service's, as its file says. */
final class LoginKeysTest {
  private static final String LOGIN =
      """
      [[security.issuers]]
      issuer = "login"
      keys = "login.json"
      roles = ["moderator"]
      """;

  /** The public key of RFC 8037, appendix A. */
  private static final JWK ED25519 =
      new OctetKeyPair.Builder(
              Curve.Ed25519, new Base64URL("11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"))
          .build();

  private final Path folder;
  private final TokenIssuer operators;

  /** Of the very form that {@code tern certs} makes. */
  private final RSAKey login =
      new RSAKeyGenerator(2048)
          .keyIDFromThumbprint(true)
          .keyUse(KeyUse.SIGNATURE)
          .algorithm(JWSAlgorithm.RS256)
          .generate();

  LoginKeysTest(@TempDir Path folder) throws JOSEException, IOException {
    this.folder = folder;
    new CertificateAuthority(folder, "game").issue("a", List.of("127.0.0.1"), Duration.ofDays(1));
    operators = new TokenIssuer(folder);
    operators.rotate();
    write("login.json", login);
  }

  @Test
  void aLoginServiceGivesOnlyTheRolesThatItIsAllowed() throws Exception {
    String token = signed(login, "login", "admin", "service", "observer", "judge", "moderator");

    assertThat(rolesOf(token, LOGIN)).containsExactly("moderator");
    assertThat(rolesOf(token, LOGIN.replace("moderator", "service"))).containsExactly("service");
    assertThat(rolesOf(admin(), LOGIN)).containsExactly("admin");
  }

  @Test
  void aKeySignsOnlyForItsOwnIssuer() throws Exception {
    RSAKey other = new RSAKeyGenerator(2048).generate();
    write("other.json", other);
    String both = LOGIN + LOGIN.replace("login", "other");

    for (String token :
        List.of(signed(login, "other"), signed(login, null), signed(ownKey(), "login"))) {
      assertThatThrownBy(() -> rolesOf(token, both))
          .isInstanceOf(Invalid.class)
          .hasMessageContaining("(iss)");
    }
    assertThat(rolesOf(signed(other, "other"), both)).isEmpty();
  }

  @Test
  void oneKeyWorksUnderTwoNamesAndForTwoIssuers() throws Exception {
    RSAKey renamed = new RSAKey.Builder(login).keyID("renamed").build();
    write("login.json", login, renamed);
    String both = LOGIN + LOGIN.replace("\"login\"", "\"staff\"").replace("moderator", "judge");

    for (RSAKey key : List.of(login, renamed)) {
      assertThat(rolesOf(signed(key, "login", "moderator", "judge"), both))
          .containsExactly("moderator");
      assertThat(rolesOf(signed(key, "staff", "moderator", "judge"), both))
          .containsExactly("judge");
    }
  }

  @Test
  void oneSubOfTwoIssuersIsTwoPlayers() throws Exception {
    String both = LOGIN + issuer("other");

    assertThat(identityOf(signed(login, "login"), LOGIN).subject()).isEqualTo("ana");
    assertThat(identityOf(signed(login, "login"), both).subject()).isEqualTo("login|ana");
    Identity other = identityOf(signed(login, "other"), both);
    assertThat(other.subject()).isEqualTo("other|ana");
    assertThat(other.claims()).containsEntry("sub", "other|ana");
    assertThat(identityOf(admin(), both).subject()).isEqualTo("root");
  }

  @Test
  void twoEntriesOfOneIssuerAreOneLoginService() throws Exception {
    assertThat(identityOf(signed(login, "login"), LOGIN + LOGIN).subject()).isEqualTo("ana");
  }

  @Test
  void twoEntriesThatNameNoIssuerMustSayWhoseSubjectsTheyGive() {
    String nameless = LOGIN.replace("issuer = \"login\"", "");

    assertRefusedAtStart(nameless + nameless, "subject_prefix");
  }

  @Test
  void anIssuerKeepsItsBareSubjectsButNotThoseThatAreAnothers() throws Exception {
    String kept = LOGIN + prefix("") + issuer("other");

    assertThat(identityOf(signed(login, "login"), kept).subject()).isEqualTo("ana");
    assertThat(identityOf(signed(login, "other"), kept + prefix("")).subject()).isEqualTo("ana");
    assertThat(identityOf(signed(login, "other"), kept + prefix("an")).subject())
        .isEqualTo("anana");
    assertThatThrownBy(() -> identityOf(signed(login, "login"), kept + prefix("an")))
        .isInstanceOf(Invalid.class)
        .hasMessageContaining("another issuer");
  }

  @Test
  void aKeyThatCannotBeReadIsPassedOver() throws Exception {
    Files.writeString(folder.resolve("login.json"), besideUnreadableKeys(login));

    assertThat(rolesOf(signed(login, "login"), LOGIN)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a weak key beside it", "no usable key", "another file unreadable"})
  void aRetiredKeyStopsWorkingWhateverElseIsWrong(String mistake) throws Exception {
    RSAKey next = new RSAKeyGenerator(2048).generate();
    try (NodeAuthentication node = node(LOGIN)) {
      VerifiedToken retired = node.admit(signed(login, "login"));
      VerifiedToken admin = node.admit(admin());

      switch (mistake) {
        case "a weak key beside it" ->
            write("login.json", new RSAKeyGenerator(1024, true).generate(), next);
        case "no usable key" -> write("login.json", ED25519);
        default -> {
          Files.writeString(operators.publicKeys(), "{");
          write("login.json", next);
        }
      }

      for (int tries = 0; tries < 600 && retired.keyTrusted().getAsBoolean(); tries++) {
        Thread.sleep(100);
      }
      assertThat(retired.keyTrusted().getAsBoolean()).isFalse();
      assertThat(admin.keyTrusted().getAsBoolean()).isTrue();
    }
  }

  @Test
  void aNodeKnowsWhenItsCertificateExpires() throws Exception {
    try (NodeAuthentication node = node("")) {
      assertThat(node.certificatesLastS()).isBetween(80_000.0, 86_401.0);
    }
  }

  @Test
  void aRuleMustSayWhichOfSeveralIssuersItTrustsForAClaim() throws Exception {
    String both =
        LOGIN
            + issuer("other")
            + "[[security.rules]]\nactor = \"*\"\nkey = \"{aud}\"\nmethods = [\"*\"]\n";
    assertRefusedAtStart(both, "Add issuers");

    try (NodeAuthentication node = node(both + "issuers = [\"login\"]")) {
      for (String issuer : List.of("login", "other")) {
        VerifiedToken pass = node.admit(signed(login, issuer));
        assertThat(
                node.policy()
                        .objectionWhateverTheArguments(pass, MultiLogType.APPEND, "game", false, 0)
                    == null)
            .isEqualTo(issuer.equals("login"));
      }
    }
  }

  @Test
  void aRuleCanTrustTokensThatNameNoIssuer() throws Exception {
    RSAKey own = new RSAKeyGenerator(2048).keyID("own").generate();
    write("own.json", own);
    String unnamed =
        """
        [[security.issuers]]
        keys = "own.json"
        roles = []
        [[security.rules]]
        actor = "*"
        key = "{aud}"
        methods = ["*"]
        issuers = [""]
        """;

    try (NodeAuthentication node = node(LOGIN + unnamed)) {
      VerifiedToken trusted = node.admit(signed(own, null));
      VerifiedToken other = node.admit(signed(login, "login"));

      assertThat(
              node.policy()
                  .objectionWhateverTheArguments(trusted, MultiLogType.APPEND, "game", false, 0))
          .isNull();
      assertThat(
              node.policy()
                  .objectionWhateverTheArguments(other, MultiLogType.APPEND, "game", false, 0))
          .isNotNull();
    }
  }

  @Test
  void aLoneIssuersPlayerIsNotTheServiceOfTheSameName() throws Exception {
    Identity named = TokenIssuer.apartFromPlayers(Identity.of("ana", "service"));
    String service = operators.token(named, "game", Duration.ofHours(1));
    String subject = identityOf(service, LOGIN).subject();

    assertThat(identityOf(signed(login, "login"), LOGIN).subject()).isNotEqualTo(subject);
    assertThatThrownBy(() -> identityOf(signedFor(subject, login, "login"), LOGIN))
        .isInstanceOf(Invalid.class);
    assertThat(TokenIssuer.apartFromPlayers(Identity.of("ana")).subject()).isEqualTo("ana");
  }

  @Test
  void aShortRsaKeyIsRefused() throws Exception {
    write("login.json", new RSAKeyGenerator(1024, true).generate());

    assertRefusedAtStart(LOGIN, "login.json has an RSA key of under 2048 bits");
  }

  @Test
  void aLoginServicesKeyAmongTheOperatorsIsRefused() throws Exception {
    JWKSet made = JWKSet.parse(Files.readString(operators.publicKeys()));
    List<JWK> keys = new ArrayList<>(made.getKeys());
    keys.add(login);
    Files.writeString(
        operators.publicKeys(), new JWKSet(keys, made.getAdditionalMembers()).toString());
    assertRefusedAtStart("", "[[security.issuers]]");

    operators.rotate();
    assertRefusedAtStart("", "[[security.issuers]]");

    write("token-keys.json", ownKey(), login);
    assertRefusedAtStart("", "tern certs --retire-token-keys");

    operators.retire();
    assertThat(rolesOf(admin(), LOGIN)).containsExactly("admin");
  }

  @Test
  void theOnlyKeyOfAFileIsNoOperatorsUnlessItIsOfTheirForm() throws Exception {
    write("token-keys.json", new RSAKey.Builder(login).keyID("login-1").build());

    assertRefusedAtStart("", "[[security.issuers]]");
  }

  @Test
  void aRotationDoesNotListAKeyWhosePrivateHalfItNeverHad() throws Exception {
    write("token-keys.json", login);

    operators.rotate();

    assertRefusedAtStart("", "[[security.issuers]]");
  }

  @Test
  void norDoesSuchAKeyMakeAnAdminBeforeARotation() throws Exception {
    write("token-keys.json", login);
    String token = signed(login, null, "admin");

    assertThatThrownBy(() -> rolesOf(token, "")).isInstanceOfAny(BadConfig.class, Invalid.class);
  }

  @Test
  void anOperatorsKeyIsRefusedForALoginService() throws Exception {
    write("login.json", ownKey());

    assertRefusedAtStart(LOGIN, "also in token_keys");
  }

  @Test
  void theTokensOfAnEarlierReleaseWorkOnceItsFileIsListedAndOutlastARotation() throws Exception {
    String token = admin();
    write("token-keys.json", ownKey());
    assertRefusedAtStart("", "tern certs --retire-token-keys");
    operators.retire();
    assertThat(rolesOf(token, "")).containsExactly("admin");

    operators.rotate();

    assertThat(rolesOf(token, "")).containsExactly("admin");
    assertThat(rolesOf(admin(), "")).containsExactly("admin");
  }

  @Test
  void aSettingThatIsGoneOrHalfWrittenSaysWhatToWrite() {
    assertRefusedAtStart("issuer = \"login\"", "security.issuer is gone");
    assertRefusedAtStart(LOGIN.replace("roles", "role"), "roles = []");
    assertRefusedAtStart(LOGIN.replace("\"login\"", "7"), "roles = []");
    assertRefusedAtStart(LOGIN.replace("login.json", "absent.json"), "absent.json cannot be read");
    assertThatThrownBy(() -> node(LOGIN.replace("login.json", "{secret}")))
        .hasMessageContaining("must be the path")
        .hasMessageNotContaining("{secret}");
  }

  @Test
  void aKeyOfAnUnknownTypeIsPassedOverUnlessThereIsNoOther() throws Exception {
    write("login.json", ED25519, login);
    assertThat(rolesOf(signed(login, "login"), LOGIN)).isEmpty();

    write("login.json", ED25519);
    assertRefusedAtStart(LOGIN, "expected a JWKS");
  }

  @Test
  void aJwksUriIsFollowedThroughAnOutageAndARotation() throws Exception {
    RSAKey next = new RSAKeyGenerator(2048).keyID("next").generate();
    RSAKey weak = new RSAKeyGenerator(1024, true).generate();
    AtomicReference<String> body = new AtomicReference<>("down for maintenance");
    HttpServer service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    service.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.get().getBytes(StandardCharsets.UTF_8));
          }
        });
    service.start();
    try (NodeAuthentication node =
        node(publishedAt("http://127.0.0.1:" + service.getAddress().getPort() + "/keys"))) {
      assertThat(node.admit(admin()).identity().roles()).containsExactly("admin");

      body.set(new JWKSet(List.of(ED25519, weak, ownKey(), login)).toString());
      VerifiedToken first = onceAdmitted(node, signed(login, "login", "admin", "moderator"));
      assertThat(first.identity().roles()).containsExactly("moderator");

      body.set(new JWKSet(next).toString());
      VerifiedToken second = onceAdmitted(node, signed(next, "login"));
      assertThat(first.validAt(System.currentTimeMillis())).isFalse();

      body.set(besideUnreadableKeys(login));
      onceAdmitted(node, signed(login, "login"));
      assertThat(second.validAt(System.currentTimeMillis())).isFalse();
    } finally {
      service.stop(0);
    }
  }

  @Test
  void aNodeThatRestartsInAnOutageHasTheKeysOfTheLastWeek() throws Exception {
    byte[] keys = new JWKSet(login).toString().getBytes(StandardCharsets.UTF_8);
    HttpServer service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    AtomicBoolean away = new AtomicBoolean();
    service.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(away.get() ? 503 : 200, 0);
            exchange.getResponseBody().write(keys);
          }
        });
    service.start();
    String uri = "http://127.0.0.1:" + service.getAddress().getPort();
    String token = signed(login, "login");
    try {
      Path kept = KeptKeys.of(folder.resolve("data"), URI.create(uri)).file();
      try (NodeAuthentication node = node(publishedAt(uri))) {
        onceAdmitted(node, token);
        for (int tries = 0; tries < 1200 && !Files.exists(kept); tries++) {
          Thread.sleep(100);
        }
      }
      away.set(true);

      assertThat(identityOf(token, publishedAt(uri)).subject()).isNotEmpty();
      assertRefused(token, publishedAt(uri + "/other"), "not signed");
      Files.setLastModifiedTime(kept, FileTime.from(Instant.now().minus(Duration.ofDays(8))));
      assertRefused(token, publishedAt(uri), "not signed");
      Files.writeString(kept, "{");
      assertRefused(token, publishedAt(uri), "not signed");
    } finally {
      service.stop(0);
    }
  }

  @Test
  void eachIssuerHasItsOwnAudience() throws Exception {
    write("login.json", login);
    String issuers =
        issuer("a")
            + "audience = [\"web\", \"phone\"]\n"
            + issuer("b")
            + "audience = \"client-b\"\n"
            + issuer("b")
            + "audience = \"tool\"\naudience_claim = \"client_id\"\n"
            + issuer("c");

    assertThat(identityOf(meantFor("a", "aud", "phone"), issuers).subject()).isEqualTo("a|ana");
    assertThat(identityOf(meantFor("b", "aud", "client-b"), issuers).subject()).isEqualTo("b|ana");
    assertThat(identityOf(meantFor("b", "client_id", "tool"), issuers).subject())
        .isEqualTo("b|ana");
    assertThat(identityOf(meantFor("c", "aud", "game"), issuers).subject()).isEqualTo("c|ana");
    assertThat(rolesOf(admin(), issuers)).containsExactly("admin");
    assertRefused(meantFor("a", "aud", "client-b"), issuers, "(aud) must include \"web\" or");
    assertRefused(meantFor("a", "aud", "game"), issuers, "audience");
    assertRefused(meantFor("b", "aud", "tool"), issuers, "audience");
    assertRefused(meantFor("c", "aud", "web"), issuers, "audience");
    assertRefusedAtStart(LOGIN + "audience = []", "a list of names");
    assertRefusedAtStart(LOGIN + "audience_claim = \"client_id\"", "only beside it");
  }

  @Test
  void aKeyNeedNotHaveTheNamesThatAHeaderGivesIt() throws Exception {
    write("login.json", new RSAKey.Builder(login).keyID(null).build());
    assertThat(identityOf(meantFor("login", "aud", "game"), LOGIN).subject()).isEqualTo("ana");

    write("login.json", new RSAKey.Builder(login).keyID("another").build());
    assertRefused(meantFor("login", "aud", "game"), LOGIN, "not signed");
  }

  private String meantFor(String issuer, String claim, String audience) throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256)
                .keyID(login.getKeyID())
                .x509CertSHA256Thumbprint(login.computeThumbprint())
                .build(),
            new JWTClaimsSet.Builder()
                .issuer(issuer)
                .subject("ana")
                .claim(claim, audience)
                .expirationTime(Date.from(Instant.now().plusSeconds(3600)))
                .build());
    token.sign(new RSASSASigner(login));
    return token.serialize();
  }

  private void assertRefused(String token, String more, String hint) {
    assertThatThrownBy(() -> identityOf(token, more))
        .isInstanceOf(Invalid.class)
        .hasMessageContaining(hint);
  }

  @Test
  void aFetchWhoseAnswerDripsIsGivenUpAndMadeAgain() throws Exception {
    byte[] keys = new JWKSet(login).toString().getBytes(StandardCharsets.UTF_8);
    AtomicBoolean drips = new AtomicBoolean(true);
    HttpServer service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    service.setExecutor(Thread::startVirtualThread);
    service.createContext(
        "/",
        exchange -> {
          try (OutputStream body = exchange.getResponseBody()) {
            exchange.sendResponseHeaders(200, 0);
            for (int left = drips.getAndSet(false) ? 2000 : 0; left > 0; left--) {
              body.write(' ');
              body.flush();
              LockSupport.parkNanos(100_000_000);
            }
            body.write(keys);
          }
        });
    service.start();
    String uri = "http://127.0.0.1:" + service.getAddress().getPort();
    try (NodeAuthentication node = node(publishedAt(uri))) {
      assertThat(onceAdmitted(node, signed(login, "login")).identity().roles()).isEmpty();
    } finally {
      service.stop(0);
    }
  }

  @Test
  void aJwksUriThatCouldBeTamperedWithIsRefused() {
    assertRefusedAtStart(publishedAt("http://login.example/keys"), "https://");
    assertRefusedAtStart(publishedAt("login.json"), "https://");
  }

  private static String issuer(String name) {
    return LOGIN.replace("\"login\"", "\"" + name + "\"");
  }

  private static String prefix(String text) {
    return "subject_prefix = \"" + text + "\"\n";
  }

  private static String besideUnreadableKeys(JWK key) {
    return """
        {"keys": [{"kty": "EC", "crv": "BP-256", "x": "AA", "y": "AA"}, {}, null, 7, %s]}
        """
        .formatted(key.toPublicJWK());
  }

  private static String publishedAt(String uri) {
    return LOGIN.replace("keys = \"login.json\"", "jwks_uri = \"" + uri + "\"");
  }

  private static VerifiedToken onceAdmitted(NodeAuthentication node, String token)
      throws InterruptedException {
    for (int tries = 0; tries < 1200; tries++) {
      try {
        return node.admit(token);
      } catch (Invalid _) {
        Thread.sleep(100);
      }
    }
    return node.admit(token);
  }

  private void assertRefusedAtStart(String more, String hint) {
    assertThatThrownBy(() -> node(more).close())
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining(hint);
  }

  private Set<String> rolesOf(String token, String more) throws IOException {
    return identityOf(token, more).roles();
  }

  private Identity identityOf(String token, String more) throws IOException {
    try (NodeAuthentication node = node(more)) {
      return node.admit(token).identity();
    }
  }

  private NodeAuthentication node(String more) throws IOException {
    String settings =
        """
        cluster = "game"
        name = "a"
        region = "east"
        data_dir = "data"
        [security]
        authority = "ca.pem"
        certificate = "nodes/a.pem"
        key = "nodes/a.key"
        token_keys = "token-keys.json"
        """;
    Path file = Files.writeString(folder.resolve("node.toml"), settings + more);
    return new NodeAuthentication(ConfigFile.read(file), new Catalog(List.of()), RenamedKeys.NONE);
  }

  private String admin() {
    return operators.token(Identity.of("root", "admin"), "game", Duration.ofHours(1));
  }

  private RSAKey ownKey() throws IOException, ParseException {
    return RSAKey.parse(Files.readString(folder.resolve("token-signing.key")));
  }

  /** Writes public keys and nothing else, as a login service does, and as earlier releases did. */
  private void write(String name, JWK... keys) throws IOException {
    Files.writeString(folder.resolve(name), new JWKSet(List.of(keys)).toString());
  }

  private static String signed(RSAKey key, @Nullable String issuer, String... roles)
      throws JOSEException {
    return signedFor("ana", key, issuer, roles);
  }

  private static String signedFor(
      String subject, RSAKey key, @Nullable String issuer, String... roles) throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .subject(subject)
                .issuer(issuer)
                .audience("game")
                .claim("roles", List.of(roles))
                .expirationTime(Date.from(Instant.now().plusSeconds(600)))
                .build());
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }
}
