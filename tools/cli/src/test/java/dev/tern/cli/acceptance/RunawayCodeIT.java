package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Actor code that spins, blocks or joins costs its own call, and no node. */
class RunawayCodeIT {
  private static RogueCluster rogues;

  @BeforeAll
  static void start() throws IOException {
    rogues = new RogueCluster(RunawayCodeIT.class, "--regions 2 --nodes 1");
  }

  @AfterAll
  static void stop() throws IOException {
    rogues.close();
  }

  @AfterEach
  void everyNodeStillServes() {
    rogues.assertNoNodeDied();
    for (LocalNode node : rogues.cluster().local().nodes()) {
      HttpEntrance http = HttpEntrance.to(node);
      Patience.until("a neighbour", () -> http.call("Rogue/neighbour/add"), Reply::served);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "act, spinAndCatch, ran for too long",
    "act, spinInJdk, ran for too long",
    "look, sleepAndCatch, blocked its thread",
    "die, spin, ran for too long",
    "work, join, blocked its thread",
    "workLater, join, blocked its thread"
  })
  void aCallIsRejectedAndLeavesNothingBehind(String method, String how, String reason) {
    String actor = "Rogue/" + method + "-" + how;
    Patience.until("an update", () -> rogues.http().call(actor + "/add"), Reply::served);
    int before = rogues.count(actor);

    Reply reply = rogues.insist(actor + "/" + method, how);

    assertThat(reply.status()).as(reply.detail()).isEqualTo(Status.REJECTED);
    assertThat(reply.detail()).contains(reason);
    assertThat(rogues.count(actor)).isEqualTo(before);
    awaitStopOf(method + "-" + how);
  }

  @Test
  void theLetterBehindOneThatSpinsIsDelivered() {
    assertThat(rogues.insist("Rogue/sender/post", "addressee", "spin").served()).isTrue();

    awaitStopOf("addressee");
    Patience.until("the next letter", () -> rogues.count("Rogue/addressee"), it -> it == 1);
  }

  @Test
  void aReminderThatBlocksIsStopped() {
    assertThat(rogues.insist("Rogue/sleeper/remind", "sleep").served()).isTrue();

    awaitStopOf("sleeper");
    assertThat(rogues.count("Rogue/sleeper")).isZero();
  }

  @Test
  void ofTwoUpdatesThatBlockOnlyTogetherOneIsRejectedAndARestartIsUnharmed() {
    List<HttpEntrance> regions =
        rogues.cluster().local().nodes().stream().map(HttpEntrance::to).toList();
    for (HttpEntrance http : regions) {
      Patience.until("a copy", () -> http.call("MultiRogue/pair/count"), Reply::served);
    }
    List<String> names = rogues.cluster().local().regions();
    rogues.cluster().run("fault cut " + names.getLast());
    Map<HttpEntrance, String> receipts = new HashMap<>();
    for (HttpEntrance http : regions) {
      Reply reply = rogues.insist(http, "MultiRogue/pair/act?wait=tentative", "2nd-sleep");
      assertThat(reply.status()).as(reply.detail()).isEqualTo(Status.TENTATIVE);
      receipts.put(http, reply.detail());
    }

    // One of the two is now only in a journal, and meets the other after the restart.
    rogues.cluster().run("down");
    rogues.cluster().run("up");
    rogues.cluster().local().links().heal();

    awaitStopOf("pair");
    Patience.until(
        "one verdict of each kind",
        () -> regions.stream().map(http -> http.receipt(receipts.get(http)).status()).toList(),
        verdicts -> verdicts.containsAll(List.of(Status.CONFIRMED, Status.REJECTED)));
    assertThat(regions.stream().map(http -> http.receipt(receipts.get(http))))
        .filteredOn(it -> it.is(Status.REJECTED))
        .singleElement()
        .satisfies(it -> assertThat(it.detail()).contains("blocked its thread"));
    for (HttpEntrance http : regions) {
      Patience.until(
          "the update that was confirmed",
          () -> http.call("MultiRogue/pair/count?view=latest"),
          reply -> reply.is(Status.CONFIRMED) && reply.length() == 1);
    }
  }

  @Test
  void aPauseInTheMiddleOfARunConvictsNobody() {
    String node = rogues.http().name();
    Thread caller =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!Thread.currentThread().isInterrupted()) {
                    try {
                      rogues.http().call("Rogue/honest/look", "toil");
                    } catch (IllegalStateException _) {
                      return;
                    }
                  }
                });
    for (int i = 0; i < 4; i++) {
      Patience.sleepMs(300);
      rogues.cluster().local().faults().pause(node);
      Patience.sleepMs(550);
      rogues.cluster().local().faults().resume(node);
    }
    caller.interrupt();

    Patience.until("a run", () -> rogues.http().call("Rogue/honest/look", "toil"), Reply::served);
    assertThat(rogues.logs()).doesNotContain("'honest' is stopped");
  }

  @Test
  void aLetterThatNothingCanStopCostsOneNodeAndDoesNotFollowItsShard() throws IOException {
    try (var three = new RogueCluster(RunawayCodeIT.class, "--regions 1 --nodes 3")) {
      three.http().call("Rogue/sender/post", "locked", "waitForMonitor");

      LocalCluster local = three.cluster().local();
      Patience.until("the stuck node to exit", local::crashed, it -> !it.isEmpty());
      for (LocalNode node : local.nodes()) {
        if (node.state() == NodeState.RUNNING) {
          Patience.until(
              "the actor's other methods",
              () -> HttpEntrance.to(node).call("Rogue/locked/add"),
              Reply::served);
        }
      }
      assertThat(three.logs()).containsOnlyOnce("'locked' is stopped");
      assertThat(local.crashed()).hasSize(1);
    }
  }

  private static void awaitStopOf(String key) {
    Patience.until(
        "a log to name " + key, () -> rogues.logs().contains("'" + key + "' is stopped"), it -> it);
  }
}
