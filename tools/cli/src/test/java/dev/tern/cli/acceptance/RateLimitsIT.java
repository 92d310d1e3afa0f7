package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tern.api.Identity;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.client.TernClient;
import dev.tern.lanternfall.FestivalRef;
import dev.tern.lanternfall.Player;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.local.ClusterSpec;
import dev.tern.local.Credentials;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Floods against a secured node, each from an address of its own. The limits are set so low that
 * any machine can pass them, and what an abuser may get grows with the time that it has taken.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RateLimitsIT {
  private static final int CALLS_A_SECOND = 10;
  private static final int STRANGERS_A_SECOND = 2;
  private static final int CONNECTIONS_A_SECOND = 15;
  private static final int CONNECTIONS = 20;
  private static final int PIPELINED = 6;
  private static final String PROXY = "127.0.1.1";
  private static final String LIMITED = "past its limit";
  private static final String READYZ = "GET /readyz HTTP/1.1\r\n\r\n";
  private static final String KNOCK =
      "GET /v1/socket HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
          + "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
  private static final String CLOSE_FRAME = "\u0088\u0080\0\0\0\0";

  private final TestCluster cluster = new TestCluster(RateLimitsIT.class);
  private Credentials credentials;
  private SSLSocketFactory tls;
  private LocalNode node;

  @BeforeAll
  void start() {
    Map<String, Object> limits =
        Map.of(
            "limits.subject_calls",
            CALLS_A_SECOND,
            "limits.stranger_requests",
            STRANGERS_A_SECOND,
            "limits.stranger_connections",
            CONNECTIONS_A_SECOND,
            "security.rules",
            List.of(Map.of("actor", "Festival", "key", "*", "methods", List.of("*"))),
            "limits.proxies",
            List.of("127.0.1.0/24"));
    LocalCluster.create(
            cluster.dir(),
            ClusterSpec.builder()
                .regions(1, 1, 2, 256)
                .basePort(ClusterSpec.freeBasePort())
                .apps(List.of(ClusterSpec.appOf(Player.class)))
                .secured(true)
                .settings(limits)
                .build())
        .up();
    credentials = requireNonNull(cluster.local().credentials());
    tls = credentials.trust().getSocketFactory();
    node = cluster.local().nodes().getFirst();
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void forgedTokensAreRefusedUncheckedAndNeighboursAreNot() throws Exception {
    String forged = token("ana").replaceFirst("[^.]+$", token("bo").replaceFirst(".*\\.", ""));
    long startNanos = System.nanoTime();

    String got = floodBesideNeighbours("127.0.0.2", mint(forged));

    assertThat(count(got, LIMITED)).isPositive();
    assertThat(count(got, "HTTP/1.1 401"))
        .isBetween(1L, CONNECTIONS + STRANGERS_A_SECOND * (1 + secondsSince(startNanos)));
    assertThat(Files.readString(node.log())).contains("Slowing");
    assertThat(http("127.0.0.1", "GET /metrics HTTP/1.1\r\n" + bearer(token("ops", "admin")), 1))
        .containsPattern("tern_throttled_total\\{limit=\"stranger_requests\"} [1-9]");
  }

  @Test
  void aFloodOfProbesIsSlowedAndAnotherProbeGetsThrough() throws Exception {
    long startNanos = System.nanoTime();

    String got = floodBesideNeighbours("127.0.0.3", READYZ);

    long seconds = secondsSince(startNanos);
    assertThat(count(got, LIMITED)).isPositive();
    assertThat(count(got, "text/plain"))
        .isBetween(1L, CONNECTIONS * seconds + STRANGERS_A_SECOND * (1 + seconds));
  }

  @Test
  void aPlayerGetsOneShareOnAnyNumberOfConnections() throws Exception {
    String mallory = mint(token("mallory"));
    long startNanos = System.nanoTime();

    String got = floodBesideNeighbours("127.0.0.4", mallory);

    assertThat(count(got, LIMITED)).isPositive();
    // The first request on each connection may come before the token is known.
    assertThat(count(got, "HTTP/1.1 200"))
        .isBetween(1L, CONNECTIONS + CALLS_A_SECOND * (1 + secondsSince(startNanos)));
  }

  @Test
  void aPlayerGetsOneShareWithAnyNumberOfTokens() {
    List<String> requests =
        IntStream.range(0, 60)
            .mapToObj(i -> mint(token("collector", "badge" + i)))
            .collect(Collectors.toCollection(ArrayList::new));
    requests.add(requests.removeLast().replaceFirst("\r\n", "\r\nConnection: close\r\n"));
    long startNanos = System.nanoTime();

    String got = exchange("127.0.0.10", String.join("", requests));

    assertThat(count(got, "HTTP/1.1 200"))
        .isBetween(1L, 1 + CALLS_A_SECOND * (1 + secondsSince(startNanos)));
  }

  @Test
  void aBodyOfUnknownLengthIsChargedForAllItsBytes() {
    String token = token("chunky");
    String chunked =
        mint(token).replaceFirst("\r\n", "\r\nTransfer-Encoding: chunked\r\n")
            + "100000\r\n"
            + " ".repeat(0x100000)
            + "\r\n0\r\n\r\n";
    String last = mint(token).replaceFirst("\r\n", "\r\nConnection: close\r\n");

    // That is 25 seconds' worth.
    assertThat(exchange("127.0.0.11", mint(token) + chunked + last)).contains(LIMITED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Transfer-Encoding: chunked", "Content-Length: 999999999", "no header"})
  void aRequestWithoutEndIsAnsweredAndReadNoFurther(String header) throws IOException {
    byte[] chunk = ("10000\r\n" + " ".repeat(0x10000) + "\r\n").getBytes(ISO_8859_1);
    try (Socket socket =
        tls.createSocket("127.0.0.1", node.httpPort(), InetAddress.getByName("127.0.0.12"), 0)) {
      socket.setSoTimeout(60_000);
      String head = mint(token("gusher" + header.length()));
      OutputStream out = socket.getOutputStream();
      out.write(head.replaceFirst("\r\n", "\r\n" + header + "\r\n").getBytes(ISO_8859_1));
      for (int i = 0; i < 40; i++) {
        out.write(chunk);
      }
      assertThat(new String(socket.getInputStream().readNBytes(10), ISO_8859_1))
          .isEqualTo("HTTP/1.1 4");

      // 64 MiB, which is more than the buffers between the two can hold.
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int i = 0; i < 1024; i++) {
                  out.write(chunk);
                }
              });
    }
  }

  @Test
  void aLargeBodyThatNobodyPaysForEndsItsConnection() {
    String token = token("snoop");
    String forbidden =
        "POST /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"
            + bearer(token)
            + "40000\r\n"
            + " ".repeat(0x40000)
            + "\r\n0\r\n\r\n";
    String last = mint(token).replaceFirst("\r\n", "\r\nConnection: close\r\n");

    assertThat(exchange("127.0.0.13", mint(token), forbidden, last))
        .containsOnlyOnce("HTTP/1.1 200")
        .contains("HTTP/1.1 403");
  }

  @Test
  void connectionsThatProveNothingAreDroppedBeforeTheirHandshakes() throws Exception {
    long startNanos = System.nanoTime();

    String got = together(200, () -> http("127.0.0.5", READYZ, 1));

    assertThat(count(got, "HTTP/1.1 "))
        .isBetween(1L, Math.min(199, CONNECTIONS_A_SECOND * (2 + secondsSince(startNanos))));
    assertThat(http("127.0.0.6", READYZ, 1)).contains("HTTP/1.1 ").doesNotContain(LIMITED);
  }

  @Test
  void playersBehindOneAddressAServiceAndAProxyAreNotHeldToItsLimits() throws Exception {
    for (int i = 0; i < 60; i++) {
      assertThat(http("127.0.0.7", mint(token("lodger" + i)), 2))
          .contains(" 200 ")
          .doesNotContain(LIMITED);
    }
    assertThat(count(http("127.0.0.7", mint(token("shop", "service")), 300), " 200 "))
        .isEqualTo(300);
    String probes = together(60, () -> http(PROXY, READYZ, 2));
    assertThat(count(probes, "text/plain")).isEqualTo(120);
  }

  @Test
  void aPipelineEndsWithItsEighthRefusal() {
    String got = http("127.0.0.9", READYZ, 40);

    assertThat(count(got, LIMITED)).isEqualTo(8);
    assertThat(got).containsIgnoringCase("connection: close");
  }

  @Test
  void aWebSocketThatFloodsIsDropped() throws Exception {
    String hello = "{\"id\":1,\"op\":\"hello\",\"token\":\"%s\"}";
    long startNanos = System.nanoTime();

    String stranger = webSocket(frame(hello.formatted("a.b.c")).repeat(500));
    String player =
        webSocket(
            frame(hello.formatted(token("pinger")))
                + frame("{\"id\":2,\"op\":\"ping\"}").repeat(500));

    long seconds = secondsSince(startNanos);
    assertThat(count(stranger, "invalid")).isLessThan(2 + STRANGERS_A_SECOND * (1 + seconds));
    assertThat(count(player, "\"id\":2")).isLessThan(2 + CALLS_A_SECOND * (6 + seconds));
    assertThat(
            webSocket(frame(hello.formatted(token("quiet"))) + frame("{\"id\":2,\"op\":\"ping\"}")))
        .startsWith("HTTP/1.1 101");
  }

  @Test
  void aJavaClientThatFloodsGetsOnlyItsShare() {
    long startNanos = System.nanoTime();
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    try (TernClient client = clientOf("hasty")) {
      for (int i = 0; i < 1000; i++) {
        answers.add(new CompletableFuture<>());
        client.call(PlayerRef.Requests.gold("hasty"), answers.getLast()::complete);
      }
      assertThat(judged(answers)).isLessThan(2 + CALLS_A_SECOND * (6 + secondsSince(startNanos)));
    }
    assertThat(http("127.0.0.1", mint(token("calm")), 1)).contains(" 200 ");
  }

  @Test
  void alsoWhenItsUpdatesTravelAsRuns() {
    long startNanos = System.nanoTime();
    List<CompletableFuture<Answer>> answers =
        Stream.generate(CompletableFuture<Answer>::new).limit(1000).toList();
    try (TernClient client = clientOf("runner")) {
      Request update = FestivalRef.Requests.catchLantern("runs", "runner");
      // Updates leave as runs only once their host has served one.
      Patience.until(
          "a first update",
          () -> FestivalRef.of(client, "runs").catchLantern("runner").exceptionally(_ -> 0).join(),
          it -> it > 0);
      client.loop().execute(() -> answers.forEach(it -> client.call(update, it::complete)));

      assertThat(judged(answers)).isLessThan(2 + CALLS_A_SECOND * (6 + secondsSince(startNanos)));
    }
  }

  @Test
  void aJavaClientsWatchesAreNotCountedAsItsPlayersCalls() {
    try (TernClient client = clientOf("watcher")) {
      List<CompletableFuture<Answer>> firstAnswers = new ArrayList<>();
      for (int i = 0; i < 400; i++) {
        firstAnswers.add(new CompletableFuture<Answer>().orTimeout(60, TimeUnit.SECONDS));
        client.watch(FestivalRef.Requests.scores("sky" + i), firstAnswers.getLast()::complete);
      }
      // As calls, they would get the client dropped again and again.
      assertThat(firstAnswers)
          .allSatisfy(it -> assertThat(it).succeedsWithin(Duration.ofMinutes(1)));
    }
  }

  @Test
  void norAreTheReceiptsThatASocketTakesUpWithinABoundOfTheirOwn() {
    String hello = "{\"id\":1,\"op\":\"hello\",\"token\":\"%s\"}".formatted(token("returner"));
    String follow = frame("{\"id\":2,\"op\":\"follow\",\"receipt\":\"x\"}");

    String got = exchange("127.0.0.14", KNOCK, frame(hello), follow.repeat(1000) + CLOSE_FRAME);

    // As calls, they would get the socket dropped after 60.
    assertThat(count(got, "as it was issued")).isGreaterThan(200);
  }

  private TernClient clientOf(String subject) {
    return TernClient.builder()
        .seeds(List.of(node.address()))
        .credentials(credentials.authority(), token(subject))
        .connect();
  }

  private static long judged(List<CompletableFuture<Answer>> answers) {
    return answers.stream()
        .map(CompletableFuture::join)
        .filter(it -> !(it instanceof Answer.Refused || it instanceof Answer.InDoubt))
        .count();
  }

  /** Returns what the abuser got. A new player and a probe at its address must not be limited. */
  private String floodBesideNeighbours(String from, String request) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<String> flood =
          threads.submit(() -> together(CONNECTIONS, () -> http(from, request, PIPELINED)));
      for (int i = 0; i < 8; i++) {
        assertThat(http(from, mint(token(from + "/" + i)), 3))
            .contains(" 200 ")
            .doesNotContain(LIMITED);
        assertThat(http(from, READYZ, 1)).contains("text/plain");
        Thread.sleep(100);
      }
      return flood.get();
    }
  }

  private static String together(int count, Callable<String> each) throws Exception {
    StringBuilder all = new StringBuilder();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> one :
          threads.invokeAll(IntStream.range(0, count).mapToObj(_ -> each).toList())) {
        all.append(one.get());
      }
    }
    return all.toString();
  }

  /** Pipelines a request, and returns all that comes back. */
  private String http(String from, String request, int times) {
    return exchange(
        from,
        request.repeat(times - 1) + request.replaceFirst("\r\n", "\r\nConnection: close\r\n"));
  }

  private String webSocket(String frames) {
    return exchange("127.0.0.8", KNOCK, frames + CLOSE_FRAME);
  }

  /** Sends each part once the one before has had an answer, and reads until the node hangs up. */
  private String exchange(String from, String... parts) {
    StringBuilder got = new StringBuilder();
    try (Socket socket =
        tls.createSocket("127.0.0.1", node.httpPort(), InetAddress.getByName(from), 0)) {
      socket.setSoTimeout(60_000);
      int next = 0;
      byte[] buffer = new byte[8192];
      for (int read = 0; read >= 0; read = socket.getInputStream().read(buffer)) {
        got.append(new String(buffer, 0, read, ISO_8859_1));
        if (next < parts.length) {
          socket.getOutputStream().write(parts[next++].getBytes(ISO_8859_1));
        }
      }
    } catch (IOException dropped) {
      got.append("dropped");
    }
    return got.toString();
  }

  /** A text frame whose mask is zero. */
  private static String frame(String text) {
    int length = text.length();
    String size =
        length < 126
            ? "" + (char) (0x80 + length)
            : "\u00fe" + (char) (length >> 8) + (char) (length & 0xff);
    return "\u0081" + size + "\0\0\0\0" + text;
  }

  /** A request that any good token may make, and that no slow machine refuses. */
  private static String mint(String token) {
    return "POST /v1/keys HTTP/1.1\r\n" + bearer(token);
  }

  private static String bearer(String token) {
    return "Authorization: Bearer " + token + "\r\n\r\n";
  }

  private String token(String subject, String... roles) {
    return credentials.token(Identity.of(subject, roles), Duration.ofHours(1));
  }

  private static long count(String text, String part) {
    return Pattern.compile(Pattern.quote(part)).matcher(text).results().count();
  }

  private static long secondsSince(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + 1;
  }
}
