package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.RollbackState;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The one witness that holds a lost batch is silent until another epoch has begun (N3). */
final class LateWitnessTest {
  private final WitnessedRegion it = new WitnessedRegion(5);
  private final SimNode witness = it.others().getLast();
  private final List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
  private final SimStore.Copy old = it.only.store().copy();
  private final SimLinks.Cut away =
      (from, to) -> (from == witness.process()) != (to == witness.process());

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theRegionStopsOnceItAnswers(boolean paused, boolean writtenSince) {
    assertThat(it.answer(it.append(2))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);
    it.world.runForMs(2);
    if (paused) {
      witness.process().pause(12_000);
    }
    goOnWithoutTheWitness(paused ? (_, _) -> false : away, writtenSince);

    assertStopped();
  }

  @Test
  void soItDoesIfTheHostWasBusy() {
    for (int tag = 2; tag < 12; tag++) {
      assertThat(it.answer(it.append(tag))).isInstanceOf(Answer.Confirmed.class);
    }
    SimStore.Copy recent = it.only.store().copy();
    assertThat(it.answer(it.append(12))).isInstanceOf(Answer.Confirmed.class);
    it.world.runForMs(12);
    it.restart(replicas);
    it.cluster.links().add(away);
    it.only.store().putBack(recent);
    it.world.runForMs(4000);
    assertThat(it.log()).hasSize(11);

    it.cluster.links().remove(away);

    assertStopped();
  }

  /** For some of these times a mark of the new epoch reaches it before a question does. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 2050, 2100, 2150})
  void andIfItIsToldOfLaterBatchesBeforeItIsAsked(int mutedMs) {
    assertThat(it.answer(it.appendLarge(2))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);
    goOnWithoutTheWitness(away, true);
    SimLinks.Cut muted = it.mute(List.of(witness));
    it.world.runForMs(mutedMs);

    it.cluster.links().remove(muted);
    it.append(4);

    assertStopped();
  }

  @Test
  void itSaysThatUpdatesMayBeLostIfItNeverHeardTheOutcome() {
    it.only.store().slowDown(60);
    List<Answer> answers = it.append(2);
    it.world.runForMs(15);
    it.mute(List.of(witness));
    assertThat(it.answer(answers)).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);
    it.only.store().slowDown(-60);

    goOnWithoutTheWitness(away, false);

    assertServes(true);
  }

  /** The witness and the disks are as in the last case, so neither may stop the region. */
  @Test
  void andSaysTheSameOfACommitThatNeverReachedTheStore() {
    leaveACommitInFlight();
    it.restart(replicas);

    goOnWithoutTheWitness(away, false);

    assertServes(true);
  }

  @Test
  void itSaysNothingIfItWasInTime() {
    leaveACommitInFlight();
    it.restart(replicas);
    it.only.store().coldStart();

    assertServes(false);
  }

  @Test
  void norAfterAFailoverWithNoColdStart() {
    leaveACommitInFlight();
    it.host().losePower();

    assertServes(false);
  }

  private void leaveACommitInFlight() {
    SimClient doomed = it.only.connect(CallerSettings.defaults());
    it.world.runForMs(1000);
    it.cutHostFromStore();
    doomed.caller().call(SingleProbeRef.Requests.append(it.key, 2, 0), _ -> {});
    it.world.runForMs(50);
    doomed.process().kill();
  }

  private void goOnWithoutTheWitness(SimLinks.Cut cut, boolean writes) {
    it.cluster.links().add(cut);
    it.only.store().putBack(old);
    it.world.runForMs(4000);
    assertThat(it.log()).containsExactly(1L);
    if (writes) {
      assertThat(it.answer(it.append(3))).isInstanceOf(Answer.Confirmed.class);
    }
    it.cluster.links().remove(cut);
  }

  private void assertStopped() {
    it.world.runForMs(10_000);
    assertThat(it.only.nodes()).allMatch(SimNode::stoppedForItsStore);
  }

  private void assertServes(boolean reported) {
    it.world.runForMs(10_000);
    assertThat(it.answer(it.append(9))).isInstanceOf(Answer.Confirmed.class);
    assertThat(it.only.nodes())
        .filteredOn(
            node ->
                node.process().alive() && RollbackState.MAY_LACK.equals(node.status().problem()))
        .hasSize(reported ? 1 : 0);
  }
}
