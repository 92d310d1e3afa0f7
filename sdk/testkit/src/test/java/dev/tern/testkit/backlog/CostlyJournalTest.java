package dev.tern.testkit.backlog;

import static dev.tern.testkit.backlog.VaultCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.shard.HostStats;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy's journal of updates that take 5 ms each must not hold up the loop that it is on. */
final class CostlyJournalTest {
  private static final int SHORT_WAIT_MS = 150;

  private final VaultCluster vaults = new VaultCluster(1 << 30);
  private final List<Long> versionsBehind = new ArrayList<>();

  @Test
  void oneLongBatchIsRebasedInSlices() {
    vaults.partition();
    List<Answer> last = audit(1000);
    vaults.submit(vaults.atHome, VaultRef.Requests.enter(KEY));
    vaults.slowDownAway();
    vaults.heal();

    assertThat(vaults.longestBystanderWaitMs(10_000)).isLessThan(SHORT_WAIT_MS);
    assertThat(last.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aShortQueueIsRebasedInSlicesToo() {
    vaults.partition();
    audit(120);
    vaults.submit(vaults.atHome, VaultRef.Requests.enter(KEY));
    vaults.slowDownAway();
    vaults.heal();

    for (int i = 0; i < 100; i++) {
      vaults.submit(vaults.away, VaultRef.Requests.entries(KEY));
      assertThat(vaults.longestBystanderWaitMs(20)).isLessThan(SHORT_WAIT_MS);
    }
    assertThat(vaults.entries(View.TENTATIVE)).isEqualTo(122);
  }

  @Test
  void callsWaitForTheRebaseOfAShortQueueAndAreNotShownAViewFromBeforeTheirVerdicts() {
    vaults.slowDownAway();
    for (int i = 0; i < 200; i++) {
      vaults.submit(vaults.atHome, VaultRef.Requests.enter(KEY));
      vaults.away.caller().call(VaultRef.Requests.audit(KEY), this::readAfter);
      vaults.world.runForMs(20);
    }
    vaults.world.runForMs(3000);

    assertThat(versionsBehind).hasSize(200).allMatch(it -> it <= 0);
  }

  @Test
  void anUndoRepeatsOnlyAFewOfTheUpdatesBeforeIt() {
    vaults.partition();
    vaults.slowDownAway();
    for (int i = 0; i < 250; i++) {
      vaults.ask(VaultRef.Requests.audit(KEY));
    }

    long beganMs = vaults.world.millis();
    assertThat(vaults.ask(VaultRef.Requests.stumble(KEY))).isInstanceOf(Answer.Tentative.class);
    assertThat(vaults.world.millis() - beganMs).isLessThan(SHORT_WAIT_MS);
    assertThat(vaults.entries(View.TENTATIVE)).isEqualTo(251);
  }

  @Test
  void aSuccessorShowsTheConfirmedViewAtOnceAndTheTentativeOneWhenItIsWhole() {
    vaults.partition();
    audit(2000);
    vaults.restartAway();
    vaults.slowDownAway();
    vaults.world.runForMs(6000);

    assertThat(vaults.entries(View.CONFIRMED)).isEqualTo(1);
    assertThat(vaults.ask(VaultRef.Requests.entries(KEY))).isInstanceOf(Answer.Refused.class);
    assertThat(vaults.longestBystanderWaitMs(15_000)).isLessThan(SHORT_WAIT_MS);
    assertThat(vaults.entries(View.TENTATIVE)).isEqualTo(2001);
    assertThat(vaults.ask(VaultRef.Requests.enter(KEY))).isInstanceOf(Answer.Tentative.class);
  }

  /** Promise 5. */
  @Test
  @ExpectedToFail("KN27")
  void aSuccessorTakesUpdatesBeforeItHasRunItsJournal() {
    vaults.partition();
    audit(2000);
    vaults.restartAway();
    vaults.slowDownAway();
    vaults.world.runForMs(6000);

    assertThat(vaults.ask(VaultRef.Requests.enter(KEY))).isInstanceOf(Answer.Tentative.class);
  }

  /** The copy has a journal, so nothing stands in for it while it loads. */
  @Test
  void updatesThatWaitedForACopyToLoadRunInSlices() {
    vaults.partition();
    audit(1);
    long loads = vaults.cluster.count(HostStats.Event.ACTOR_LOADED);
    vaults.restartAway();
    assertThat(
            vaults.world.runUntil(
                () -> vaults.cluster.count(HostStats.Event.ACTOR_LOADED) > loads, 20_000))
        .isTrue();
    vaults.away.region().store().process().pause(900);
    vaults.slowDownAway();
    List<Answer> last = List.of();
    for (int i = 0; i < 400; i++) {
      last = vaults.submit(vaults.away, VaultRef.Requests.tally(KEY));
      vaults.world.runForMs(2);
    }
    assertThat(last).isEmpty();

    assertLoopIsNotHeld();
    assertThat(last).singleElement().isInstanceOf(Answer.Tentative.class);
  }

  /** Nothing else holds these calls, for the copy is current and its view is whole at once. */
  @Test
  void andSoDoesABurstAtAColdCopy() {
    vaults.evictAway();
    vaults.slowDownAway();
    List<Answer> last = List.of();
    for (int i = 0; i < 250; i++) {
      last = vaults.submit(vaults.away, VaultRef.Requests.tally(KEY));
    }
    assertLoopIsNotHeld();
    assertThat(last).first().isInstanceOf(Answer.Tentative.class);
  }

  private void assertLoopIsNotHeld() {
    long longestMs = 0;
    for (long endMs = vaults.world.millis() + 3000; vaults.world.millis() < endMs; ) {
      long beganMs = vaults.world.millis();
      boolean[] ran = {false};
      Effort.LOOPS.getLast().scheduleMs(1, () -> ran[0] = true);
      vaults.world.runUntil(() -> ran[0], 3000);
      longestMs = Math.max(longestMs, vaults.world.millis() - beganMs);
    }
    assertThat(longestMs).as("ms for which the loop was held").isLessThan(SHORT_WAIT_MS);
  }

  private void readAfter(Answer answer) {
    if (answer instanceof Answer.Confirmed verdict) {
      vaults
          .away
          .caller()
          .callOnce(
              VaultRef.Requests.entries(KEY),
              false,
              view -> versionsBehind.add(verdict.version() - versionOf(view)));
    }
  }

  private static long versionOf(Answer view) {
    return view instanceof Answer.Tentative it ? it.version() : ((Answer.Confirmed) view).version();
  }

  /** Returns the answers to the last. */
  private List<Answer> audit(int times) {
    List<Answer> last = List.of();
    for (int i = 0; i < times; i++) {
      last = vaults.submit(vaults.away, VaultRef.Requests.audit(KEY));
    }
    vaults.world.runForMs(1000);
    assertThat(last).singleElement().isInstanceOf(Answer.Tentative.class);
    return last;
  }
}
