package dev.tern.testkit.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Rejected;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A player closes his account, and signs up again under the same key. */
final class ClearedActorTest {
  @TernTest(regions = "virginia", nodes = 1)
  void itsNextUpdateFindsANewActorThatNothingOfTheOldReaches(SimulatedTern tern) {
    var ana = SubscriberRef.of(tern.in("virginia"), "ana");
    ana.signUp("old").join();
    assertThatThrownBy(ana.close(true)::join).hasCauseInstanceOf(Rejected.class);
    assertThat(ana.email().join()).isEqualTo("old");

    ana.close(false).join();
    tern.crash("virginia");
    tern.restart("virginia");
    tern.advance(Duration.ofMinutes(45));

    assertThat(ana.email().join()).isEmpty();
    assertThat(ana.signUp("new").join()).as("its gold").isEqualTo(100);
    assertThatThrownBy(ana.news(1)::join).as("the old event's follower").isNotNull();
    assertThat(GuestbookRef.of(tern.in("virginia"), "left").names().join()).containsExactly("old");
  }

  @TernTest(regions = "virginia", nodes = 1)
  void soDoesOneThatSharesItsCommit(SimulatedTern tern) {
    var ana = SubscriberRef.of(tern.in("virginia"), "ana");
    List<CompletableFuture<Integer>> signUps = new ArrayList<>();
    for (int i = 0; i < 5; i++) {
      var _ = ana.close(false);
      signUps.add(ana.signUp("ana" + i));
      var _ = ana.close(true);
    }

    assertThat(signUps).map(tern::await).containsOnly(100);
    assertThat(ana.email().join()).isEqualTo("ana4");
  }

  @TernTest(
      regions = {"virginia", "sydney"},
      nodes = 1)
  void everyCopyFollows(SimulatedTern tern) {
    var near = GuestbookRef.of(tern.in("virginia"), "r");
    var far = GuestbookRef.of(tern.in("sydney"), "r");
    near.sign("a").join();
    far.sign("b").join();

    near.wipe().join();
    tern.advance(Duration.ofSeconds(3));
    assertThat(far.names().join()).isEmpty();
    far.sign("c").join();
    tern.advance(Duration.ofSeconds(3));

    assertThat(near.names().join()).containsExactly("c");
  }
}
