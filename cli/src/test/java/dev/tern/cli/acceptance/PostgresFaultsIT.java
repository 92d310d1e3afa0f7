package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.sleepMs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A region whose actors live in PostgreSQL, under load while its nodes and its database die. */
class PostgresFaultsIT {
  private static final String REGION = "virginia";

  @Test
  void nothingConfirmedIsLostOrReadStale() throws IOException {
    try (var server = new PostgresServer();
        var cluster = new TestCluster(PostgresFaultsIT.class)) {
      cluster.run(
          "up --regions 1 --loops 2 --heap-mib 384 --postgres %s --base-port %d"
              .formatted(server.url(), ClusterSpec.freeBasePort()));
      try (SingleLoad load =
          new SingleLoad(keys("pg", 48))
              .begin(cluster.java(REGION))
              .callers(List.of(cluster.java(REGION)), 30)
              .callers(cluster.http(REGION), 60)) {
        assertThat(server.execute("SELECT FROM tern_virginia.entries")).isGreaterThan(48);

        survive(load, () -> cluster.killFromOutside("virginia-1"), () -> {});
        survive(load, () -> cluster.run("fault start virginia-1"), () -> {});
        survive(load, () -> cluster.run("fault pause virginia-2"), () -> {});
        survive(load, () -> cluster.run("fault resume virginia-2"), () -> {});
        survive(load, server::crash, server::start);
        survive(
            load,
            () -> {
              cluster.run("fault kill virginia-1 virginia-2 virginia-3");
              server.crash();
            },
            () -> {
              server.start();
              cluster.run("fault start virginia-1 virginia-2 virginia-3");
            });
        aNodeThatWouldUseAnotherStoreIsKeptOut(cluster);
        survive(load, () -> {}, () -> {});

        load.assertLinearizable(cluster.java(REGION));
      }
    }
  }

  private static void aNodeThatWouldUseAnotherStoreIsKeptOut(TestCluster cluster)
      throws IOException {
    LocalNode node = cluster.local().node("virginia-3");
    cluster.run("fault wipe " + node.name());
    Files.createDirectories(node.dataDir());
    Files.createFile(node.dataDir().resolve("shards-in@another"));
    cluster.local().start(node.name());
    Patience.until(
        "it to be turned away", () -> read(node.log()), log -> log.contains("different stores"));
  }

  private static void survive(SingleLoad load, Runnable fault, Runnable mend) {
    sleepMs(500);
    fault.run();
    sleepMs(500);
    mend.run();
    load.awaitAllServedSince(System.nanoTime());
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
