package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.store.StoreHistory.AcceptedLoss;
import dev.tern.simulator.store.StoreHistory.Grant;
import dev.tern.simulator.store.StoreHistory.View;
import dev.tern.testkit.invariant.Violation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each invariant can fail, and an accepted loss excuses no more than it should. */
final class StoreInvariantTest {
  private final StoreHistory history = new StoreHistory();

  @Test
  void anAnswerMayLackOnlyWhatWasConfirmedAfterItWasAskedFor() {
    told(10, 20, 1, 2);
    told(15, 30, 1);
    assertThat(broken()).isEmpty();

    told(21, 40, 1);
    assertThat(broken()).containsExactly("ConfirmedIsKept");
  }

  @Test
  void twoOrdersAreAForkEvenIfAskedForAtOnce() {
    told(10, 20, 1, 2);
    told(10, 21, 1, 3, 4);

    assertThat(broken()).containsExactly("NoFork");
  }

  @Test
  void anEpochIsNotGrantedTwice() {
    granted(10, 20, 7);
    granted(10, 21, 7);

    assertThat(broken()).containsExactly("EpochGrantedOnce");
  }

  @Test
  void aLostEpochIsGrantedAgainOnlyUnderAnotherColdStart() {
    history.accept(new AcceptedLoss(30, 50, 70));
    granted(35, 40, 7);
    history.add(new Grant("shard", "client", 72, 74, 5, 2));
    assertThat(broken()).isEmpty();

    granted(75, 80, 6);
    assertThat(broken()).containsExactly("EpochGrantedOnce");
  }

  @Test
  void aLossDoesNotLetAnEpochFromBeforeItBeGrantedAgain() {
    history.accept(new AcceptedLoss(30, 50, 70));
    granted(15, 20, 7);
    history.add(new Grant("shard", "client", 75, 80, 6, 2));

    assertThat(broken()).containsExactly("EpochGrantedOnce");
  }

  @Test
  void anAcceptedLossExcusesOnlyTheWritesThatItCovers() {
    history.accept(new AcceptedLoss(30, 50, 70));
    told(10, 20, 1);
    told(35, 40, 1, 2);
    told(75, 80, 1, 3);
    assertThat(broken()).isEmpty();

    told(71, 95, 4, 5);
    assertThat(broken()).containsExactly("NoFork");
  }

  @Test
  void aLossThatShowsBeforeItWasAcceptedIsNotExcused() {
    history.accept(new AcceptedLoss(30, 50, 70));
    told(35, 40, 1, 2);
    told(55, 60, 1);

    assertThat(broken()).containsExactly("ConfirmedIsKept");
  }

  private void told(long askedNanos, long heardNanos, long... writes) {
    history.add(new View("shard", "client", askedNanos, heardNanos, writes));
  }

  private void granted(long askedNanos, long heardNanos, long epoch) {
    history.add(new Grant("shard", "client", askedNanos, heardNanos, epoch, 1));
  }

  private List<String> broken() {
    List<String> names = new ArrayList<>();
    for (StoreInvariant invariant : StoreInvariant.all()) {
      try {
        history.timelines().forEach(invariant::check);
      } catch (Violation e) {
        names.add(e.invariant());
      }
    }
    return names;
  }
}
