package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Invalid;
import dev.tern.api.spi.Answer;
import dev.tern.client.StoredActors;
import dev.tern.client.TernClient;
import dev.tern.core.ActorId;
import dev.tern.core.call.Role;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Erasure;
import dev.tern.core.state.StateRestore;
import dev.tern.lanternfall.Player;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.lanternfall.PlayerType;
import dev.tern.lanternfall.probe.MultiLogRef;
import dev.tern.lanternfall.probe.SingleLogRef;
import dev.tern.lanternfall.probe.SingleLogType;
import dev.tern.local.ClusterSpec;
import dev.tern.local.Credentials;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.BackupReader;
import dev.tern.recovery.BackupSeries;
import dev.tern.recovery.ErasureList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Stored states, as an operator reads them from two secured regions. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExportIT {
  private static final List<String> KEYS =
      Stream.concat(Stream.of("..", "灯/a&b=c+%"), IntStream.range(0, 30).mapToObj(it -> "p" + it))
          .toList();

  private final TestCluster cluster = new TestCluster(ExportIT.class);

  @BeforeAll
  void up() {
    cluster.run("up --regions 2 --nodes 1 --secure --base-port " + ClusterSpec.freeBasePort());
    for (int i = 0; i < KEYS.size(); i++) {
      PlayerRef player = player(i % 2, KEYS.get(i)).withIdempotencyKey("once");
      served(() -> player.earn(5));
    }
    served(() -> player(0, "p1").moveHere().gold());
    served(() -> player(1, "p2").moveHere().gold());
    served(() -> player(1, "closed").withIdempotencyKey("once").closeAccount());
    assertThat(served(() -> player(1, "typo").gold())).isEqualTo(100);
  }

  @AfterAll
  void down() throws IOException {
    cluster.close();
  }

  @Test
  void getShowsAStateOrSaysWhyThereIsNone() {
    for (String key : KEYS.subList(0, 2)) {
      assertThat(printed("get Player/" + key))
          .startsWith("{\"key\":\"" + key + "\",\"version\":1,\"state\":{")
          .contains("\"gold\":105");
    }
    assertFails("get Player/typo", 3, "no such actor");
    assertFails("get Player/closed", 3, "deleted at version 1");
    assertFails("get Playr/p1", 1, "no actor type");
    assertFails("get Player", 2, "Name a type and a key");
    assertFails("export Player --cursor nonsense", 1, "no cursor");
  }

  @Test
  void anExportIsTheSameFromABackupAndThroughAKill(@TempDir Path folder) {
    List<String> lines = printed("export Player --quiet").lines().toList();
    assertThat(lines).map(it -> it.split("\"", -1)[3]).containsExactlyInAnyOrderElementsOf(KEYS);
    assertThat(printed("export Player --quiet --no-state --prefix p29"))
        .isEqualTo("{\"key\":\"p29\",\"version\":1}\n");
    assertThat(printed("export Player --quiet --prefix p29 --where gold=105")).hasLineCount(1);
    assertThat(printed("export Player --quiet --prefix p29 --where gold>105")).isEmpty();

    String backup = folder.resolve("backup").toString();
    cluster.run("backup --to " + backup);
    assertThat(
            printed(
                    () ->
                        TestCluster.execute(
                            List.of("export", "--quiet", "--from", backup, "Player")))
                .lines())
        .containsExactlyInAnyOrderElementsOf(lines);

    cluster.run("fault kill " + cluster.local().nodes().getLast().name());
    var waiting = CompletableFuture.supplyAsync(() -> printed("export Player --quiet"));
    cluster.mend();
    assertThat(waiting.join().lines()).containsExactlyInAnyOrderElementsOf(lines);
  }

  @Test
  void theJavaClientReadsStatesOnlyForAnAdmin() {
    try (TernClient admin = connect(Role.ADMIN);
        TernClient service = connect(Role.SERVICE)) {
      StoredActors<Player> players = admin.stored(PlayerType.INSTANCE);
      assertThat(served(() -> players.get("p1")).orElseThrow().state().gold()).isEqualTo(105);
      assertThat(served(() -> players.exists("p2"))).isTrue();
      assertThat(served(() -> players.exists("closed"))).isFalse();
      assertThat(players.keys("")).containsExactlyInAnyOrderElementsOf(KEYS);
      assertThat(players.stream("p").mapToLong(it -> it.state().gold()).sum()).isEqualTo(30 * 105);

      StoredActors<Player> barred = service.stored(PlayerType.INSTANCE);
      assertThatThrownBy(() -> barred.get("p1").join()).hasCauseInstanceOf(Invalid.class);
      assertThatThrownBy(() -> barred.page("", null).join()).hasMessageContaining("role admin");
    }
  }

  @Test
  void oneActorIsPutBack(@TempDir Path folder) {
    String backup = folder.resolve("backup").toString();
    cluster.run("backup --to " + backup);
    served(() -> player(1, "p3").withIdempotencyKey("dupe").earn(1000));
    String restore = "restore-actor --from " + backup + " Player/";

    assertThat(printed(restore + "p3 --dry-run"))
        .startsWith(".gold: 1105 -> 105\nNothing was changed.");
    assertThat(printed(restore + "p3"))
        .isEqualTo(".gold: 1105 -> 105\nThe state of version 1 is now version 3.\n");
    assertThat(served(() -> player(0, "p3").gold())).isEqualTo(105);
    assertFails(restore + "closed", 1, "deleted");

    try (TernClient admin = connect(Role.ADMIN);
        TernClient service = connect(Role.SERVICE)) {
      StoredActors<Player> players = admin.stored(PlayerType.INSTANCE);
      var earlier = served(() -> players.get("p3")).orElseThrow();
      served(() -> player(1, "p3").withIdempotencyKey("again").earn(1));
      ActorRow row = ActorRow.of(ActorId.of(PlayerType.INSTANCE.id(), "p3"), 4, false, new byte[1]);
      CompletableFuture<Answer> forged = new CompletableFuture<>();
      service.call(new StateRestore(PlayerType.INSTANCE).request(row, row, 4), forged::complete);
      assertThat(forged.join()).asString().contains("role admin");

      assertThat(served(() -> players.restore(earlier, 4))).isEqualTo(5);
    }
    assertThat(served(() -> player(0, "p3").gold())).isEqualTo(105);
  }

  @Test
  void anIncrementOutlivesTheBackupThatItBuiltOn(@TempDir Path folder) {
    String add = "backup --keep 1 --to " + folder;
    cluster.run(add);
    served(() -> player(0, "p4").withIdempotencyKey("later").earn(1));
    served(() -> player(0, "p4").withIdempotencyKey("undone").spend(1));
    Instant first = Instant.now();
    until("another name", Instant::now, it -> it.getEpochSecond() > first.getEpochSecond());
    cluster.run(add);

    List<BackupReader> kept = new BackupSeries(folder).list();
    assertThat(kept).hasSize(1);
    Path last = kept.getFirst().folder().path();
    assertThat(last).isDirectoryContaining("glob:**/base-shard-*");
    assertThat(
            printed(
                    () ->
                        TestCluster.execute(
                            List.of("export", "--quiet", "--from", last.toString(), "Player")))
                .lines())
        .containsExactlyInAnyOrderElementsOf(printed("export Player --quiet").lines().toList());
  }

  @Test
  void theFeedGoesOnFromItsCursorThroughAnyClient(@TempDir Path folder) throws IOException {
    Path cursor = folder.resolve("cursor");
    Path lines = folder.resolve("lines");
    Path keeper = Files.writeString(folder.resolve("keep"), "#!/bin/sh\ncat >> '" + lines + "'\n");
    assertThat(keeper.toFile().setExecutable(true)).isTrue();
    String options = " --until-caught-up --into " + keeper + " --cursor-file " + cursor;
    append("a", "first");
    cluster.run("follow SingleLog" + options);
    assertThat(Files.readString(lines)).contains("{\"key\":\"a\",\"version\":1,\"state\":{");

    append("b", "second");
    try (TernClient admin = connect(Role.ADMIN);
        TernClient service = connect(Role.SERVICE)) {
      var batches = admin.stored(SingleLogType.INSTANCE).follow(Files.readString(cursor));
      assertThat(batches.flatMap(it -> it.changes().stream()).findFirst().orElseThrow().key())
          .isEqualTo("b");
      assertThatThrownBy(() -> service.stored(SingleLogType.INSTANCE).changes(null).join())
          .hasMessageContaining("role admin");
    }
    Files.delete(lines);
    cluster.run("follow SingleLog" + options);
    assertThat(Files.readString(lines))
        .contains("second")
        .doesNotContain("first")
        .endsWith("{\"round\":1,\"caughtUp\":true}\n");
    assertFails("follow Player" + options, 1, "no cursor");
    assertThat(printed("follow Player --until-caught-up"))
        .contains("{\"key\":\"closed\",\"version\":1,\"deleted\":true}");
  }

  @Test
  void anErasedActorIsInNoFileButThoseOfABackup(@TempDir Path backups) throws IOException {
    String secret = "a secret of some length ".repeat(20);
    for (String region : cluster.local().regions()) {
      var client = cluster.client(region);
      served(() -> SingleLogRef.of(client, "erased").moveHere().append(secret));
      served(() -> MultiLogRef.of(client, "erased").append(secret));
    }
    served(() -> player(0, "first").earn(1));
    // That leaves the others in tables, snapshots and parity too.
    cluster.run("erase Player/first --wait 600 --without-backups");
    cluster.run("backup --to " + backups.resolve("before"));
    assertThat(cluster.filesWith("a secret of")).isNotEmpty();
    assertFails("erase SingleLog/erased Player/typo --backups " + backups, 1, "Nothing was erased");

    assertFails("erase SingleLog/erased --wait 0 --backups " + backups, 3, "not yet erased");
    long family = new BackupFolder(backups.resolve("before")).describe().topology().family();
    assertThat(new ErasureList(backups, family).read(_ -> {}))
        .map(Erasure::actor)
        .contains(ActorId.of(SingleLogType.INSTANCE.id(), "erased"));
    assertThat(
            cluster.run("erase SingleLog/erased MultiLog/erased --wait 600 --backups " + backups))
        .contains("before still holds MultiLog/erased");

    assertThat(cluster.filesWith("a secret of")).isEmpty();
    assertFails("get MultiLog/erased", 3, "deleted");
  }

  private void append(String log, String entry) {
    var client = cluster.client(cluster.local().regions().getLast());
    served(() -> SingleLogRef.of(client, log).withIdempotencyKey("once").append(entry));
  }

  private String printed(String command) {
    return printed(() -> cluster.run(command));
  }

  private static String printed(Runnable command) {
    PrintStream usual = System.out;
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    System.setOut(new PrintStream(bytes, true, StandardCharsets.US_ASCII));
    try {
      command.run();
    } finally {
      System.setOut(usual);
    }
    return bytes.toString(StandardCharsets.UTF_8);
  }

  private TernClient connect(Role role) {
    Credentials credentials = Objects.requireNonNull(cluster.local().credentials());
    return TernClient.builder()
        .seeds(cluster.local().seeds("virginia"))
        .credentials(credentials.authority(), credentials.token("olga", role))
        .connect();
  }

  private PlayerRef player(int region, String key) {
    return PlayerRef.of(cluster.client(cluster.local().regions().get(region)), key);
  }

  private void assertFails(String command, int exitCode, String words) {
    TestCluster.Outcome outcome = cluster.attempt(command);
    assertThat(outcome.output()).contains(words);
    assertThat(outcome.exitCode()).isEqualTo(exitCode);
  }

  private static <T> T served(Supplier<CompletableFuture<T>> call) {
    return until("an answer", call, it -> it.handle((_, failure) -> failure == null).join()).join();
  }
}
