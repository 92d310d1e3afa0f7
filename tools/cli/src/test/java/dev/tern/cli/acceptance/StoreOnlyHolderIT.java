package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.schema.Catalog;
import dev.tern.lanternfall.probe.SingleLogType;
import dev.tern.local.ClusterSpec;
import dev.tern.server.TernNode;
import dev.tern.server.config.ConfigFile;
import dev.tern.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The standby of the east is on a node that has only the store's role. */
class StoreOnlyHolderIT {
  private static final Catalog ACTORS = new Catalog(List.of(SingleLogType.INSTANCE));

  private final int basePort = ClusterSpec.freeBasePort();
  private final Map<String, Integer> ports =
      Map.of("east-1", basePort, "west-1", basePort + 2, "west-2", basePort + 4);
  private final List<TernNode> nodes = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stopAll() {
    nodes.parallelStream().forEach(TernNode::close);
  }

  @Test
  void aPromotionComesToItsFenceOnlyIfThatNodeHasTheActors() throws Exception {
    TernNode east = start(config("east-1", "east-1", "host", "store"), ACTORS);
    east.init(Patience.LIMIT);
    east.awaitReady(Patience.LIMIT);
    TernNode store = start(config("west-1", "west-2", "store"), new Catalog(List.of()));
    TernNode host = start(config("west-2", "west-2", "host"), ACTORS);
    east.nameStoreDirectory(List.of(east.config().address(), store.config().address()));
    store.init(Patience.LIMIT);
    host.awaitReady(Patience.LIMIT);

    assertThat(promoteEast()).contains("west-1 cannot host", "host.apps");
    Patience.until("that to hold up no restart", () -> readiness("west-1"), it -> it == 200);

    store.close();
    start(store.config(), ACTORS).awaitReady(Patience.LIMIT);
    assertThat(promoteEast()).contains("no fence.command");
  }

  private int readiness(String node) {
    URI probe = URI.create("http://127.0.0.1:%d/readyz?strict=true".formatted(ports.get(node) + 1));
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.sendAsync(
              HttpRequest.newBuilder(probe).build(), HttpResponse.BodyHandlers.discarding())
          .join()
          .statusCode();
    }
  }

  private String promoteEast() {
    String entrance = folder.resolve("west-2.toml").toString();
    List<String> command = List.of("promote", "--config", entrance, "east", "--accept-data-loss");
    return until(
        "a standby", () -> TestCluster.execute(command).output(), it -> !it.contains("no standby"));
  }

  private TernNode start(NodeConfig config, Catalog actors) {
    nodes.add(TernNode.start(config, actors));
    return nodes.getLast();
  }

  private NodeConfig config(String name, String host, String... roles) throws IOException {
    String region = name.substring(0, name.indexOf('-'));
    String founder = region + "-1";
    Map<String, Object> settings = new HashMap<>();
    settings.putAll(Map.of("name", name, "region", region, "roles", List.of(roles)));
    settings.put("data_dir", folder.resolve(name).toString());
    settings.put("network.port", ports.get(name));
    settings.put("network.http_port", ports.get(name) + 1);
    settings.put("network.seeds", List.of(address(host)));
    settings.putAll(Map.of("host.loops", 1, "host.memory_mib", 64, "store.memory_mib", 32));
    settings.put(
        "store.founders",
        List.of(Map.of("name", founder, "zone", founder, "address", address(founder))));
    settings.put("standby.at_founding", true);
    if (region.equals("west")) {
      settings.put("store.directory", List.of("east/" + address("east-1")));
    }
    return ConfigFile.write(folder.resolve(name + ".toml"), settings);
  }

  private String address(String node) {
    return "127.0.0.1:" + ports.get(node);
  }
}
