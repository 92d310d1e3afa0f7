package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.server.Loopback.Reply;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.sight.GameMetrics;
import dev.tern.transport.OpenFiles;
import io.micrometer.core.instrument.Metrics;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes in one JVM, with real sockets and disks, driven over HTTP. */
@Timeout(180)
class TernNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @TempDir Path folder;

  private final List<Integer> ports =
      IntStream.range(0, 4).mapToObj(_ -> Loopback.freePort()).toList();
  private final List<TernNode> nodes = new ArrayList<>();

  @AfterEach
  void stopAll() {
    nodes.parallelStream().forEach(TernNode::close);
  }

  /** Node {@code index} of a region whose first {@code founders} nodes found its store. */
  private NodeConfig config(int index, int founders, String... roles) {
    return NodeConfig.of(settings(index, founders, roles));
  }

  private Map<String, Object> settings(int index, int founders, String... roles) {
    Map<String, Object> settings = new HashMap<>();
    settings.putAll(Map.of("name", "n" + index, "region", "east", "roles", List.of(roles)));
    settings.put("data_dir", folder.resolve("n" + index).toString());
    settings.put("network.port", ports.get(index));
    settings.put("network.http_port", Loopback.freePort());
    settings.put("network.seeds", ports.stream().map(port -> "127.0.0.1:" + port).toList());
    settings.putAll(Map.of("host.loops", 2, "host.memory_mib", 64, "store.memory_mib", 32));
    settings.put(
        "store.founders",
        IntStream.range(0, founders)
            .mapToObj(
                i ->
                    Map.of(
                        "name", "n" + i, "zone", "n" + i, "address", "127.0.0.1:" + ports.get(i)))
            .toList());
    return settings;
  }

  private void start(NodeConfig... configs) throws InterruptedException {
    for (NodeConfig config : configs) {
      nodes.add(TernNode.start(config));
    }
    if (nodes.size() == configs.length) {
      nodes.getFirst().init(PATIENCE);
    }
    for (TernNode node : nodes.subList(nodes.size() - configs.length, nodes.size())) {
      node.awaitReady(PATIENCE);
    }
  }

  private void startThree() throws InterruptedException {
    start(
        config(0, 3, "host", "store"),
        config(1, 3, "host", "store"),
        config(2, 3, "host", "store"));
  }

  private int http(int node) {
    return nodes.get(node).config().network().httpPort();
  }

  private static Reply until(Predicate<Reply> good, Callable<Reply> request) throws Exception {
    long startNanos = System.nanoTime();
    Reply reply = request.call();
    while (!good.test(reply)) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("%s", reply)
          .isLessThan(PATIENCE);
      Thread.sleep(50);
      reply = request.call();
    }
    return reply;
  }

  /** Calls as a careful client would: again, under the same key, while refused or in doubt. */
  private JsonNode call(int node, String path, String body, String id) throws Exception {
    return until(
            reply -> reply.code() < 429,
            () -> Loopback.post(http(node), "/v1/actors/" + path, body, "Idempotency-Key", id))
        .json();
  }

  private int append(int node, String key, String entry) throws Exception {
    return call(node, "SingleLog/" + key + "/append", "[\"" + entry + "\"]", entry)
        .get("result")
        .asInt();
  }

  private String entries(int node, String key) throws Exception {
    return call(node, "SingleLog/" + key + "/entries", "[]", "read").get("result").toString();
  }

  @Test
  void nodesJoinByOneNameAndTakeTheFoundersAndGroupsFromTheStore() throws Exception {
    Map<String, Object> founder = settings(0, 1, "store");
    founder.put("store.groups", 3);

    start(NodeConfig.of(founder), joiner(1, "host"), joiner(2, "host", "store"));

    for (int key = 0; key < 20; key++) {
      append(1, "k" + key, "a");
      assertThat(append(2, "k" + key, "b")).isEqualTo(2);
    }
  }

  private NodeConfig joiner(int index, String... roles) {
    Map<String, Object> settings = settings(index, 1, roles);
    settings.keySet().removeAll(List.of("store.founders", "network.seeds"));
    settings.put("store.seeds", "localhost:" + ports.getFirst());
    return NodeConfig.of(settings);
  }

  @Test
  void aCallIsAnsweredThoughNoHostLoopGetsATurn() throws Exception {
    start(config(0, 1, "host", "store"));
    append(0, "k", "a");
    CompletableFuture<Void> released = new CompletableFuture<>();
    try {
      for (HostLoop host : nodes.getFirst().parts().hosts()) {
        CompletableFuture<Void> held = new CompletableFuture<>();
        host.endpoint()
            .execute(
                () -> {
                  held.complete(null);
                  released.join();
                });
        held.join();
      }

      // The accepting thread would refuse a call on a new connection, but passes this on.
      assertThat(Loopback.post(http(0), "/v1/keys", "").code()).isEqualTo(200);
      assertThat(Loopback.post(http(0), "/v1/actors/SingleLog/k/entries", "[]").code())
          .isGreaterThanOrEqualTo(429);
    } finally {
      released.complete(null);
    }
  }

  @Test
  void anyNodeAnswersForAnyActorAndARepeatIsAppliedOnce() throws Exception {
    startThree();

    assertThat(List.of(append(0, "k", "a"), append(1, "k", "b"), append(2, "k", "a")))
        .containsExactly(1, 2, 1);
    assertThat(entries(2, "k")).isEqualTo("[\"a\",\"b\"]");
    assertThat(call(0, "SingleLog/k/append?ifVersion=1", "[\"c\"]", "c").get("status").asText())
        .isEqualTo("rejected");
    String minted = Loopback.post(http(1), "/v1/keys", "").json().get("key").asText();
    assertThat(append(2, minted, "a")).isEqualTo(1);

    JsonNode tentative = call(0, "MultiLog/k/append?wait=tentative", "[\"m\"]", "m");
    // A late call can find its verdict there already, and then has no receipt to try.
    for (int i = 0; i < 5 && !tentative.has("receipt"); i++) {
      assertThat(tentative.path("status").asText()).as("%s", tentative).isEqualTo("confirmed");
      assertThat(tentative.path("result").asInt()).isEqualTo(1);
      tentative = call(0, "MultiLog/k" + i + "/append?wait=tentative", "[\"m\"]", "m");
    }
    String receipt = "/v1/receipts/" + tentative.get("receipt").asText();
    Reply verdict = until(reply -> reply.code() != 202, () -> Loopback.get(http(1), receipt));
    assertThat(verdict.outcome()).isEqualTo("200 confirmed");
    assertThat(verdict.json().get("result").asInt()).isEqualTo(1);

    JsonNode status = Loopback.get(http(0), "/v1/status").json();
    assertThat(status.at("/region/topology/regions/0/name").asText()).isEqualTo("east");
    assertThat(
            status.at("/region/hosts").valueStream().mapToInt(it -> it.get("shards").asInt()).sum())
        .isEqualTo(1024);
    GameMetrics.collect();
    Metrics.counter("game.purchases", "item", "oil").increment(3);
    Metrics.counter("tern.forged").increment();
    assertThat(Loopback.get(http(0), "/metrics").text())
        .contains("game_purchases_total{item=\"oil\"} 3")
        .doesNotContain("tern_forged")
        .contains("tern_host_commit_total{", "tern_replica_caught_up{", "jvm_memory_used_bytes")
        .contains("tern_sent_bytes_total{peer_region=\"east\"}");
    assertThat(Loopback.post(http(0), "/v1/admin/region/leave", "").text()).contains("last region");
  }

  @Test
  void aRollingRestartKeepsEveryEntry() throws Exception {
    startThree();

    for (int round = 0; round < 3; round++) {
      TernNode stopped = nodes.removeFirst();
      stopped.close();
      for (int key = 0; key < 20; key++) {
        assertThat(append(0, "k" + key, "e" + round)).isEqualTo(round + 1);
      }
      start(stopped.config());
    }

    assertThat(entries(2, "k7")).isEqualTo("[\"e0\",\"e1\",\"e2\"]");
  }

  @Test
  void aStoreOnlyNodePassesCallsToHostsAndAHostCanBeDrained() throws Exception {
    start(config(0, 1, "store"), config(1, 1, "host"), config(2, 1, "host"));
    assertThat(append(0, "k", "a")).isEqualTo(1);

    until(
        reply -> reply.text().contains("\"done\":true"),
        () -> Loopback.post(http(1), "/v1/admin/node/drain", ""));

    assertThat(Loopback.get(http(1), "/readyz").text()).contains("draining");
    nodes.get(1).close();
    assertThat(append(0, "k", "b")).isEqualTo(2);
  }

  @Test
  void aNodeThatOnlyPassesCallsOnIsNotReadyOnceNoHostAnswers() throws Exception {
    start(config(0, 1, "store"), config(1, 1, "host"));
    until(reply -> reply.code() == 200, () -> Loopback.get(http(0), "/readyz"));

    nodes.get(1).close();

    until(reply -> reply.text().contains("out of touch"), () -> Loopback.get(http(0), "/readyz"));
  }

  @Test
  void aStartThatFailsLeavesNothingHeld() throws Exception {
    NodeConfig config = config(0, 1, "host", "store");
    try (var _ =
        new ServerSocket(config.network().httpPort(), 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> TernNode.start(config))
          .isInstanceOf(BadConfig.class)
          .hasMessageContaining("cannot listen");
    }

    start(config);
    assertThat(append(0, "k", "a")).isEqualTo(1);
  }

  @Test
  void aNodeDoesNotStartWithMoreSocketsThanItHasFiles() {
    int most = 10_000_000;
    assumeTrue(OpenFiles.HERE.sockets() < most, "this process has files for any setting");
    Map<String, Object> settings = settings(0, 1, "host", "store");
    settings.put("network.max_sockets", most);

    assertThatThrownBy(() -> TernNode.start(NodeConfig.of(settings)))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("network.max_sockets");
  }
}
