package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.HttpEntrance.PLAIN;
import static dev.tern.cli.acceptance.Patience.insist;
import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.cli.Main;
import dev.tern.client.TernClient;
import dev.tern.lanternfall.MatchRef;
import dev.tern.lanternfall.Player;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.lanternfall.probe.MultiLogRef;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalCluster;
import dev.tern.local.RegionSpec;
import dev.tern.server.sight.StatusJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Metrics, alerts, traces, logs and {@code tern status}, on three regions of real processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SightIT {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> REGIONS = List.of("virginia", "oregon", "frankfurt");
  private static final String CALLERS_SPAN = "00f067aa0ba902b7";

  private static CollectorStub collector;
  private static TestCluster cluster;
  private static Map<String, String> healthyScrapes;
  private static Map<String, String> cutScrapes;

  @BeforeAll
  static void up() throws IOException {
    collector = new CollectorStub();
    cluster = new TestCluster(SightIT.class);
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .basePort(ClusterSpec.freeBasePort())
            .apps(List.of(ClusterSpec.appOf(Player.class)))
            .settings(
                Map.of(
                    "store.memory_mib",
                    64,
                    "sight.otlp_url",
                    collector.url(),
                    "sight.log_format",
                    "json"))
            .jvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    REGIONS.forEach(name -> spec.region(new RegionSpec(name, 1, 2, 384, false)));
    LocalCluster.create(cluster.dir(), spec.build()).up();
  }

  @AfterAll
  static void down() throws IOException {
    collector.close();
    cluster.close();
  }

  @Test
  @Order(1)
  void aTraceFollowsATaskToItsCallsAndAcrossRegions() {
    insist(() -> PlayerRef.of(cluster.client("oregon"), "ana").moveHere().gold());
    insist(() -> MatchRef.of(cluster.client("virginia"), "final").enter("ana"));
    insist(() -> MatchRef.of(cluster.client("virginia"), "final").standings());
    assertThat(collector.spans()).isEmpty();

    String trace = newTraceId();
    until(
        "the task to run",
        () ->
            send(
                request("virginia", "/v1/actors/Match/final/payOut")
                    .header("traceparent", traceparent(trace))
                    .POST(BodyPublishers.ofString("[]"))),
        it -> it.contains("confirmed"));

    awaitChain(
        trace,
        "Match/payOut at virginia-1: confirmed",
        "Player/collectPrize at virginia-1: confirmed",
        "Player/collectPrize at oregon-1: confirmed");
    assertThat(collector.spans()).extracting(CollectorStub.Seen::trace).containsOnly(trace);
  }

  @Test
  @Order(2)
  void theJavaClientAndASocketBringTheirTracesToo() {
    String fromJava = newTraceId();
    try (TernClient client =
        TernClient.builder()
            .seeds(cluster.local().seeds("oregon"))
            .tracing(() -> traceparent(fromJava))
            .connect()) {
      insist(() -> PlayerRef.of(client, "ana").gold());
    }
    String fromSocket = newTraceId();
    URI door = URI.create(node("oregon").toString().replace("http", "ws") + "/v1/socket");
    WebSocket socket =
        PLAIN.newWebSocketBuilder().buildAsync(door, new WebSocket.Listener() {}).join();
    socket.sendText("{\"id\":1,\"op\":\"hello\"}", true).join();
    socket
        .sendText(
            """
        {"id":2,"op":"call","actor":"Player","key":"ana","method":"spend","args":[99999],"traceparent":"%s"}"""
                .formatted(traceparent(fromSocket)),
            true)
        .join();

    awaitChain(fromJava, "Player/gold at oregon-1: confirmed");
    awaitChain(fromSocket, "Player/spend at oregon-1: rejected");
    socket.abort();
  }

  @Test
  @Order(3)
  void lookingAtAnActorDoesNotClaimIt() {
    JsonNode unheardOf = inspect("virginia", "Player/bo", _ -> true);
    assertThat(unheardOf.path("owner").isNull()).isTrue();

    insist(
        () -> PlayerRef.of(cluster.client("frankfurt"), "bo").withIdempotencyKey("once").earn(5));

    JsonNode bo = inspect("virginia", "Player/bo", it -> it.path("version").isNumber());
    assertThat(bo.path("owner").asText()).isEqualTo("frankfurt");
    assertThat(bo.path("version").asLong()).isEqualTo(1);
  }

  @Test
  @Order(4)
  void aPartitionShowsInTheStatusAndTheMetricsAndGoesAgain() {
    insist(
        () ->
            MultiLogRef.of(cluster.client("virginia"), "log").withIdempotencyKey("a").append("a"));
    insist(
        () -> MultiLogRef.of(cluster.client("oregon"), "log").withIdempotencyKey("b").append("b"));
    awaitStatus("virginia", 0, "All is well");
    healthyScrapes = scrapeAll();

    cluster.run("fault cut oregon virginia");
    cluster.run("fault cut oregon frankfurt");
    awaitStatus("virginia", 3, "Partition: oregon is cut off, or down");
    awaitStatus("oregon", 3, "Partition: this region, oregon, is cut off from all others");
    HttpEntrance oregon = cluster.http("oregon").getFirst();
    Patience.keys("cut", 3).forEach(entry -> oregon.appendTentatively("log", entry));
    cluster.http("virginia").getFirst().query("Player/ana/gold");

    JsonNode log = inspect("oregon", "MultiLog/log", _ -> true);
    assertThat(log.path("owner").asText()).isEqualTo("virginia");
    assertThat(log.path("pending").asLong()).isEqualTo(3);
    assertThat(metric("oregon", "tern_tentative_backlog")).isEqualTo(3);
    assertThat(metric("virginia", "tern_refusals_total.*region_unreachable")).isPositive();
    assertThat(metric("virginia", "tern_http_responses_total.*\"503\"")).isPositive();
    String silence = "tern_link_silence_seconds.*\"virginia\"";
    // The updates must have waited for over a second, however long the statuses took.
    double longS = Math.max(6, metric("oregon", silence) + 2);
    until("a long silence", () -> metric("oregon", silence), it -> it > longS);
    cutScrapes = scrapeAll();

    cluster.run("fault heal");
    until("the backlog to drain", () -> metric("oregon", "tern_tentative_backlog"), it -> it == 0);
    String lag = "tern_confirmation_lag_seconds";
    assertThat(metric("oregon", lag + "_count.*\"virginia\""))
        .isGreaterThan(metric("oregon", lag + "_bucket.*\"virginia\".*le=\"1.0\""));
    until("all to be well", () -> cluster.attempt("status"), it -> it.exitCode() == 0);
  }

  @Test
  @Order(5)
  void aQuietNodeTimesEveryCall() {
    String series = "tern_call_seconds_count.*method=\"profile\".*type=\"Player\"";
    for (int i = 0; i < 20; i++) {
      PlayerRef.of(cluster.client("frankfurt"), "bo").profile().join();
    }

    assertThat(metric("frankfurt", series)).isEqualTo(20);
    assertThat(metric("frankfurt", "tern_commit_seconds_count")).isPositive();
  }

  @Test
  @Order(6)
  void aRegionSaysWhenItWasBackedUp(@TempDir Path spare) {
    String name = "tern_backup_timestamp_seconds";
    assertThat(metric("oregon", name)).isZero();
    long beganS = System.currentTimeMillis() / 1000;

    cluster.run("backup --region oregon --to " + spare.resolve("backup"));

    assertThat(metric("oregon", name)).isGreaterThanOrEqualTo((double) beganS);
    assertThat(metric("virginia", name)).isZero();
  }

  @Test
  @Order(6)
  void everyAlertUsesWhatANodeServesAndHasARunbook() throws IOException {
    String served = scrapeAll().get("oregon");

    assertThat(AlertRules.metrics())
        .hasSizeGreaterThan(10)
        .allSatisfy(name -> assertThat(served).contains("\n" + name + "{"));
    assertThat(AlertRules.labels())
        .filteredOn(it -> !Set.of("job", "instance").contains(it))
        .isNotEmpty()
        .allSatisfy(label -> assertThat(served).containsPattern("[{,]" + label + "="));
    assertThat(Files.readAllLines(Path.of("../..", "docs", "operating", "runbooks.md")))
        .filteredOn(it -> it.startsWith("## "))
        .map(it -> it.substring(3))
        .containsExactlyElementsOf(AlertRules.names());
    assertThat(served).as("labels are bounded, so no key is among them").doesNotContain("\"ana\"");
    assertThat(served.lines().filter(it -> it.startsWith("# HELP")))
        .isNotEmpty()
        .allMatch(it -> it.matches("# HELP \\S+ \\S.*"));
    String dashboard = Files.readString(Path.of("../..", "deploy", "grafana", "tern.json"));
    assertThat(Pattern.compile("tern_\\w+").matcher(dashboard).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(served).contains("\n" + name.group() + "{"));
  }

  @Test
  @Order(7)
  void prometheusIsQuietOnHealthyScrapesAndFiresOnThoseOfThePartition(@TempDir Path scratch)
      throws IOException, InterruptedException {
    assumeTrue(AlertRules.promtoolIsInstalled(), "promtool is not on the path");

    AlertRules.assertOwnTestPasses();
    AlertRules.assertFiring(scratch, withoutDirectory(healthyScrapes));
    AlertRules.assertFiring(scratch, withoutDirectory(cutScrapes), "TernRegionUnreachable");
  }

  @Test
  @Order(8)
  void theLogIsOneJsonObjectALine() throws IOException {
    List<JsonNode> events = new ArrayList<>();
    for (String line : Files.readAllLines(cluster.local().nodes("oregon").getFirst().log())) {
      events.add(JSON.readTree(line));
    }

    assertThat(events)
        .allSatisfy(
            it -> assertThat(it.at("/context/properties/node").asText()).isEqualTo("oregon-1"))
        .anySatisfy(
            it ->
                assertThat(it.path("formattedMessage").asText()).startsWith("oregon-1 listens at"));
  }

  /** Waits for spans that hang one under the other, the first of them under the caller's. */
  private static void awaitChain(String trace, String... summaries) {
    until(
        "the spans " + List.of(summaries),
        collector::spans,
        spans -> {
          List<String> parents = List.of(CALLERS_SPAN);
          for (String summary : summaries) {
            List<String> above = parents;
            parents =
                spans.stream()
                    .filter(
                        it ->
                            it.trace().equals(trace)
                                && above.contains(it.parent())
                                && it.summary().equals(summary))
                    .map(CollectorStub.Seen::id)
                    .toList();
          }
          return !parents.isEmpty();
        });
  }

  private static void awaitStatus(String region, int exitCode, String words) {
    Supplier<TestCluster.Outcome> status =
        () -> {
          StringWriter output = new StringWriter();
          int code =
              Main.commandLine()
                  .setOut(new PrintWriter(output))
                  .execute("status", "--url", node(region).toString());
          return new TestCluster.Outcome(code, output.toString());
        };
    until(words, status, it -> it.exitCode() == exitCode && it.output().contains(words));
  }

  private static JsonNode inspect(String region, String actor, Predicate<JsonNode> good) {
    return until(
        "a sight of " + actor,
        () ->
            StatusJson.read(
                send(request(region, "/v1/inspect/" + actor)).getBytes(StandardCharsets.UTF_8),
                JsonNode.class),
        good);
  }

  /** The sum of the series that begin so. */
  private static double metric(String region, String pattern) {
    return send(request(region, "/metrics"))
        .lines()
        .filter(it -> it.matches(pattern + ".*"))
        .mapToDouble(it -> Double.parseDouble(it.substring(it.lastIndexOf(' '))))
        .sum();
  }

  private static Map<String, String> scrapeAll() {
    return REGIONS.stream()
        .collect(Collectors.toMap(it -> it, it -> send(request(it, "/metrics"))));
  }

  /** A cut may unseat the directory's leader for a moment, which the replay would draw out. */
  private static Map<String, String> withoutDirectory(Map<String, String> scrapes) {
    return scrapes.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                it -> it.getValue().replaceAll(".*group=\"directory\".*\n", "")));
  }

  private static String newTraceId() {
    return UUID.randomUUID().toString().replace("-", "");
  }

  private static String traceparent(String trace) {
    return "00-" + trace + "-" + CALLERS_SPAN + "-01";
  }

  private static URI node(String region) {
    return cluster.local().nodes(region).getFirst().http();
  }

  private static HttpRequest.Builder request(String region, String path) {
    return HttpRequest.newBuilder(node(region).resolve(path)).timeout(Patience.LIMIT);
  }

  private static String send(HttpRequest.Builder request) {
    return PLAIN.sendAsync(request.build(), BodyHandlers.ofString()).join().body();
  }
}
