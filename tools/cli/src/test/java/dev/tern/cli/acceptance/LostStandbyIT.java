package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import dev.tern.local.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Virginia is destroyed, and cannot be promoted because its spare has lost its disk. */
class LostStandbyIT {
  private static final Pattern HOLDERS =
      Pattern.compile("virginia has its standby in (\\w+) \\(spare: (\\w+)\\), \\d+ ms behind");

  private final TestCluster cluster = new TestCluster(LostStandbyIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void itsRestoreAsksForTheStandbyWhichIsKept(@TempDir Path backups) throws IOException {
    cluster.run(
        "up --regions 3 --nodes 1 --heap-mib 384 --base-port " + ClusterSpec.freeBasePort());
    until(
        "a marked append",
        () -> in("virginia").update("SingleLog/log/appendSurviving", "shipped"),
        Reply::served);
    MatchResult holders =
        until(
                "the holders",
                () -> HOLDERS.matcher(cluster.attempt("status").output()).results().findAny(),
                it -> it.isPresent())
            .orElseThrow();
    String standby = holders.group(1) + "-1";
    String spare = holders.group(2) + "-1";
    String guest = "guest-%d-".formatted(idOfVirginia());
    cluster.run("fault wipe virginia-1");
    cluster.run("fault kill " + spare);
    FileTrees.delete(guestOf(spare, guest));
    cluster.run("fault start " + spare);

    cluster.run("lose virginia --accept-data-loss");
    String restore = "restore --heir oregon --without-backup virginia";
    assertThat(cluster.attempt(restore).output()).contains("virginia had a standby in");

    cluster.run("fault kill " + standby);
    Path copy = backups.resolve("standby");
    String config = cluster.local().configFile(standby).toString();
    String folder = guestOf(standby, guest).getFileName().toString();
    TestCluster.Outcome saved =
        TestCluster.execute(
            List.of("backup", "--stopped", config, "--guest", folder, "--to", copy.toString()));
    assertThat(saved.output()).contains("is sound");
    cluster.run("fault start " + standby);
    // A spare whose disk is gone is as silent as one that is ahead.
    assertThat(cluster.attempt(restore + " --from " + copy).output()).contains("--without-spare");
    cluster.run(restore + " --without-spare --from " + copy);

    assertThat(until("a read", () -> in("oregon").entries("log"), Reply::served).entries())
        .contains("shipped");
    until("the status", () -> cluster.attempt("status").output(), it -> it.contains(folder));
    assertThat(guestOf(standby, guest)).isNotEmptyDirectory();
  }

  /** It holds a guest for each of the others, and none for itself. */
  private int idOfVirginia() throws IOException {
    List<String> held =
        guestsOn("virginia-1").stream().map(it -> it.getFileName().toString()).toList();
    return Stream.of(1, 2, 3)
        .filter(id -> held.stream().noneMatch(it -> it.startsWith("guest-" + id + "-")))
        .findFirst()
        .orElseThrow();
  }

  private Path guestOf(String node, String prefix) throws IOException {
    return guestsOn(node).stream()
        .filter(it -> it.getFileName().toString().startsWith(prefix))
        .findFirst()
        .orElseThrow();
  }

  private List<Path> guestsOn(String node) throws IOException {
    try (Stream<Path> guests = Files.list(cluster.local().node(node).dataDir().resolve("guests"))) {
      return guests.toList();
    }
  }

  private HttpEntrance in(String region) {
    return cluster.http(region).getFirst();
  }
}
