package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An earlier release died with standbys, a present player and results on their way to oregon.
 * {@code tests/old-data/standby} has the actors, and says how they were left.
 */
final class OldStandbyIT {

  private static final int INNS = 20;
  private static final int TICKETS = 1200;
  private static final int ASKERS = 16;

  private final TestCluster cluster = new TestCluster(OldStandbyIT.class);
  @TempDir private Path old;

  private void putBackDisks(String archive, int port) throws Exception {
    OldData data = new OldData(old);
    Path actors = OldData.SOURCE.resolve("standby");
    Path app = data.compile(actors.resolve("Inn.java"), actors.resolve("Raffle.java"));
    // The cluster whose disks are thrown away needs no standbys.
    String shape = "--regions 3 --nodes 1 --groups 2 --no-standby --app " + app;
    data.putBackDisks(cluster, archive, shape, port);
  }

  @AfterEach
  void destroyTheCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"standby-7,3500", "standby-8,3600"})
  void theDisksOpenWholeAndTheStandbyGoesOnFromWhereItWas(String archive, int port)
      throws Exception {
    putBackDisks(archive, port);
    cluster.run("up");
    HttpEntrance oregon = cluster.http("oregon").getFirst();
    assertWhole(oregon);

    until("a marked update", () -> oregon.update("Inn/new/buy", "bought"), Reply::served);
    cluster.run("fault kill oregon-1");
    cluster.run("promote oregon --accept-data-loss");

    HttpEntrance promoted = cluster.http("oregon").getFirst();
    assertThat(entries(promoted, "new")).containsExactly("bought");
    assertWhole(promoted);
  }

  private void assertWhole(HttpEntrance http) throws IOException {
    until("the old lease to end", () -> entries(http, "inn0"), it -> it.contains("ana left"));
    for (int i = 0; i < INNS; i++) {
      String path = "Inn/inn%d/append".formatted(i);
      String entry = "entry" + i;
      assertThat(until("a repeat", () -> http.update(path, entry), Reply::served).length()).isOne();
      assertThat(entries(http, "inn" + i))
          .isEqualTo(i == 0 ? List.of(entry, "ana came", "ana left") : List.of(entry));
    }

    List<String> receipts = Files.readAllLines(old.resolve("receipts.txt"));
    assertThat(receipts).hasSize(TICKETS);
    Patience.together(
        IntStream.range(0, ASKERS).boxed().toList(),
        first -> {
          for (int i = first; i < TICKETS; i += ASKERS) {
            // Virginia drew the first.
            assertThat(ticket(http, receipts.get(i)))
                .containsExactly(Integer.toString(i + 2), "x".repeat(4000));
          }
          return first;
        });
    Reply drawn = until("a read", () -> http.query("Raffle/fair/drawn?view=latest"), Reply::served);
    assertThat(drawn.length()).isEqualTo(TICKETS + 1);
  }

  private static List<String> ticket(HttpEntrance http, String receipt) {
    return until("a verdict", () -> http.receipt(receipt), it -> it.is(Reply.Status.CONFIRMED))
        .entries();
  }

  private static List<String> entries(HttpEntrance http, String inn) {
    return until("a read", () -> http.query("Inn/" + inn + "/entries"), Reply::served).entries();
  }
}
