package dev.tern.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.simulator.recovery.TrackedActor.Rollback;
import dev.tern.simulator.recovery.TrackedActor.ShownLog;
import dev.tern.simulator.recovery.TrackedActor.Source;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sound history, in which a loss at 100 ms undoes update 2, and one wrong answer added to it. */
final class RecoveryInvariantsTest {
  private final TrackedActor actor = new TrackedActor("ana", false);

  @BeforeEach
  void goBackToABackup() {
    Rollback rollback = new Rollback(100);
    rollback.savedMs = 50;
    rollback.restoredMs = 200;
    actor.rollbacks.add(rollback);
    show(Source.UPDATE, 10, 1L);
    show(Source.UPDATE, 60, 1L, 2L);
    show(Source.UPDATE, 300, 1L, 3L);
    RecoveryInvariants.check(actor);
  }

  @Test
  void twoHistoriesInOneLifeAreAFork() {
    show(Source.UPDATE, 300, 1L, 4L);
    assertBreaks("NoFork");
  }

  @Test
  void aRepeatMayNotBeConfirmedFromTheLostPast() {
    show(Source.REPEAT, 400, 1L, 2L);
    assertBreaks("ConfirmedIsApplied");
  }

  @Test
  void onlyALossMayTakeAnActorBack() {
    show(Source.LATEST_READ, 400, 1L);
    assertBreaks("SurvivorsLoseNothing");
  }

  @Test
  void aRestoreMayNotGoBackBeyondItsBackup() {
    show(Source.LATEST_READ, 250);
    assertBreaks("BackupIsKept");
  }

  @Test
  void noUpdateIsAppliedTwice() {
    show(Source.UPDATE, 400, 1L, 3L, 1L);
    assertBreaks("AppliedOnce");
  }

  @Test
  void aRejectedUpdateIsNeverApplied() {
    actor.rejected.add(3L);
    assertBreaks("RejectedIsNeverApplied");
  }

  @Test
  void nothingIsHeardFromALostRegion() {
    actor.sentInLostRegion.add(3L);
    assertBreaks("LostRegionIsNotHeard");
  }

  private void show(Source source, long sentMs, Long... log) {
    long tag = source == Source.LATEST_READ ? 0 : log[log.length - 1];
    actor.shown.add(new ShownLog(source, tag, "east", sentMs, sentMs + 5, List.of(log)));
  }

  private void assertBreaks(String invariant) {
    assertThatThrownBy(() -> RecoveryInvariants.check(actor)).hasMessageStartingWith(invariant);
  }
}
