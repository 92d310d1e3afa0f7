package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.together;
import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Promise 5, when every disk of a region has stalled and then its coordinator loses power. */
@EnabledOnOs(OS.LINUX)
class StalledDisksIT {
  private static final String REGION = "virginia";

  /** With the pauses between them, they outlast several reigns of coordinators that cannot save. */
  private static final int ROUNDS = 40;

  @Test
  void theWarmCopiesOfTheOtherNodesServeOn() throws IOException {
    try (TestCluster cluster = new TestCluster(StalledDisksIT.class)) {
      cluster.run(
          "up --regions 1 --nodes 3 --loops 2 --heap-mib 512 --fault-shim --base-port "
              + ClusterSpec.freeBasePort());
      List<LocalNode> nodes = cluster.local().nodes(REGION);
      LocalNode coordinator = coordinatorAmong(nodes);
      HttpEntrance survivor =
          HttpEntrance.to(nodes.get((nodes.indexOf(coordinator) + 1) % nodes.size()));
      List<String> keys = keys("warm", 60);
      together(
          keys,
          key ->
              until(
                  "a warm copy",
                  () -> survivor.update("MultiLog/" + key + "/append", "warm"),
                  reply -> reply.is(Reply.Status.CONFIRMED)));

      nodes.forEach(node -> cluster.run("fault slow-disk " + node.name() + " 6000"));
      // A fence check needs no disk, unless it is behind a write.
      assertThat(together(keys, key -> survivor.appendTentatively(key, "stalled")))
          .allMatch(Reply::served);
      cluster.run("fault power-loss " + coordinator.name());
      Patience.sleepMs(2000);

      List<Boolean> served = together(keys, key -> survivor.view(key, "tentative").served());
      List<String> living = keys.stream().filter(key -> served.get(keys.indexOf(key))).toList();
      assertThat(living).as("about two thirds of the copies").hasSizeGreaterThan(25);
      for (int round = 0; round < ROUNDS; round++) {
        String entry = "round-" + round;
        assertThat(together(living, key -> survivor.appendTentatively(key, entry)))
            .as(entry)
            .allMatch(Reply::served);
        assertThat(together(living, key -> survivor.view(key, "tentative")))
            .as(entry)
            .allMatch(view -> view.entries().contains(entry));
        Patience.sleepMs(300);
      }
    }
  }

  private static LocalNode coordinatorAmong(List<LocalNode> nodes) throws IOException {
    try (InputStream body = nodes.getFirst().http().resolve("/v1/status").toURL().openStream()) {
      JsonNode region = new ObjectMapper().readTree(body).path("region");
      String name =
          region
              .path("hosts")
              .valueStream()
              .filter(host -> host.path("address").equals(region.path("coordinator")))
              .map(host -> host.path("node").asText())
              .findAny()
              .orElseThrow();
      return nodes.stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
    }
  }
}
