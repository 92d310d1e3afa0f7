package dev.tern.testkit.backlog;

import static dev.tern.testkit.backlog.VaultCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.shard.HostStats;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a cut-off region accepts must fit its host, which has 32 MiB for copies, and the next. */
final class CopyMemoryTest {
  /** At 4 KiB each, far more than fit. */
  private static final int VAULTS = 15_000;

  private final VaultCluster vaults = new VaultCluster(128 << 20);

  @Test
  void aViewTakesNoMoreOnceItIsLargerThanCanBeSaved() {
    vaults.partition();
    List<List<Answer>> updates = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      updates.add(vaults.submit(vaults.away, VaultRef.Requests.keep(KEY, new byte[100_000])));
      vaults.world.runForMs(20);
    }
    vaults.world.runForMs(3000);

    List<List<Answer>> accepted =
        updates.stream().filter(it -> it.getFirst() instanceof Answer.Tentative).toList();
    assertThat(accepted.size()).isBetween(80, 130);
    assertOverloaded(updates.getLast().getFirst(), "larger than can be saved");

    vaults.restartAway();
    vaults.world.runForMs(10_000);
    assertThat(vaults.entries(View.TENTATIVE)).isEqualTo(1 + accepted.size());

    vaults.heal();
    assertThat(vaults.world.runUntil(() -> accepted.getLast().size() == 2, 60_000)).isTrue();
    assertThat(vaults.ask(VaultRef.Requests.enter(KEY))).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  void aCutOffRegionStillAcceptsASmallUpdateOfSuchAView() {
    overfillInACut();

    assertThat(vaults.ask(VaultRef.Requests.enter(KEY))).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  void untilSmallUpdatesHaveAddedAMegabyteOrTwo() {
    overfillInACut();
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 2500; i++) {
      answers.add(vaults.ask(VaultRef.Requests.keep(KEY, new byte[1000])));
    }

    assertThat(answers.stream().filter(Answer.Tentative.class::isInstance).count())
        .isBetween(1000L, 2200L);
    assertOverloaded(answers.getLast(), "larger than can be saved");
  }

  @Test
  void butNoneIfSmallOnesHaveMadeItSoLarge() {
    vaults.ask(VaultRef.Requests.open(KEY));
    vaults.world.runForMs(2000);
    vaults.partition();
    for (int i = 0; i < 260; i++) {
      vaults.ask(VaultRef.Requests.growIfOpen(KEY, 40_000));
    }

    assertOverloaded(vaults.ask(VaultRef.Requests.enter(KEY)), "larger than can be saved");
  }

