package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A region's store is put back to an old copy while its only node is down. */
class OldStoreIT {
  private final TestCluster cluster = new TestCluster(OldStoreIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aRegionConfirmsNothingUntilTheOtherHasAnsweredAndStopsOnceItIsShownToBeOld(
      @TempDir Path spare) {
    cluster.run(
        "up --regions 2 --nodes 1 --heap-mib 384 --base-port " + ClusterSpec.freeBasePort());
    Path disk = cluster.local().node("virginia-1").dataDir();
    until("an append", () -> at("virginia-1").append("log", "old"), Reply::served);
    cluster.run("fault kill virginia-1");
    FileTrees.copy(disk, spare.resolve("old"));

    cluster.run("fault cut oregon");
    cluster.run("fault start virginia-1");
    untilStatusSays("it is not an old copy");
    assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");
    cluster.run("fault heal");
    until("an append", () -> at("virginia-1").append("log", "new"), Reply::served);
    until("a move", () -> at("oregon-1").appendHere("log", "moved"), Reply::served);

    cluster.run("fault kill virginia-1");
    FileTrees.delete(disk);
    FileTrees.copy(spare.resolve("old"), disk);
    cluster.run("fault start virginia-1");
    untilStatusSays("came back empty or as copies");
    assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");

    cluster.powerOff("virginia-1");
    FileTrees.delete(disk);
    FileTrees.copy(spare.resolve("old"), disk);
    cluster.run("fault start virginia-1");
    untilStatusSays("store has gone back in time");
    assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");
    assertThat(cluster.attempt("status").output()).contains("tern promote", "tern lose");
  }

  @Test
  void theOnlyRegionOfAClusterTellsAnOldDatabaseByItsNodesDisk() throws IOException {
    try (PostgresServer server = new PostgresServer()) {
      cluster.run(
          "up --regions 1 --nodes 1 --heap-mib 384 --postgres %s --base-port %d"
              .formatted(server.url(), ClusterSpec.freeBasePort()));
      until("an append", () -> at("virginia-1").append("log", "old"), Reply::served);
      cluster.run("fault kill virginia-1");
      copyTables(server, "tern_virginia.", "old_");
      cluster.run("fault start virginia-1");
      until("an append", () -> at("virginia-1").append("log", "new"), Reply::served);
      cluster.run("fault kill virginia-1");
      copyTables(server, "tern_virginia.", "newest_");

      copyTables(server, "old_", "tern_virginia.");
      cluster.attempt("fault start virginia-1");
      untilStatusSays("store has gone back in time");
      assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");

      cluster.run("fault kill virginia-1");
      copyTables(server, "newest_", "tern_virginia.");
      cluster.run("fault start virginia-1");
      until("a read", () -> at("virginia-1").entries("log"), Reply::served);
    }
  }

  @Test
  void aRegionThatRanASecondDirectoryStopsAndStaysStopped(@TempDir Path spare) throws IOException {
    Path disk = runASecondDirectory(spare);
    assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");

    cluster.run("fault kill virginia-1");
    FileTrees.delete(disk.resolve("store/directory.kept"));
    cluster.attempt("fault start virginia-1");
    untilStatusSays("a second directory");
    assertThat(at("virginia-1").entries("log")).matches(it -> !it.served(), "not served");
  }

  @Test
  void noOtherRegionCreatesItsActorsAnew(@TempDir Path spare) throws IOException {
    runASecondDirectory(spare);
    until("the claims", () -> cluster.logOf("virginia-1"), it -> it.contains("now has every name"));
    assertThat(at("oregon-1").entries("log")).matches(it -> !it.served(), "not served");
  }

  @Test
  void aDirectoryThatWentBackIsGivenItsNamesAgain(@TempDir Path spare) throws IOException {
    cluster.run(
        "up --regions 3 --nodes 1 --heap-mib 384 --base-port " + ClusterSpec.freeBasePort());
    List<String> nodes = List.of("virginia-1", "oregon-1", "frankfurt-1");
    cluster.run("down");
    nodes.forEach(it -> FileTrees.copy(directoryOf(it), spare.resolve(it)));
    cluster.run("up");
    until("an append", () -> at("virginia-1").append("log", "first"), Reply::served);

    cluster.run("down");
    for (String node : nodes) {
      revertInPlace(directoryOf(node), spare.resolve(node));
    }
    cluster.run("up");
    assertThat(until("a read", () -> at("oregon-1").entries("log"), Reply::served).entries())
        .contains("first");
  }

  private Path directoryOf(String node) {
    return cluster.local().node(node).dataDir().resolve("store/directory");
  }

  /** Returns the disk of virginia's only node, once that has stopped the region. */
  private Path runASecondDirectory(Path spare) throws IOException {
    cluster.run(
        "up --regions 1 --nodes 1 --heap-mib 384 --base-port " + ClusterSpec.freeBasePort());
    Path disk = cluster.local().node("virginia-1").dataDir();
    cluster.run("fault kill virginia-1");
    FileTrees.copy(disk, spare.resolve("old"));
    cluster.run("fault start virginia-1");
    cluster.run("region join oregon");
    cluster.run("region join frankfurt");
    until("a claim", () -> at("oregon-1").append("other", "first"), Reply::served);

    cluster.run("fault cut virginia");
    cluster.powerOff("virginia-1");
    revertInPlace(disk, spare.resolve("old"));
    cluster.attempt("fault start virginia-1");
    untilStatusSays("directory in virginia waits for frankfurt");
    untilStatusSays(" and oregon/");
    assertThat(at("virginia-1").append("log", "apart")).matches(it -> !it.served(), "not served");

    // A local node is always given today's configuration. This has it heed that as little as an old
    // one.
    cluster.powerOff("virginia-1");
    Files.createFile(disk.resolve("store/directory.spread"));
    cluster.run("fault start virginia-1");
    until("an append", () -> at("virginia-1").append("log", "apart"), Reply::served);
    cluster.run("fault heal");
    untilStatusSays("a second directory");
    return disk;
  }

  /** As a snapshot of a volume goes back. New files would show that they are copies. */
  private static void revertInPlace(Path disk, Path old) throws IOException {
    try (Stream<Path> now = Files.walk(disk);
        Stream<Path> then = Files.walk(old)) {
      for (Path path : now.toList().reversed()) {
        if (Files.notExists(old.resolve(disk.relativize(path)))) {
          Files.delete(path);
        }
      }
      for (Path file : then.filter(Files::isRegularFile).toList()) {
        Path target = disk.resolve(old.relativize(file));
        Files.createDirectories(target.getParent());
        Files.write(target, Files.readAllBytes(file));
      }
    }
  }

  private static void copyTables(PostgresServer server, String from, String to) {
    for (String table : List.of("shards", "entries")) {
      server.execute(
          "CREATE TABLE IF NOT EXISTS %2$s (LIKE %1$s); TRUNCATE %2$s; INSERT INTO %2$s TABLE %1$s"
              .formatted(from + table, to + table));
    }
  }

  private void untilStatusSays(String words) {
    until(words, () -> cluster.attempt("status").output(), it -> it.contains(words));
  }

  private HttpEntrance at(String node) {
    return HttpEntrance.to(cluster.local().node(node));
  }
}
