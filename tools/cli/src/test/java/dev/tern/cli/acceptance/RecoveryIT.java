package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real, secured processes: a backup under load, then the loss of one region, and then of every
 * disk. That is restored into each kind of store, and PostgreSQL is then backed up in its turn.
 */
class RecoveryIT {
  private static final String SHAPE = " --secure --nodes 1 --loops 1 --heap-mib 256 --base-port ";
  private static final List<String> REGIONS = List.of("virginia", "oregon", "frankfurt");
  private static final List<String> SINGLES = Patience.keys("single", 60);
  private static final List<String> MULTIS = Patience.keys("multi", 6);

  private record Append(String key, String entry) {}

  private final Queue<Append> confirmed = new ConcurrentLinkedQueue<>();
  private final AtomicLong entries = new AtomicLong();

  private final Path backup;

  /** The list of erased actors lies beside a backup. */
  RecoveryIT(@TempDir Path backups) {
    backup = backups.resolve("first");
  }

  @Test
  void allThatWasConfirmedBeforeABackupOutlivesARegionAndThenEveryDisk() throws IOException {
    List<Append> beforeBackup;
    try (TestCluster cluster = new TestCluster(RecoveryIT.class)) {
      cluster.run("up --regions 3 --no-standby" + SHAPE + ClusterSpec.freeBasePort());
      try (Workers _ = load(cluster)) {
        Patience.until("some load", confirmed::size, count -> count > 300);
        beforeBackup = List.copyOf(confirmed);
        assertThat(cluster.run("backup --to " + backup)).contains("The backup is whole");
        assertThat(confirmed)
            .as("updates during the backup")
            .hasSizeGreaterThan(beforeBackup.size());
      }
      loseAndRestoreOregon(cluster, beforeBackup);
    }

    restoreIntoTheDefaultStore(beforeBackup);
    restoreIntoPostgres(beforeBackup);
    restoreWholeIntoPostgresAndBack(beforeBackup);
  }

  /** With a region of each name, the new cluster starts on the rows as they are. */
  private void restoreWholeIntoPostgresAndBack(List<Append> beforeBackup) throws IOException {
    Path ofPostgres = backup.resolveSibling("whole");
    String up = "up --regions 3" + SHAPE + "%d --restore %s";
    try (PostgresServer database = new PostgresServer();
        TestCluster next = new TestCluster(RecoveryIT.class)) {
      String store = " --postgres " + database.url();
      assertThat(next.run(up.formatted(ClusterSpec.freeBasePort(), backup) + store))
          .contains("as after a power cut");
      assertThat(next.run("backup --to " + ofPostgres)).contains("The backup is whole");
    }
    try (TestCluster next = new TestCluster(RecoveryIT.class)) {
      assertThat(next.run(up.formatted(ClusterSpec.freeBasePort(), ofPostgres)))
          .contains("as after a power cut");

      assertHolds(REGIONS.stream().flatMap(it -> next.http(it).stream()).toList(), beforeBackup);
      assertThat(next.run("status")).contains("All is well");
    }
  }

  private void restoreIntoTheDefaultStore(List<Append> beforeBackup) throws IOException {
    try (TestCluster next = new TestCluster(RecoveryIT.class)) {
      String up = upFromBackup();
      Path file = backup.resolve("shard-0007.gz");
      byte[] whole = Files.readAllBytes(file);
      Files.write(file, Arrays.copyOf(whole, whole.length - 1));
      assertThat(next.attempt(up).output()).contains("shard-0007.gz is damaged");
      Files.write(file, whole);

      next.run(up);

      assertHolds(next.http("virginia"), beforeBackup);
    }
  }

