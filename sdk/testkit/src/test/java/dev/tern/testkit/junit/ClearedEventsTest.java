package dev.tern.testkit.junit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Ancestry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The events of an actor's next life have numbers of their own. */
final class ClearedEventsTest {
  private static final long WALL_ORIGIN_MS = 1_800_000_000_000L;

  @TernTest(regions = "virginia", nodes = 1)
  void thoughItBeginsInTheCommitThatClearsIt(SimulatedTern tern) {
    var ana = SubscriberRef.of(tern.in("virginia"), "ana");
    ana.signUp("old").join();
    long ofOld = ana.news(0).join().last();

    List<CompletableFuture<?>> calls = new ArrayList<>();
    calls.add(ana.gift());
    calls.add(ana.close(false));
    calls.add(ana.signUp("new"));
    calls.forEach(tern::await);

    assertThat(ana.news(0).join().events()).containsExactly("new");
    assertThat(ana.news(0).join().last()).isGreaterThan(ofOld);
  }

  /** A rejection makes the owner run the commit's updates again, and they must come out alike. */
  @TernTest(regions = "virginia", nodes = 1)
  void thoughItIsClearedAgainAndAgainInOneCommit(SimulatedTern tern) {
    var ana = SubscriberRef.of(tern.in("virginia"), "ana");
    List<CompletableFuture<Long>> numbers = new ArrayList<>();
    for (int commit = 0; commit < 3; commit++) {
      for (int life = 0; life < 3; life++) {
        numbers.add(ana.announce("one"));
        var _ = ana.close(true);
        numbers.add(ana.announce("two"));
        var _ = ana.close(false);
      }
      // The actor is at rest by then.
      tern.advance(Duration.ofSeconds(30));
    }

    assertThat(numbers).map(CompletableFuture::join).isSorted().doesNotHaveDuplicates();
  }

  /** A log whose numbers are above the floor does not leap, and so gives lost ones out again. */
  @TernTest(regions = "virginia", nodes = 1)
  void andStayBelowTheFloorOfTheNextPromotion(SimulatedTern tern) {
    var ana = SubscriberRef.of(tern.in("virginia"), "ana");
    for (int round = 0; round < 60; round++) {
      ana.close(false).join();
      ana.signUp("round " + round).join();
      tern.advance(Duration.ofSeconds(10));
    }

    long nowMs = WALL_ORIGIN_MS + tern.elapsed().toMillis();
    assertThat(ana.news(0).join().last()).isLessThan(Ancestry.NONE.withFloorRaised(nowMs).floor());
  }
}
