package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One cluster of three regions of three nodes needs no operator for its directory. */
class DirectoryFaultsIT {
  private final TestCluster cluster = new TestCluster(DirectoryFaultsIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void itBearsTwoDisksAndThenAllOfThemAndThenARegionAndAPowerCut() {
    cluster.run(
        "up --regions 3 --loops 1 --heap-mib 320 --base-port " + ClusterSpec.freeBasePort());
    cluster.run("fault wipe virginia-1");
    cluster.run("fault wipe oregon-1");
    create("oregon-3", "ana");
    cluster.run("fault start virginia-1 oregon-1");
    untilWell();

    cluster.run("down");
    List<Path> replicas =
        cluster.local().nodes().stream()
            .map(LocalNode::dataDir)
            .map(it -> it.resolve("store/directory"))
            .filter(Files::exists)
            .toList();
    assertThat(replicas).hasSize(6);
    replicas.forEach(FileTrees::delete);
    cluster.run("up");
    create("frankfurt-3", "bo");
    assertThat(entries("virginia-3", "ana")).contains("first");
    untilWell();

    cluster.run("fault kill oregon-1 oregon-2 oregon-3");
    cluster.powerOff("frankfurt-1");
    cluster.run("fault start frankfurt-1");
    cluster.run("promote oregon --accept-unshipped-loss");
    create("virginia-3", "cy");
    assertThat(entries("frankfurt-3", "ana")).contains("first");
  }

  private void create(String node, String key) {
    until("a new name", () -> at(node).append(key, "first"), Reply::served);
  }

  private List<String> entries(String node, String key) {
    return until("a read", () -> at(node).entries(key), Reply::served).entries();
  }

  private HttpEntrance at(String node) {
    return HttpEntrance.to(cluster.local().node(node));
  }

  private void untilWell() {
    until("all to be well", () -> cluster.attempt("status"), it -> it.exitCode() == 0);
  }
}
