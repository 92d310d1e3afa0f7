package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disk format 8 held the tasks and reminders of {@code tests/old-data/tasks/Sleeper.java}. */
final class OldTasksIT {
  private static final int PORT = 3800;
  private static final String RETRY = "Retry.attempts(9).pausing(WHILE, WHILE), Sleeper::reach";

  private final TestCluster cluster = new TestCluster(OldTasksIT.class);
  @TempDir private Path old;

  @AfterEach
  void destroyTheCluster() throws IOException {
    cluster.close();
  }

  @Test
  void theyEndOnTheirLoggedResultsAndTheirFirstArguments() throws Exception {
    OldData data = new OldData(old);
    String source = Files.readString(OldData.SOURCE.resolve("tasks/Sleeper.java"));
    Path tries = Files.createFile(old.resolve("tries"));
    String mended =
        source.replace("OUTAGE = true", "OUTAGE = false").replace(RETRY, retryWhileExists(tries));
    Path app = data.compile(Files.writeString(old.resolve("Sleeper.java"), mended));
    data.putBackDisks(cluster, "tasks-8", "--regions 1 --nodes 1 --app " + app, PORT);
    cluster.run("up");
    // The next replay finds attempts of one piece both without a mark and with one.
    until("two more attempts", () -> tries.toFile().length(), it -> it >= 2);
    cluster.run("down");
    Files.delete(tries);
    cluster.run("up");
    HttpEntrance http = cluster.http("virginia").getFirst();

    for (String key : List.of("waits", "waitsLarge", "sleeps", "sleepsLarge", "retries")) {
      until(
          "the end of " + key,
          () -> http.callWithKey("once", "Sleeper/%s/bet".formatted(key), "red", ""),
          it -> it.is(Reply.Status.CONFIRMED));
      awaitNotes(http, key, "old a old b", "blue");
    }
    awaitNotes(http, "posted", "old a old b", "blue");
    awaitNotes(http, "planned", "new a new b", "blue");
    List.of("reminded", "repeated", "lazy").forEach(it -> awaitNotes(http, it, "due"));
  }

  private static void awaitNotes(HttpEntrance http, String key, String... notes) {
    until(
        key + " to note " + List.of(notes),
        () -> http.call("Sleeper/%s/entries".formatted(key)),
        it -> it.served() && it.entries().equals(List.of(notes)));
  }

  private static String retryWhileExists(Path tries) {
    return """
      Retry.attempts(999).pausing(Duration.ofSeconds(1), Duration.ofSeconds(1)), () -> {
        var tries = java.nio.file.Path.of("%s");
        if (java.nio.file.Files.exists(tries)) {
          java.nio.file.Files.writeString(tries, "x", java.nio.file.StandardOpenOption.APPEND);
          throw new IOException("away");
        }
        return true;
      }
      """
        .formatted(tries);
  }
}