  private void restoreIntoPostgres(List<Append> beforeBackup) throws IOException {
    try (PostgresServer database = new PostgresServer();
        TestCluster next = new TestCluster(RecoveryIT.class)) {
      next.run(upFromBackup() + " --postgres " + database.url());

      assertHolds(next.http("virginia"), beforeBackup);
      assertThat(next.run("backup --to " + backup.resolveSibling("again")))
          .contains("It holds " + (SINGLES.size() + MULTIS.size()) + " actors");
      next.run("fault kill virginia-1");
      assertThat(next.backUpStopped(backup.resolveSibling("stopped"), "virginia-1").output())
          .contains("It holds the " + (SINGLES.size() + MULTIS.size()) + " actors");
    }
  }

  private String upFromBackup() {
    return "up --regions 1 --restore " + backup + SHAPE + ClusterSpec.freeBasePort();
  }

  private void loseAndRestoreOregon(TestCluster cluster, List<Append> beforeBackup) {
    for (String region : List.of("oregon", "frankfurt")) {
      Entrance mover = new JavaEntrance(cluster.client(region), region, true);
      Patience.until("a move", () -> mover.append("emigrant", "in " + region), Reply::served);
    }
    cluster.local().growth().destroyRegion("oregon");
    cluster.run("lose oregon --accept-data-loss");
    cluster.run("region join oregon");

    cluster.run("restore --heir oregon --from " + backup);

    List<HttpEntrance> nodes =
        REGIONS.stream().flatMap(region -> cluster.http(region).stream()).toList();
    assertHolds(nodes, beforeBackup);
    assertThat(read(cluster.http("oregon").getFirst(), "emigrant", "latest"))
        .containsExactly("in oregon", "in frankfurt");
  }

  /** Every region adds an entry, and then all must show one log, which has all that was saved. */
  private void assertHolds(List<HttpEntrance> nodes, List<Append> saved) {
    Patience.together(
        Stream.concat(SINGLES.stream(), MULTIS.stream()).toList(),
        key -> {
          List<String> expected =
              new ArrayList<>(
                  saved.stream().filter(it -> it.key().equals(key)).map(Append::entry).toList());
          for (HttpEntrance node : nodes) {
            String entry = nextEntry();
            Patience.until(
                "an append to " + key,
                () -> append(node, key, entry),
                reply -> reply.is(Status.CONFIRMED));
            expected.add(entry);
          }
          List<String> log = read(nodes.getFirst(), key, "latest");
          assertThat(log).as(key).doesNotHaveDuplicates().containsAll(expected);
          nodes.forEach(
              node ->
                  Patience.until(
                      key + " in " + node.name(), () -> read(node, key, "confirmed"), log::equals));
          return log;
        });
  }

  private Workers load(TestCluster cluster) {
    Workers workers = new Workers();
    for (String region : REGIONS) {
      for (int i = 0; i < 12; i++) {
        Entrance java = new JavaEntrance(cluster.client(region), region, i % 3 == 0);
        workers.repeat(5, () -> note(Workers.anyOf(SINGLES), java::append));
      }
      HttpEntrance node = cluster.http(region).getFirst();
      workers.repeat(
          5, () -> note(Workers.anyOf(MULTIS), (key, entry) -> append(node, key, entry)));
    }
    return workers;
  }

  private void note(String key, BiFunction<String, String, Reply> append) {
    String entry = nextEntry();
    if (append.apply(key, entry).is(Status.CONFIRMED)) {
      confirmed.add(new Append(key, entry));
    }
  }

  private String nextEntry() {
    return "entry-" + entries.incrementAndGet();
  }

  private static Reply append(HttpEntrance node, String key, String entry) {
    return MULTIS.contains(key)
        ? node.update("MultiLog/" + key + "/append", entry)
        : node.append(key, entry);
  }

  /** The view matters only for a multi-instance actor. */
  private static List<String> read(HttpEntrance node, String key, String view) {
    Supplier<Reply> read = () -> MULTIS.contains(key) ? node.view(key, view) : node.entries(key);
    return Patience.until("a read of " + key, read, reply -> reply.is(Status.CONFIRMED)).entries();
  }
}
