package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.local.LocalNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Actor code that exhausts the heap, on nodes of 256 MiB. */
class HeapIT {
  private static final String THREE_NODES = "--regions 1 --nodes 3";

  @Test
  void aGreedyCallIsRejectedAndUndoneAndCostsNoNode() throws IOException {
    for (List<String> mischiefs :
        List.of(
            List.of("hugeArray", "hugeString", "fillHeap", "fillHeapInJdk"),
            List.of("throwOom", "overflow", "fillHeapAndCatch"))) {
      try (var rogues = new RogueCluster(HeapIT.class, THREE_NODES)) {
        for (String how : mischiefs) {
          String actor = "Rogue/" + how;
          assertThat(rogues.insist(actor + "/add").status()).isEqualTo(Status.CONFIRMED);
          Reply reply = rogues.insist(actor + "/act", how);
          rogues.assertNoNodeDied();
          assertThat(reply.status()).as("%s: %s", how, reply).isEqualTo(Status.REJECTED);
          assertThat(reply.detail()).as(how).contains("too much memory");
          assertThat(rogues.count(actor)).as(how).isEqualTo(1);
        }
        assertThat(rogues.insist("MultiRogue/honest/act", "churn").status())
            .isEqualTo(Status.CONFIRMED);
        rogues.assertNoNodeDied();
      }
    }
  }

  @Test
  void aGreedyLetterReminderOrJournaledUpdateCostsNoNode() throws IOException {
    try (var rogues = new RogueCluster(HeapIT.class, THREE_NODES)) {
      assertThat(rogues.insist("Rogue/sleeper/remind", "fillHeap").served()).isTrue();
      Patience.until("the reminder", rogues::logs, it -> it.contains("too much memory"));
      assertThat(rogues.insist("Rogue/sender/post", "reader", "hugeString").served()).isTrue();
      Patience.until("the letter behind it", () -> rogues.count("Rogue/reader"), it -> it == 1);

      // Harmless as a first update, so a copy that ran it first may have put it in its journal.
      assertThat(rogues.insist("MultiRogue/m/act?wait=tentative", "2nd-fillHeap").served())
          .isTrue();
      // This one is journaled, and only the sequencer stops it.
      assertThat(rogues.insist("MultiRogue/m/act", "late-fillHeap").status())
          .isEqualTo(Status.REJECTED);
      // The copy stops the second and refuses it. Retries may earn a ban, or run out of time.
      assertThat(rogues.http().call("MultiRogue/m/act", "2nd-fillHeap").served()).isFalse();
      rogues.assertNoNodeDied();

      rogues.cluster().local().down();
      rogues.cluster().local().up();
      assertThat(rogues.count("Rogue/sleeper")).isZero();
      assertThat(rogues.count("Rogue/reader")).isEqualTo(1);
      assertThat(rogues.count("MultiRogue/m")).isEqualTo(1);
      rogues.assertNoNodeDied();
    }
  }

  @Test
  void greedyBlockingWorkFailsAndCostsNoNode() throws IOException {
    try (var rogues = new RogueCluster(HeapIT.class, THREE_NODES)) {
      for (String how : List.of("fillHeapAndCatch", "fillHeap", "fillHeapInJdk")) {
        rogues.insist("Rogue/" + how + "/count");
        assertThat(rogues.http().call("Rogue/" + how + "/workAside", how).inDoubt()).isTrue();
        String listed =
            Patience.until(
                "the task to be listed",
                () -> rogues.cluster().attempt("tasks list").output(),
                it -> it.contains("Rogue/" + how + "/"));
        rogues.assertNoNodeDied();
        assertThat(listed).as(how).contains("too much memory");
        listed
            .lines()
            .filter(it -> it.contains("Rogue/"))
            .forEach(it -> rogues.cluster().run("tasks drop " + it.substring(0, 16)));
        assertThat(rogues.count("Rogue/" + how)).as(how).isEqualTo(1);
      }
      assertThat(rogues.insist("Rogue/honest/workAside", "churn").status())
          .isEqualTo(Status.CONFIRMED);
      rogues.assertNoNodeDied();
    }
  }

  @Test
  void aLeakEndsOneNodeAndRejectsNobody() throws IOException {
    try (var rogues = new RogueCluster(HeapIT.class, THREE_NODES)) {
      int confirmed = 0;
      int inDoubt = 0;
      while (!rogues.logs().contains("Look for a leak")) {
        Reply reply = rogues.http().call("Rogue/leaky/act", "leak");
        assertThat(reply.status()).as("%s", reply).isNotEqualTo(Status.REJECTED);
        confirmed += reply.served() ? 1 : 0;
        inDoubt += reply.inDoubt() ? 1 : 0;
        assertThat(confirmed).as("leaks of 6 MiB that a heap has held").isLessThan(60);
      }
      List<LocalNode> dead =
          Patience.until("the end", rogues.cluster().local()::crashed, it -> !it.isEmpty());
      assertThat(dead).hasSize(1);
      rogues.cluster().local().start(dead.getFirst().name());
      assertThat(rogues.count("Rogue/leaky")).isBetween(confirmed, confirmed + inDoubt);
      rogues.assertNoNodeDied();
    }
  }
}
