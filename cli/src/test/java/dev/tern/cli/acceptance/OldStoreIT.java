package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A region's only disk is put back to an old copy. Only the other region can tell. */
class OldStoreIT {
  private final TestCluster cluster = new TestCluster(OldStoreIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aRegionConfirmsNothingUntilItIsVouchedForAndStopsOnceItIsShownToBeOld(@TempDir Path spare) {
    cluster.run(
        "up --regions 2 --nodes 1 --heap-mib 384 --base-port " + ClusterSpec.freeBasePort());
    Path disk = cluster.local().node("virginia-1").dataDir();
    until("an append", () -> at("virginia-1").append("log", "old"), Reply::served);
    cluster.run("fault kill virginia-1");
    FileTrees.copy(disk, spare.resolve("old"));

    cluster.run("fault cut oregon");
    cluster.run("fault start virginia-1");
    untilStatusSays("tern vouch");
    assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");
    cluster.run("vouch virginia-1");
    until("an append", () -> at("virginia-1").append("log", "new"), Reply::served);
    cluster.run("fault heal");
    until("a move", () -> at("oregon-1").appendHere("log", "moved"), Reply::served);

    cluster.run("fault kill virginia-1");
    FileTrees.delete(disk);
    FileTrees.copy(spare.resolve("old"), disk);
    cluster.run("fault start virginia-1");
    untilStatusSays("store has gone back in time");
    assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");
    assertThat(cluster.attempt("vouch virginia-1").output()).contains("tern lose");
  }

  private void untilStatusSays(String words) {
    until(words, () -> cluster.attempt("status").output(), it -> it.contains(words));
  }

  private HttpEntrance at(String node) {
    return HttpEntrance.to(cluster.local().node(node));
  }
}
