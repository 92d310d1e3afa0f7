package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.sleepMs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalNode;
import dev.tern.server.TernNode;
import dev.tern.server.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
      anEmptiedDatabaseIsNotANewRegion(cluster, server);
    }
  }

  private static void aNodeThatWouldUseAnotherStoreIsKeptOut(TestCluster cluster)
      throws IOException {
    LocalNode node = cluster.local().node("virginia-3");
    cluster.run("fault wipe " + node.name());
    Path config = cluster.local().configFile(node.name());
    Files.writeString(config, read(config).replaceAll("(?m)^.*postgres_url.*$", ""));
    try (TernNode stray = TernNode.start(ConfigFile.read(config))) {
      assertThat(stray.refusal().orTimeout(60, TimeUnit.SECONDS).join())
          .contains("keeps its shards in PostgreSQL", "set store.postgres_url");
    }
  }

  /** Neither on a node that knew the old schema, nor on one with an empty disk. */
  private static void anEmptiedDatabaseIsNotANewRegion(TestCluster cluster, PostgresServer server) {
    server.execute("DROP SCHEMA tern_virginia CASCADE");
    for (String name : List.of("virginia-3", "virginia-2")) {
      cluster.run("fault kill " + name);
      cluster.local().start(name);
      Path log = cluster.local().node(name).log();
      Patience.until(
          name + " to stop", () -> read(log), it -> it.contains("cannot run: the database has no"));
    }
    assertThat(server.execute("SELECT FROM pg_namespace WHERE nspname = 'tern_virginia'")).isZero();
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
