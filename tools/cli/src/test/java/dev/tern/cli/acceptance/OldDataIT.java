package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.insist;
import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.api.Rejected;
import dev.tern.api.View;
import dev.tern.client.TernClient;
import dev.tern.lanternfall.Guild;
import dev.tern.lanternfall.GuildRef;
import dev.tern.lanternfall.Player;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.lanternfall.Treasury;
import dev.tern.lanternfall.TreasuryRef;
import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What each earlier format stored opens whole. {@code tests/old-data/capture.sh} says what is in
 * the disks and backups. Disks name their nodes' addresses, so those clusters have fixed ports.
 */
final class OldDataIT {
  private static final int PLAYERS = 40;
  private static final int DELETED = 4;
  private static final int ACCEPTED_LOSS_PORT = 9600;
  private static final int TASKS_PORT = 9900;

  /** What a wick and a lantern had cost by the time of the backup. */
  private static final Map<Integer, Integer> SPENT = Map.of(0, 10, 6, 20);

  /** On the disks, a gift and a second lantern have followed. */
  private static final Map<Integer, Integer> SPENT_LATER =
      Map.of(0, 10, 6, 20, 7, 20, 8, 50, 9, -50);

  private final TestCluster cluster = new TestCluster(OldDataIT.class);
  @TempDir private Path old;