  /** The updates were harmless on the old prefix, and on the new one would take 200 MB. */
  @Test
  void aRebaseThatOutgrowsAnyStateIsDroppedAndTheOldViewServesOn() {
    vaults.partition();
    for (int i = 0; i < 2000; i++) {
      vaults.submit(vaults.away, VaultRef.Requests.growIfOpen(KEY, 100_000));
    }
    vaults.submit(vaults.atHome, VaultRef.Requests.open(KEY));
    vaults.world.runForMs(2000);
    vaults.healForOnePush();
    vaults.world.runForMs(10_000);

    assertThat(vaults.ask(VaultRef.Requests.entries(KEY).withView(View.CONFIRMED)))
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(2));
    assertThat(vaults.ask(VaultRef.Requests.entries(KEY)))
        .isInstanceOfSatisfying(
            Answer.Tentative.class,
            it -> {
              assertThat(it.version()).isEqualTo(1);
              assertThat(VaultCluster.entriesIn(it)).isEqualTo(2001);
            });
  }

  @Test
  void aBurstOfMoreCopiesThanFitIsRefusedWithAReasonUntilTheyHaveMadeRoom() {
    vaults.partition();
    List<Answer> answers = enterAll(1000);

    assertThat(answers).filteredOn(Answer.Tentative.class::isInstance).hasSizeBetween(4000, 9000);
    assertOverloaded(answers.getLast(), "no memory");

    vaults.world.runForMs(3000);
    assertThat(vaults.ask(enter(VAULTS))).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  void idleCopiesFallDormantAndAllTheirUpdatesAreConfirmedAfterHealing() {
    vaults.partition();
    List<Answer> answers = enterAll(15);

    assertThat(answers).hasSize(VAULTS).hasOnlyElementsOfType(Answer.Tentative.class);
    assertThat(count(HostStats.Event.COPY_FELL_DORMANT)).isGreaterThan(VAULTS / 2);
    assertThat(VaultCluster.entriesIn(vaults.ask(VaultRef.Requests.entries(key(0))))).isOne();

    vaults.heal();
    vaults.world.runForMs(30_000);
    assertThat(count(HostStats.Event.UPDATE_SEQUENCED)).isEqualTo(2 + VAULTS);
  }

  @Test
  void aSuccessorTakesOverMoreJournalsThanFit() {
    vaults.partition();
    enterAll(15);
    long fellDormant = count(HostStats.Event.COPY_FELL_DORMANT);
    vaults.restartAway();
    vaults.world.runForMs(20_000);

    assertThat(count(HostStats.Event.COPY_FELL_DORMANT)).isGreaterThan(fellDormant + VAULTS / 2);
    assertThat(vaults.ask(enter(VAULTS))).isInstanceOf(Answer.Tentative.class);

    vaults.heal();
    vaults.world.runForMs(60_000);
    assertThat(count(HostStats.Event.UPDATE_SEQUENCED)).isEqualTo(2 + VAULTS + 1);
  }

  @Test
  void coldCopiesThatWereInTheWayWhileTheirCallsWaitedGetTheirVerdicts() {
    vaults.partition();
    List<Answer> answers = enterCold();
    vaults.pauseAway(300);
    vaults.world.runForMs(10_000);
    vaults.heal();
    vaults.world.runForMs(90_000);

    assertThat(vaults.cluster.backlog()).isZero();
    assertThat(answers).filteredOn(Answer.Tentative.class::isInstance).hasSizeGreaterThan(3000);
  }

  @Test
  void callsDoNotRunOutOfTimeBehindTheChoresOfOtherCopies() {
    vaults.partition();
    List<Answer> answers = enterCold();
    vaults.world.runForMs(3000);

    assertThat(answers).hasSize(6000);
    answers.removeIf(Answer.Tentative.class::isInstance);
    assertThat(answers).hasSizeLessThan(3000).allSatisfy(it -> assertOverloaded(it, "no memory"));
  }

  private void overfillInACut() {
    vaults.partition();
    for (int i = 0; i < 140; i++) {
      vaults.submit(vaults.away, VaultRef.Requests.keep(KEY, new byte[100_000]));
      vaults.world.runForMs(20);
    }
    vaults.world.runForMs(3000);
  }

  /** The sequencers are unknown, so each call waits until it is almost a second old. */
  private List<Answer> enterCold() {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 6000; i++) {
      vaults.away.caller().callOnce(VaultRef.Requests.enter("cold" + i), false, answers::add);
      vaults.world.runForMs(i % 50 == 0 ? 10 : 0);
    }
    return answers;
  }

  /** Gives the first answers. Nobody asks for the verdicts, which would wake the copies. */
  private List<Answer> enterAll(int eachTenMs) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < VAULTS; i++) {
      vaults.away.caller().callOnce(enter(i), false, answers::add);
      if (i % eachTenMs == 0) {
        vaults.world.runForMs(10);
      }
    }
    vaults.world.runForMs(2000);
    return answers;
  }

  private Request enter(int vault) {
    return VaultRef.Requests.enter(key(vault));
  }

  private String key(int vault) {
    return vaults.home.mintedKey(vault);
  }

  private long count(HostStats.Event event) {
    return vaults.cluster.count(event);
  }

  private static void assertOverloaded(Answer answer, String reason) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            it -> {
              assertThat(it.cause()).isEqualTo(Answer.Cause.OVERLOADED);
              assertThat(it.reason()).contains(reason);
            });
  }
}
