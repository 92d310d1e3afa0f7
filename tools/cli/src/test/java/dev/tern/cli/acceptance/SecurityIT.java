package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.RSAKey;
import dev.tern.api.Identity;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Answer.Flaw;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.client.TernClient;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.lanternfall.FestivalRef;
import dev.tern.lanternfall.GuildRef;
import dev.tern.lanternfall.MatchRef;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.local.ClusterSpec;
import dev.tern.local.Credentials;
import dev.tern.local.LocalNode;
import dev.tern.server.security.CertificateAuthority;
import dev.tern.server.security.TokenIssuer;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Tls;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Two secured regions of real processes, hosting the sample under its own rules. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SecurityIT {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final String GOLD = "/v1/actors/Player/ana/gold";

  private final TestCluster cluster = new TestCluster(SecurityIT.class);
  private final List<String> tokensUsed = new ArrayList<>();
  private final List<HttpClient> httpClients = new ArrayList<>();
  private Credentials credentials;
  private LocalNode node;
  private HttpClient http;

  @BeforeAll
  void start() {
    cluster.run(
        "up --secure --regions 2 --nodes 2 --loops 1 --heap-mib 384 --base-port "
            + ClusterSpec.freeBasePort());
    credentials = requireNonNull(cluster.local().credentials());
    node = cluster.local().nodes().getFirst();
    http = newHttpClient();
  }

  private HttpClient newHttpClient() {
    HttpClient client =
        HttpClient.newBuilder()
            .sslContext(credentials.trust())
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    httpClients.add(client);
    return client;
  }

  @AfterAll
  void stop() throws IOException {
    try (cluster) {
      httpClients.forEach(HttpClient::shutdownNow);
    }
  }

  @AfterEach
  void noSecretHasReachedALog() throws IOException {
    for (LocalNode each : cluster.local().nodes()) {
      Path keyFile = new CertificateAuthority(credentials.folder(), "tern").keyOf(each.name());
      String log = Files.readString(each.log());
      assertThat(log).doesNotContain("eyJ", Files.readAllLines(keyFile).get(1));
      tokensUsed.forEach(token -> assertThat(log).doesNotContain(signatureOf(token)));
    }
    assertThat(cluster.local().crashed()).isEmpty();
  }

  @Test
  void aPlayerCallsTheirOwnActorAndNoOther() throws Exception {
    String ana = cluster.run("token ana").strip();
    LocalNode far = cluster.local().nodes().getLast();

    assertThat(served(node, GOLD, ana, "[]").statusCode()).isEqualTo(200);
    assertThat(served(far, GOLD, ana, "[]").statusCode()).isEqualTo(200);
    assertThat(post(GOLD, token("bo"), "[]").statusCode()).isEqualTo(403);
    assertThat(post("/v1/actors/Player/ana/earn", ana, "[5]").statusCode()).isEqualTo(403);
    try (TernClient client = connect(ana)) {
      assertThat(served(client, PlayerRef.Requests.gold("ana")))
          .isInstanceOf(Answer.Confirmed.class);
      assertThat(served(client, PlayerRef.Requests.gold("bo"))).matches(is(Flaw.FORBIDDEN));
      assertThat(first(it -> client.watch(PlayerRef.Requests.gold("bo"), it)))
          .matches(is(Flaw.FORBIDDEN));
    }
  }

  @Test
  void theRulesAreAskedBeforeTheArgumentsAreRead() throws Exception {
    assertThat(post(GOLD, token("eve"), "not JSON").statusCode()).isEqualTo(403);

    Talk talk = new Talk();
    talk.say("'op':'hello','token':'" + token("eve") + "'");
    assertThat(talk.say("'op':'call','actor':'Player','key':'ana','method':'gold','args':[1]"))
        .contains("no rule lets eve");
  }

  @Test
  void aBodyWhoseTreeWouldFillTheHeapIsRefused() throws Exception {
    String body = "[" + "[[[[]]]],".repeat(100_000) + "0]";

    assertThat(post(GOLD, token("backend", "service"), body).statusCode()).isEqualTo(413);
  }

  @Test
  void aSocketThatOnlyPingsOrIsSilentIsClosedOnceItsTokenHasExpired() throws Exception {
    Talk pinging = new Talk();
    Talk silent = new Talk();
    String brief = credentials.token(Identity.of("cy"), Duration.ofSeconds(10));
    for (Talk talk : List.of(pinging, silent)) {
      assertThat(talk.say("'op':'hello','token':'" + brief + "'")).contains("expiresInMs");
    }

    for (int seconds = 0; seconds < 50 && pinging.heard.isEmpty(); seconds++) {
      var _ = pinging.socket.sendPing(ByteBuffer.allocate(0));
      Thread.sleep(1000);
    }

    assertThat(pinging.heard.poll()).contains("closed: the token has expired");
    assertThat(silent.heard.poll(40, TimeUnit.SECONDS)).contains("closed: the token has expired");
  }

  @Test
  void theSamplesInterceptorKeepsAPlayerFromActingForAnother() throws Exception {
    String enlist = "/v1/actors/Guild/owls/enlist";

    assertThat(post(enlist, token("ana"), "[\"bo\"]").body()).contains("ana cannot act for bo");
    try (TernClient client = connect(token("ana"))) {
      assertThat(served(client, GuildRef.Requests.enlist("owls", "bo")))
          .matches(is(Flaw.FORBIDDEN));
    }
    assertThat(served(node, enlist, token("ana"), "[\"ana\"]").body()).contains("\"result\":1");
  }

  @Test
  void noTokenAndExpiredOrForgedOnesAreRefused(@TempDir Path elsewhere) throws Exception {
    TokenIssuer forger = new TokenIssuer(elsewhere);
    forger.rotate();
    String bo = token("bo");
    String ana = token("ana");
    String spliced = ana.substring(0, ana.lastIndexOf('.') + 1) + signatureOf(bo);

    for (String bad :
        List.of(
            "",
            credentials.token(Identity.of("ana"), Duration.ofSeconds(-1)),
            forger.token(Identity.of("ana"), "tern", HOUR),
            spliced)) {
      assertThat(statusOnNewConnection(bad)).isEqualTo(401);
      assertThatThrownBy(() -> connect(bad)).hasMessageContainingAll("refused", "token");
      assertThat(new Talk().say("'op':'hello','token':'" + bad + "'")).contains("invalid");
    }
  }

  @Test
  void aSignedTokenWhoseTimesAreNoDatesIsRefusedOnEveryPort() throws Exception {
    long soonS = System.currentTimeMillis() / 1000 + 3600;
    String good = signed("'exp':" + soonS + ".5,'nbf':1.5,'iat':0");
    assertThat(served(node, GOLD, good, "[]").statusCode()).isEqualTo(200);

    // Counted in milliseconds, most of these wrap around to a time that would do.
    for (String times :
        List.of(
            "'exp':-9223372036854776",
            "'exp':-1e16",
            "'exp':" + (Long.MIN_VALUE + soonS),
            "'exp':" + soonS + "000",
            "'exp':" + soonS + ",'nbf':9223372036854776",
            "'exp':" + soonS + ",'nbf':1e300",
            "'exp':" + soonS + ",'iat':-1e300")) {
      String bad = signed(times);
      assertThat(statusOnNewConnection(bad)).as(times).isEqualTo(401);
      assertThatThrownBy(() -> connect(bad)).hasMessageContainingAll("refused", "seconds since");
      assertThat(new Talk().say("'op':'hello','token':'" + bad + "'")).contains("invalid");
    }
  }

  private String signed(String times) throws Exception {
    RSAKey key = RSAKey.parse(Files.readString(credentials.folder().resolve("token-signing.key")));
    JWSObject token =
        new JWSObject(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(),
            new Payload(("{'sub':'ana','aud':'tern'," + times + "}").replace('\'', '"')));
    token.sign(new RSASSASigner(key));
    return token.serialize();
  }

  @Test
  void onlyOneWhomARuleLetsMoveAnActorMovesIt() throws Exception {
    LocalNode far = cluster.local().nodes().getLast();
    String enter = "/v1/actors/Match/final/enter";
    String fay = token("fay");
    assertThat(served(far, enter, token("gil"), "[\"gil\"]").statusCode()).isEqualTo(200);
    assertThat(served(node, enter, fay, "[\"fay\"]").statusCode()).isEqualTo(200);

    for (String[] call :
        new String[][] {{enter, "[\"fay\"]"}, {"/v1/actors/Match/final/standings", "[]"}}) {
      HttpResponse<String> refusal = served(node, call[0] + "?move=here", fay, call[1]);
      assertThat(refusal.statusCode()).isEqualTo(403);
      assertThat(refusal.body()).contains("@move");
    }
    Talk socket = new Talk();
    assertThat(socket.say("'op':'hello','token':'" + fay + "'")).contains("ok");
    assertThat(
            socket.say(
                "'op':'call','actor':'Match','key':'final','method':'standings','args':[],'move':'here'"))
        .contains("@move");
    Request drag = MatchRef.Requests.standings("final").withMoveHere();
    try (TernClient player = connect(fay);
        TernClient service = connect(token("matchmaker", "service"))) {
      assertThat(served(player, drag)).matches(is(Flaw.FORBIDDEN));
      assertThat(served(player, PlayerRef.Requests.gold("fay").withMoveHere()))
          .isInstanceOf(Answer.Confirmed.class);
      assertThat(served(service, drag)).isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(served(far, "/v1/actors/Player/fay/gold?move=here", fay, "[]").statusCode())
        .isEqualTo(200);
  }

  @Test
  void operatorsPathsNeedTheirRoles() throws Exception {
    String observer = cluster.run("token grafana --role observer").strip();

    for (String path : List.of("/", "/metrics", "/v1/status")) {
      assertThat(get(path, "").statusCode()).as(path).isEqualTo(401);
      assertThat(get(path, token("ana")).statusCode()).as(path).isEqualTo(403);
      assertThat(get(path, observer).statusCode()).as(path).isEqualTo(200);
    }
    for (String token : List.of(token("ana"), observer, token("shop", "service"))) {
      assertThat(post("/v1/admin/node/drain", token, "").statusCode()).isEqualTo(403);
      assertThat(post("/v1/keys%2F..%2Fadmin/node/drain", token, "").statusCode()).isEqualTo(403);
    }
    assertThat(post(GOLD, observer, "[]").statusCode()).isEqualTo(403);
    assertThat(post("/v1/admin/replicas/gone", token("root", "admin"), "").statusCode())
        .isEqualTo(400);
    assertThat(get("/healthz", "").statusCode()).isEqualTo(200);
    String password = Base64.getEncoder().encodeToString(("me:" + observer).getBytes(ISO_8859_1));
    assertThat(send(to(node, "/", "").header("Authorization", "Basic " + password)).statusCode())
        .isEqualTo(200);
  }

  @Test
  void receiptsAndIdempotencyKeysBelongToTheirSubject() throws Exception {
    String path = "/v1/actors/Guild/larks/enlist";
    String receipt;
    try (TernClient cy = connect(token("cy"))) {
      Request enlist = GuildRef.Requests.enlist("larks", "cy").withIdempotencyKey("k");
      served(cy, GuildRef.Requests.members("larks"));
      receipt = requireNonNull(((Answer.Tentative) served(cy, enlist)).receipt()).token();
      assertThat(first(it -> cy.inquire(receipt, it)))
          .isInstanceOfAny(Answer.Tentative.class, Answer.Confirmed.class);
    }

    until(() -> get("/v1/receipts/" + receipt, token("cy")).body(), it -> it.contains("confirmed"));
    assertThat(get("/v1/receipts/" + receipt, token("di")).statusCode()).isEqualTo(403);
    // The same key is a new call for di, and for cy a repeat, over another protocol too.
    for (var expected : List.of(List.of("di", "2"), List.of("cy", "1"))) {
      var request =
          to(node, path, token(expected.getFirst()))
              .header("Idempotency-Key", "k")
              .POST(HttpRequest.BodyPublishers.ofString("[\"" + expected.getFirst() + "\"]"));
      String body = until(() -> send(request).body(), it -> it.contains("confirmed"));
      assertThat(new ObjectMapper().readTree(body).path("result").asText())
          .isEqualTo(expected.getLast());
    }
  }

  @Test
  void aTokenRunsOutOnAnOpenConnectionUnlessItIsRenewed() throws Exception {
    Request gold = PlayerRef.Requests.gold("eve");
    String call = "'op':'call','actor':'Player','method':'gold','args':[],'key':";
    String receipt;
    try (TernClient eve = connect(token("eve"))) {
      Request enlist = GuildRef.Requests.enlist("wrens", "eve");
      Answer enlisted = until(() -> served(eve, enlist), Answer.Tentative.class::isInstance);
      receipt = requireNonNull(((Answer.Tentative) enlisted).receipt()).token();
    }
    String brief = credentials.token(Identity.of("eve"), Duration.ofSeconds(8));
    Talk socket = new Talk();
    assertThat(socket.say("'op':'hello','token':'" + brief + "'")).contains("ok");
    assertThat(socket.say(call + "'ana'")).contains("no rule lets eve");
    try (TernClient client = connect(brief)) {
      assertThat(served(client, gold)).isInstanceOf(Answer.Confirmed.class);

      until(() -> served(client, gold), is(Flaw.UNAUTHENTICATED));
      assertThat(first(it -> client.inquire(receipt, it))).isInstanceOf(Answer.InDoubt.class);
      assertThat(socket.say(call + "'eve'")).contains("closed", "expired");

      client.renewToken(token("eve"));
      until(() -> served(client, gold), Answer.Confirmed.class::isInstance);
    }
  }

  @Test
  void aSocketCarriesNoVerdictOnceItsTokenHasRunOut() throws Exception {
    List<String> regions = cluster.local().regions();
    FestivalRef far = FestivalRef.of(cluster.client(regions.getLast()), "dusk");
    Patience.insist(() -> far.withIdempotencyKey("first").catchLantern("bo"));
    Patience.insist(
        FestivalRef.of(cluster.client(regions.getFirst()), "dusk").withView(View.LATEST)::scores);
    Talk socket = new Talk();
    cluster.run("fault cut " + String.join(" ", regions));
    try {
      String brief = credentials.token(Identity.of("eve"), Duration.ofSeconds(15));
      assertThat(socket.say("'op':'hello','token':'" + brief + "'")).contains("ok");
      String call =
          "'op':'call','actor':'Festival','key':'dusk','method':'catchLantern','args':['eve']";
      until(() -> socket.say(call), it -> it.contains("receipt"));
      until(() -> served(node, GOLD, brief, "[]").statusCode(), code -> code == 401);
    } finally {
      cluster.mend();
    }

    assertThat(socket.heard.poll(60, TimeUnit.SECONDS)).contains("closed", "expired");
  }

  @Test
  void aClientKeepsToItsSubject() {
    try (TernClient client = connect(token("ana"))) {
      assertThatThrownBy(() -> client.renewToken(token("eve")))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("subject");
    }
  }

  /** A generator of 64 bits mixes a count, so the unmixed draws would be evenly spaced. */
  @Test
  void aClientsMintedKeysDoNotForetellTheNext() {
    try (TernClient client = connect(token("ana"))) {
      long[] counts =
          Stream.generate(client::mintKey).limit(3).mapToLong(SecurityIT::unmixed).toArray();

      assertThat(counts[2] - counts[1]).isNotEqualTo(counts[1] - counts[0]);
    }
  }

  /** Undoes the mixing of {@code ThreadLocalRandom}. */
  private static long unmixed(String key) {
    long bits = HexFormat.fromHexDigitsToLong(key, key.length() - 24, key.length() - 8);
    bits = (bits ^ (bits >>> 33)) * 0x9cb4b2f8129337dbL;
    bits = (bits ^ (bits >>> 33)) * 0x4f74430c22a54005L;
    return bits ^ (bits >>> 33);
  }

  @Test
  void aNewKeyIsTrustedBesideTheOldUntilThatIsRetired() throws Exception {
    TokenIssuer mint = new TokenIssuer(credentials.folder());
    String old = token("ana");
    try (TernClient client = connect(old)) {
      mint.rotate();
      for (LocalNode each : cluster.local().nodes()) {
        until(() -> served(each, GOLD, token("ana"), "[]").statusCode(), code -> code == 200);
      }
      assertThat(served(node, GOLD, old, "[]").statusCode()).isEqualTo(200);

      mint.retire();
      until(() -> post(GOLD, old, "[]").statusCode(), code -> code == 401);
      until(() -> served(client, PlayerRef.Requests.gold("ana")), is(Flaw.UNAUTHENTICATED));
    }
  }

  @Test
  void plainTextIsRefusedOnBothPorts() throws Exception {
    try (Socket socket = new Socket("127.0.0.1", node.httpPort())) {
      String request =
          "POST " + GOLD + " HTTP/1.1\r\nAuthorization: Bearer " + token("ana") + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      assertThat(socket.getInputStream())
          .asString(ISO_8859_1)
          .startsWith("HTTP/1.1 400")
          .contains("https");
    }
    assertThatThrownBy(() -> TernClient.builder().seeds(List.of(node.address())).connect())
        .hasMessageContaining("only TLS");
    assertThat(dial(TransportSettings.of("tern", node.region()), "", Protocol.RAFT))
        .contains("only TLS");
  }

  @Test
  void aForeignCertificateIsRefusedAndSoIsNone(@TempDir Path elsewhere) throws Exception {
    // It even has this cluster's name, and trusts this cluster's authority.
    CertificateAuthority foreign = new CertificateAuthority(elsewhere, "tern");
    foreign.issue("spy", List.of("127.0.0.1"), HOUR);
    Tls spy =
        Tls.ofNode(credentials.authority(), foreign.certificateOf("spy"), foreign.keyOf("spy"));
    Tls nobody = Tls.ofClient(credentials.authority());
    TransportSettings asNode = TransportSettings.of("tern", node.region());

    assertThat(dial(asNode.withTls(() -> spy), "", Protocol.RAFT)).contains("certificate");
    assertThat(dial(asNode.withTls(() -> nobody), token("root", "admin"), Protocol.RAFT))
        .contains("no certificate");
    assertThatThrownBy(
            () ->
                TernClient.builder()
                    .seeds(List.of(node.address()))
                    .credentials(foreign.certificate(), token("ana"))
                    .connect())
        .hasMessageContaining("TLS failed");
  }

  @Test
  void evenAnAdministratorsClientCannotSpeakAsANode() throws Exception {
    Tls tls = Tls.ofClient(credentials.authority());
    TransportSettings client =
        TransportSettings.of("tern", node.region()).asClient().withTls(() -> tls);

    for (Protocol protocol : List.of(Protocol.SHARD, Protocol.STORE, Protocol.RAFT)) {
      assertThat(dial(client, token("root", "admin"), protocol)).isEqualTo("dropped");
      until(
          () -> Files.readString(node.log()),
          log -> log.contains("only nodes may send this in the " + protocol));
    }
  }

  /** Sends one message to a node, and says how the connection ended. */
  private String dial(TransportSettings settings, String token, Protocol protocol)
      throws Exception {
    record Knock(Protocol protocol) implements Message {
      @Override
      public void write(Output out) {
        out.writeByte(0);
      }
    }
    CompletableFuture<String> end = new CompletableFuture<>();
    try (Transport transport = Transport.client(settings)) {
      transport.present(token);
      transport.onRefusal((_, reason) -> end.complete(reason));
      Endpoint endpoint = transport.endpoint(0);
      endpoint.onDisconnect(_ -> end.complete("dropped"));
      endpoint.execute(() -> endpoint.peer(node.address()).send(new Knock(protocol)));
      return end.get(30, TimeUnit.SECONDS);
    }
  }

  private String token(String subject, String... roles) {
    tokensUsed.add(credentials.token(Identity.of(subject, roles), HOUR));
    return tokensUsed.getLast();
  }

  private static String signatureOf(String token) {
    return token.substring(token.lastIndexOf('.') + 1);
  }

  private TernClient connect(String token) {
    return TernClient.builder()
        .seeds(cluster.local().seeds(node.region()))
        .credentials(credentials.authority(), token)
        .connect();
  }

  private static Predicate<Answer> is(Flaw flaw) {
    return answer -> answer instanceof Answer.Invalid it && it.flaw() == flaw;
  }

  private static Answer first(Consumer<Consumer<Answer>> ask) throws Exception {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    ask.accept(answer::complete);
    return answer.get(30, TimeUnit.SECONDS);
  }

  /** A slow machine may refuse a call, which is not what is tested here. */
  private static Answer served(TernClient client, Request request) throws Exception {
    return until(
        () -> first(it -> client.call(request, it)),
        it -> !(it instanceof Answer.Refused || it instanceof Answer.InDoubt));
  }

  private HttpResponse<String> served(LocalNode by, String path, String token, String body)
      throws Exception {
    var request = to(by, path, token).POST(HttpRequest.BodyPublishers.ofString(body));
    return until(() -> send(request), it -> it.statusCode() < 429 && it.statusCode() != 202);
  }

  private static <T> T until(Callable<T> attempt, Predicate<? super T> good) throws Exception {
    T outcome = attempt.call();
    for (int tries = 0; tries < 300 && !good.test(outcome); tries++) {
      Thread.sleep(100);
      outcome = attempt.call();
    }
    assertThat(outcome).matches(good);
    return outcome;
  }

  private HttpResponse<String> get(String path, String token) throws Exception {
    return send(to(node, path, token));
  }

  private HttpResponse<String> post(String path, String token, String body) throws Exception {
    return send(to(node, path, token).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  /** A connection's first bad token is always answered, and later ones only within a rate. */
  private int statusOnNewConnection(String token) throws Exception {
    HttpRequest request =
        to(node, GOLD, token)
            .POST(HttpRequest.BodyPublishers.ofString("[]"))
            .timeout(Duration.ofSeconds(30))
            .build();
    return newHttpClient().send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static HttpRequest.Builder to(LocalNode node, String path, String token) {
    HttpRequest.Builder request = HttpRequest.newBuilder(node.http().resolve(path));
    return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(
        request.timeout(Duration.ofSeconds(30)).build(), HttpResponse.BodyHandlers.ofString());
  }

  /** A WebSocket, one message at a time. */
  private final class Talk implements WebSocket.Listener {
    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    private final WebSocket socket =
        newHttpClient()
            .newWebSocketBuilder()
            .buildAsync(URI.create("wss://127.0.0.1:" + node.httpPort() + "/v1/socket"), this)
            .join();

    String say(String fields) throws InterruptedException {
      socket.sendText(("{'id':1," + fields + "}").replace('\'', '"'), true).join();
      return requireNonNull(heard.poll(30, TimeUnit.SECONDS));
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
      heard.add(text.toString());
      from.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket from, int code, String reason) {
      heard.add("closed: " + reason);
      return null;
    }
  }
}
