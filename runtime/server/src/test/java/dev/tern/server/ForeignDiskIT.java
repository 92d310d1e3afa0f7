package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.group.log.DurableFolders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Disks and settings that do not fit the region in which they turn up. */
@Timeout(300)
class ForeignDiskIT {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final List<String> EAST = List.of("east-1", "east-2", "east-3");

  @TempDir Path folder;

  private final Map<String, Integer> ports = new HashMap<>();
  private final Map<String, TernNode> nodes = new ConcurrentHashMap<>();

  @AfterEach
  void stopAll() {
    nodes.values().parallelStream().forEach(TernNode::close);
  }

  @Test
  void aDiskFromBeforeALeaveAndARejoinStopsItsNodeAndIsKept() throws Exception {
    found(List.of("west-1"));
    List<String> both =
        List.of("west/127.0.0.1:" + port("west-1"), "east/127.0.0.1:" + port("east-1"));
    nodes.get("west-1").reconfigure(configOf("west-1", Map.of("store.directory", both)));
    found(EAST);
    for (int entry = 0; entry < 150; entry++) {
      append("east-1", "old", "e" + entry);
    }
    until("east-1", "/v1/admin/region/leave", "", "\"done\":true");
    EAST.parallelStream().forEach(this::stop);
    for (String node : EAST) {
      Files.move(folder.resolve(node), folder.resolve(node + "-before"));
    }
    Map<String, Object> rejoin = Map.of("store.directory", both, "store.rejoins", 1);
    nodes.get("west-1").reconfigure(configOf("west-1", rejoin));
    found(EAST);
    append("east-1", "new", "after the rejoin");

    stop("east-3");
    Files.move(folder.resolve("east-3"), folder.resolve("east-3-own"));
    Files.move(folder.resolve("east-3-before"), folder.resolve("east-3"));
    assertStops("east-3", Map.of(), "before the region left and joined again");

    assertThat(DurableFolders.list(folder.resolve("east-3/store/shards-0/log"))).isNotEmpty();
    assertThat(until("east-2", "/v1/actors/SingleLog/new/entries", "[]", "confirmed"))
        .contains("[\"after the rejoin\"]");
    DurableFolders.delete(folder.resolve("east-3"));
    start("east-3", Map.of()).awaitReady(PATIENCE);
  }

  @Test
  void aChangedNumberOfGroupsStopsANodeWhateverItsDiskOrItsRole() throws Exception {
    found(List.of("west-1"));
    append("west-1", "kept", "entry");
    Map<String, Object> changed = Map.of("store.groups", 2);

    assertStops("west-2", changed, "store.groups is 2");
    assertStops("west-3", Map.of("store.groups", 2, "roles", List.of("host")), "set it to 1");
    stop("west-1");
    assertStops("west-1", changed, "store.groups is 2");

    start("west-1", Map.of());
    assertThat(until("west-1", "/v1/actors/SingleLog/kept/entries", "[]", "confirmed"))
        .contains("[\"entry\"]");
  }

  @Test
  void aHostOfAnotherClusterOfTheSameNameStops() throws Exception {
    Map<String, Object> host = Map.of("roles", List.of("host"));
    found(List.of("west-1"));
    start("west-2", host).awaitReady(PATIENCE);
    stop("west-2");
    stop("west-1");
    DurableFolders.delete(folder.resolve("west-1"));
    found(List.of("west-1"));

    assertStops("west-2", host, "from another cluster");
  }

  private void assertStops(String name, Map<String, Object> settings, String reason) {
    assertThatThrownBy(
            () -> {
              TernNode node = start(name, settings);
              // It may pass for ready at no time, not even before it has heard the others.
              node.awaitReady(PATIENCE);
            })
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining(reason);
  }

  private void found(List<String> region) throws Exception {
    region.forEach(name -> start(name, Map.of()));
    until(region.getFirst(), "/v1/admin/init", "", "\"done\":true");
    for (String name : region) {
      nodes.get(name).awaitReady(PATIENCE);
    }
  }

  private TernNode start(String name, Map<String, Object> overrides) {
    nodes.put(name, TernNode.start(configOf(name, overrides)));
    return nodes.get(name);
  }

  /** The west is founded by one node, which keeps the directory, and the east by three. */
  private NodeConfig configOf(String name, Map<String, Object> overrides) {
    String region = name.substring(0, name.indexOf('-'));
    Map<String, Object> settings = new HashMap<>(Map.of("name", name, "region", region));
    settings.put("data_dir", folder.resolve(name).toString());
    settings.put("network.port", port(name));
    settings.put("network.http_port", Loopback.freePort());
    settings.putAll(Map.of("host.loops", 1, "host.memory_mib", 64, "store.memory_mib", 32));
    settings.put(
        "store.founders",
        (region.equals("east") ? EAST : List.of("west-1"))
            .stream()
                .map(it -> Map.of("name", it, "zone", it, "address", "127.0.0.1:" + port(it)))
                .toList());
    settings.put("store.directory", List.of("west/127.0.0.1:" + port("west-1")));
    settings.putAll(overrides);
    return NodeConfig.of(settings);
  }

  private int port(String name) {
    return ports.computeIfAbsent(name, _ -> Loopback.freePort());
  }

  private void stop(String name) {
    nodes.remove(name).close();
  }

  private void append(String node, String key, String entry) throws Exception {
    until(node, "/v1/actors/SingleLog/" + key + "/append", "[\"" + entry + "\"]", "confirmed");
  }

  private String until(String node, String path, String body, String wanted) throws Exception {
    int http = nodes.get(node).config().network().httpPort();
    String id = Integer.toString(body.hashCode());
    long startNanos = System.nanoTime();
    while (true) {
      String answer = Loopback.post(http, path, body, "Idempotency-Key", id).text();
      if (answer.contains(wanted)) {
        return answer;
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).as(answer).isLessThan(PATIENCE);
      Thread.sleep(50);
    }
  }
}
