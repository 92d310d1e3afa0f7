package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Tern;
import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.lanternfall.probe.MultiLogRef;
import dev.tern.lanternfall.probe.SingleLogRef;
import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A rolling upgrade of the sample under load, to a build whose logs have a new field and methods.
 */
class UpgradeIT {
  private static final Path SAMPLE =
      Path.of("../..", "examples", "lanternfall", "src", "main", "java");
  private static final String ADDITIONS =
      """
      private final List<String> notes = new ArrayList<>();
      @Update public void note(String note) { notes.add(note); }
      @Query public List<String> notes() { return notes; }
      @Query
      """;
  private static final List<String> KEYS = Patience.keys("log", 40);
  private static final List<String> ACTORS =
      Stream.of("SingleLog/", "MultiLog/")
          .flatMap(type -> KEYS.stream().map(type::concat))
          .toList();

  private final Map<String, Queue<String>> appended = new ConcurrentHashMap<>();
  private final AtomicLong entries = new AtomicLong();

  @TempDir Path folder;

  @Test
  void noCallFailsAndNoFieldIsLostWhileOldAndNewNodesServeTogether() throws IOException {
    String upgrade = "upgrade --app " + buildTheNextSample();
    try (TestCluster cluster = new TestCluster(UpgradeIT.class)) {
      cluster.run(
          "up --regions 1 --nodes 3 --loops 1 --heap-mib 256 --base-port "
              + ClusterSpec.freeBasePort());
      HttpEntrance first = cluster.http("virginia").getFirst();
      List<String> noted;
      try (Workers _ = load(cluster.client("virginia"))) {
        cluster.run(upgrade + " --node virginia-1");
        noted =
            Patience.until(
                "the new node to host actors of both kinds",
                () -> noteWhereItIsKnown(first),
                some ->
                    some.size() >= 10
                        && some.getFirst().startsWith("Single")
                        && some.getLast().startsWith("Multi"));

        // While the only new node is away, old ones host the actors that have the new field.
        cluster.local().stop("virginia-1");
        Patience.together(noted, actor -> append(cluster.client("virginia"), actor));
        cluster.local().start("virginia-1");
        cluster.run(upgrade + " --node virginia-2 --node virginia-3");
      }

      for (String actor : ACTORS) {
        if (noted.contains(actor)) {
          assertThat(first.query(actor + "/notes").entries()).as(actor).containsExactly("note");
        }
        assertThat(first.update(actor + "/note", "note").status()).isEqualTo(Status.CONFIRMED);
        assertThat(first.query(actor + "/notes").entries()).as(actor).containsExactly("note");
        assertThat(first.query(actor + "/entries").entries())
            .as(actor)
            .containsExactlyInAnyOrderElementsOf(appendedTo(actor));
      }
    }
  }

  /** An old host refuses the new method, which is safe to retry. It never calls it invalid. */
  private static List<String> noteWhereItIsKnown(HttpEntrance node) {
    List<Reply> replies = Patience.together(ACTORS, actor -> node.update(actor + "/note", "note"));
    assertThat(replies).noneMatch(reply -> reply.is(Status.INVALID) || reply.is(Status.REJECTED));
    assertThat(replies).anyMatch(reply -> reply.detail().contains("lacks the method"));
    return IntStream.range(0, ACTORS.size())
        .filter(i -> replies.get(i).is(Status.CONFIRMED))
        .mapToObj(ACTORS::get)
        .toList();
  }

  /** Nothing here retries, so any call that fails ends its worker and fails the test. */
  private Workers load(Tern tern) {
    Workers workers = new Workers();
    IntStream.range(0, 16)
        .forEach(_ -> workers.repeat(10, () -> append(tern, Workers.anyOf(ACTORS))));
    return workers;
  }

  private int append(Tern tern, String actor) {
    String key = actor.substring(actor.indexOf('/') + 1);
    String entry = "entry-" + entries.incrementAndGet();
    int length =
        (actor.startsWith("Single")
                ? SingleLogRef.of(tern, key).append(entry)
                : MultiLogRef.of(tern, key).append(entry))
            .join();
    appendedTo(actor).add(entry);
    return length;
  }

  private Queue<String> appendedTo(String actor) {
    return appended.computeIfAbsent(actor, _ -> new ConcurrentLinkedQueue<>());
  }

  private Path buildTheNextSample() throws IOException {
    Path classes = Files.createDirectory(folder.resolve("classes"));
    List<String> arguments = new ArrayList<>(List.of("-proc:full", "-d", classes.toString()));
    try (Stream<Path> files = Files.walk(SAMPLE)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".java")).toList()) {
        boolean changed = file.getFileName().toString().matches("(Single|Multi)Log.java");
        Path source =
            changed
                ? Files.writeString(
                    folder.resolve(file.getFileName()),
                    Files.readString(file).replace("@Query", ADDITIONS))
                : file;
        arguments.add(source.toString());
      }
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return classes;
  }
}