  @AfterEach
  void destroyTheCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"3, 9300", "4, 9400", "5, 9500", "6, 9700", "7, 9800", "8, 3700"})
  void disksOpenWithAllThatWasConfirmedOrStillDue(int format, int port) throws Exception {
    putBackDisks("format-" + format, 2, port);
    cluster.run(format <= 4 ? "up --types-unchanged" : "up");
    TernClient tern = cluster.client("oregon");

    String receipt =
        new ObjectMapper()
            .readTree(old.resolve("tentative.json").toFile())
            .path("receipt")
            .asText();
    until(
        "the old verdict",
        () -> cluster.http("oregon").getFirst().receipt(receipt),
        it -> it.is(Reply.Status.CONFIRMED));
    until("the old letter", () -> insist(PlayerRef.of(tern, "p9")::gold), it -> it != 109);
    awaitLantern(tern, "p7");
    assertWhole(tern, SPENT_LATER);
    assertThat(insist(GuildRef.of(tern, "owls").withView(View.LATEST)::light)).isEqualTo(1);
  }

  @Test
  void aRegionOfTheLastReleaseGainsGroupsWithItsNodes() throws Exception {
    putBackDisks("format-7", 2, 9800);
    cluster.run("up");
    Patience.together(List.of(4, 5, 6), _ -> cluster.local().growth().addNode("virginia"));

    until(
        "half of the shards to move",
        () ->
            cluster.local().nodes("virginia").stream()
                .anyMatch(it -> cluster.logOf(it.name()).contains("moved out of shards-0")),
        moved -> moved);
    TernClient tern = cluster.client("oregon");
    until("the old letter", () -> insist(PlayerRef.of(tern, "p9")::gold), it -> it != 109);
    awaitLantern(tern, "p7");
    assertWhole(tern, SPENT_LATER);
  }

  @Test
  void andSoDoThoseOfAStoreThatAcceptedALoss() throws Exception {
    putBackDisks("accepted-loss", 1, ACCEPTED_LOSS_PORT);
    cluster.run("up");
    TernClient tern = cluster.client("virginia");

    assertWhole(tern, SPENT);
    assertThat(insist(PlayerRef.of(tern, "afterwards")::gold)).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void disksOfTheFirstFormatsAreRefusedAndLeftAsTheyAre(int format) throws Exception {
    putBackDisks("format-" + format, 2, 9000 + 100 * format);

    TestCluster.Outcome refusal = cluster.attempt("up");

    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.output()).contains("format " + format, "backup");
    assertThat(cluster.local().nodes())
        .allSatisfy(it -> assertThat(it.dataDir().resolve("format@" + format)).exists());
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-5", "format-6", "format-7", "format-8", "accepted-loss"})
  void aBackupIsRestoredWhole(String name) throws Exception {
    data().unpack(name);

    cluster.run(restoreIntoANewCluster());

    assertWhole(cluster.client("virginia"), SPENT);
  }

  /** The sample has sorted maps, which that release did not tell from others. */
  @Test
  void andSoIsOneWithoutMarksOnceItsTypesAreSaidToBeUnchanged() throws Exception {
    data().unpack("format-4");

    assertThat(cluster.attempt(restoreIntoANewCluster()).output()).contains("--types-unchanged");
    cluster.run("restore --heir virginia --types-unchanged --from " + old.resolve("backup"));

    assertWhole(cluster.client("virginia"), SPENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"format-1", "format-2", "format-3"})
  void andSoIsOneForWhichLettersWereNotHeldOnceThatIsAccepted(String name) throws Exception {
    data().unpack(name);

    assertThat(cluster.attempt(restoreIntoANewCluster()).output()).contains("did not hold letters");
    cluster.run(
        "restore --heir virginia --accept-data-loss --types-unchanged --from "
            + old.resolve("backup"));

    assertWhole(cluster.client("virginia"), SPENT);
  }

  /** {@code tests/old-data/tasks} has the code of these tasks, and says how they were left. */
  @Test
  void unfinishedTasksEndAsTheyWouldHaveThoughTheirLogsHoldFailures() throws Exception {
    Map<String, String> notes =
        Map.ofEntries(
            Map.entry("waits", "take, give"),
            Map.entry("trades", "take, give"),
            Map.entry("charged", "take, first, end"),
            Map.entry("record", "take, c, end"),
            Map.entry("caught", "take, IOException, end"),
            Map.entry("standIn", "take, old.Buyer$Unreachable, end"),
            Map.entry("constant", "take, the constant, end"),
            Map.entry("declined", "take, code 51, end"),
            Map.entry("unasked", "take, Refused, end"),
            Map.entry("lost", "take, Lost, end"),
            Map.entry("rethrows", "take, refund, end"),
            Map.entry("putsOff", "take, the constant, end, give"));
    String shape = "--regions 2 --nodes 1 --app " + buyerAfterTheOutage();
    data().putBackDisks(cluster, "tasks-7", shape, TASKS_PORT);
    cluster.run("up");
    HttpEntrance http = cluster.http("virginia").getFirst();

    notes.forEach(
        (key, expected) ->
            until(
                key + " to note " + expected,
                () -> http.call("Buyer/%s/entries".formatted(key)),
                it -> String.join(", ", it.entries()).equals(expected)));
    for (String key : notes.keySet()) {
      Reply.Status end = key.equals("rethrows") ? Reply.Status.REJECTED : Reply.Status.CONFIRMED;
      until(
          "the end of " + key,
          () -> http.callWithKey("once", "Buyer/%s/buy".formatted(key)),
          it -> it.is(end));
    }
  }

  private Path buyerAfterTheOutage() throws IOException {
    String source = Files.readString(OldData.SOURCE.resolve("tasks/Buyer.java"));
    Path file =
        Files.writeString(
            old.resolve("Buyer.java"), source.replace("OUTAGE = true", "OUTAGE = false"));
    return data().compile(file);
  }

  private String restoreIntoANewCluster() {
    return "up --regions 2 --nodes 1%s --base-port %d --restore %s"
        .formatted(OldData.NODE_SIZE, ClusterSpec.freeBasePort(), old.resolve("backup"));
  }

  private static void assertWhole(TernClient tern, Map<Integer, Integer> spent) {
    awaitLantern(tern, "p6");
    IntStream.range(0, PLAYERS)
        .filter(i -> i != DELETED)
        .forEach(
            i -> {
              PlayerRef player = PlayerRef.of(tern, "p" + i);
              assertThat(insist(() -> player.withIdempotencyKey("earn-" + i).earn(i)))
                  .as("the first outcome of p%d's key", i)
                  .isEqualTo(100 + i);
              assertThat(insist(player::gold))
                  .as("p%d's gold", i)
                  .isEqualTo(100 + i - spent.getOrDefault(i, 0));
            });
    assertThat(insist(PlayerRef.of(tern, "p0")::profile).items())
        .isEqualTo(Map.of(Player.Item.WICK, 1));
    assertThatThrownBy(() -> insist(() -> PlayerRef.of(tern, "p" + DELETED).earn(1)))
        .hasCauseInstanceOf(Rejected.class);
    until(
        "the deleted player's gold",
        () -> insist(TreasuryRef.of(tern, Treasury.CROWN)::gold),
        it -> it == 100 + DELETED);

    GuildRef guild = GuildRef.of(tern, "owls").withView(View.LATEST);
    assertThat(insist(guild::members)).containsExactly("ana", "bo");
    assertThat(insist(guild::chat)).extracting(Guild.Message::text).containsExactly("ふくろう 🦉");
    assertThat(insist(() -> PlayerRef.of(tern, "newcomer").withIdempotencyKey("k").earn(1)))
        .isEqualTo(101);
  }

  private static void awaitLantern(TernClient tern, String player) {
    until(
        "the reminder of " + player,
        () -> insist(PlayerRef.of(tern, player)::profile).items(),
        Map.of(Player.Item.LANTERN, 1)::equals);
  }

  private void putBackDisks(String name, int regions, int basePort) throws Exception {
    data().putBackDisks(cluster, name, "--regions %d --nodes 3".formatted(regions), basePort);
  }

  private OldData data() {
    return new OldData(old);
  }
}
