package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An actor's exception is shown to the operator, and to no player. */
final class VisibleBugIT {
  private static final int CALLS = 200;
  private static final String SECRET = "a secret of the studio";

  @Test
  void anExceptionIsLoggedCountedAndShownButNeverQuoted() throws IOException {
    try (var rogues = new RogueCluster(VisibleBugIT.class, "--regions 2 --nodes 1")) {
      HttpEntrance near = rogues.http();
      HttpEntrance far =
          rogues.cluster().local().nodes().stream()
              .filter(it -> !it.name().equals(near.name()))
              .map(HttpEntrance::to)
              .findFirst()
              .orElseThrow();
      for (String actor : List.of("Rogue/a", "Rogue/b", "Rogue/c", "MultiRogue/m")) {
        until(actor, () -> near.call(actor + "/add"), Reply::served);
      }
      until("a copy", () -> far.call("MultiRogue/m/add"), Reply::served);

      List<Reply> replies = new ArrayList<>();
      for (int i = 0; i < CALLS; i++) {
        replies.add(near.call("Rogue/a/act", "throw"));
      }
      for (String method : List.of("look", "work", "workLater", "die")) {
        replies.add(near.call("Rogue/a/" + method, "throw"));
      }
      // Both copies run it, and so does the sequencer.
      replies.add(far.call("MultiRogue/m/act", "throw"));
      String receipt = far.call("MultiRogue/m/act?wait=tentative", "throw").detail();
      replies.add(until("a verdict", () -> far.receipt(receipt), it -> !it.served()));
      near.call("Rogue/a/post", "b", "throw");
      near.call("Rogue/c/remind", "throw");

      assertThat(replies)
          .allSatisfy(
              it -> {
                assertThat(it.status()).isEqualTo(Reply.Status.REJECTED);
                assertThat(it.detail()).doesNotContain(SECRET, "NullPointer");
              });
      until(
          "the letter and the reminder", () -> counted(near, "Rogue", "act"), n -> n == CALLS + 2);
      for (String method : List.of("look", "work", "workLater", "die")) {
        assertThat(counted(near, "Rogue", method)).as(method).isOne();
      }
      assertThat(counted(near, "MultiRogue", "act") + counted(far, "MultiRogue", "act"))
          .isEqualTo(2);

      String reference = replies.getFirst().detail().replaceAll(".*(bug-\\w+).*", "$1");
      assertThat(rogues.logs())
          .containsOnlyOnce(reference)
          .contains("Rogue.act of 'a' threw (" + reference, SECRET, "misbehaving.Mischief.make(");
      TestCluster.Outcome status =
          until(
              "the status",
              () -> rogues.cluster().attempt("status"),
              it -> it.output().contains("Rogue.act threw " + (CALLS + 2) + " times"));
      assertThat(status.exitCode()).isEqualTo(3);
      assertThat(status.output()).contains(reference).doesNotContain("All is well");

      near.call("Rogue/b/act", "spin");
      near.call("Rogue/c/work", "spin");
      for (String method : List.of("act", "work")) {
        until(
            "a stopped run in the status",
            () -> rogues.cluster().attempt("status").output(),
            it -> it.contains("Rogue." + method + " was stopped once"));
      }
    }
  }

  private static long counted(HttpEntrance node, String type, String method) {
    HttpRequest request = HttpRequest.newBuilder(node.node().http().resolve("/metrics")).build();
    try {
      return node.http()
          .send(request, BodyHandlers.ofString())
          .body()
          .lines()
          .filter(it -> it.startsWith("tern_actor_failures_total"))
          .filter(it -> it.contains("method=\"%s\",type=\"%s\"".formatted(method, type)))
          .mapToLong(it -> (long) Double.parseDouble(it.substring(it.lastIndexOf(' ') + 1)))
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
