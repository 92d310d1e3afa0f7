package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nothing is confirmed until a witness apart from its host and its disks would notice its loss
 * (K7).
 */
final class WitnessedCommitTest {
  /** Too short for any node to be dropped. */
  private static final int BRIEF_MS = 300;

  @ParameterizedTest
  @CsvSource({"5, 1, a", "9, 4, a", "9, 4, b", "9, 4, c", "9, 4, d"})
  void aLossIsNoticedThoughTheHostAndAllReplicasDiedAsItAnswered(
      int nodes, int groups, String key) {
    WitnessedRegion it = new WitnessedRegion(nodes, groups, key);
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();
    assertThat(it.answer(it.appendLarge(2))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);

    it.assertStopsOn(old);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, a", "9, 4, a", "9, 4, b", "9, 4, c", "9, 4, d"})
  void andMendedIfTheWitnessHasTheBatch(int nodes, int groups, String key) {
    WitnessedRegion it = new WitnessedRegion(nodes, groups, key);
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();

    assertThat(it.answer(it.append(2))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);
    it.only.store().putBack(old);

    assertThat(it.log()).containsExactly(1L, 2L);
  }

  @Test
  void severalBatchesAreMendedInOrderThoughTheirWitnessIsTheLastToAnswer() {
    WitnessedRegion it = new WitnessedRegion(5);
    SimNode last = it.others().getLast();
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();
    it.only.store().slowDown(60);
    it.append(2);
    it.world.runForMs(15);
    it.append(3);
    it.world.runForMs(15);

    assertThat(it.answer(it.append(4))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas.subList(0, 2));
    it.only.store().slowDown(-60);
    it.only.store().putBack(old);
    it.world.runUntil(() -> it.only.store().grantNanos(Store.SYSTEM_SHARD).size() > 1, 4000);
    last.process().pause(BRIEF_MS);

    assertThat(it.log()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void aLossFromBeforeThoseBatchesIsNoticed() {
    WitnessedRegion it = new WitnessedRegion(5);
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();

    assertThat(it.answer(it.append(2))).isInstanceOf(Answer.Confirmed.class);
    assertThat(it.answer(it.append(3))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);

    it.assertStopsOn(old);
  }

  @Test
  void aWitnessThatMissedABatchVouchesForNoLaterOne() {
    WitnessedRegion it = new WitnessedRegion(5);
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();
    it.only.store().slowDown(60);
    SimLinks.Cut cut = it.mute(it.others().subList(3, 4));
    it.append(2);
    it.world.runForMs(15);
    it.cluster.links().remove(cut);

    assertThat(it.answer(it.append(3))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);
    it.only.store().slowDown(-60);

    it.assertStopsOn(old);
  }

  @Test
  void aCommitWaitsForItsWitnessWhileItIsStoredAndNotAfterwards() {
    WitnessedRegion it = new WitnessedRegion(5);
    it.only.store().slowDown(60);
    List<Answer> answers = it.append(2);
    it.world.runForMs(15);

    it.mute(it.others());
    it.world.runForMs(BRIEF_MS);

    assertThat(answers).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  /** The witness hears nothing of the epoch in between, which has shown the actor without it. */
  @Test
  void aBatchIsNeverAppliedOnceAnotherEpochHasBegun() {
    WitnessedRegion it = new WitnessedRegion(5);
    SimNode first = it.host();
    SimNode witness = it.others().getLast();
    it.putStoreOn(it.others().subList(0, 3));
    SimClient doomed = it.only.connect(CallerSettings.defaults());
    it.world.runForMs(1000);
    it.cutHostFromStore();
    doomed.caller().call(SingleProbeRef.Requests.append(it.key, 2, 0), _ -> {});
    it.world.runForMs(50);
    doomed.process().kill();
    first.losePower();
    SimLinks.Cut cut = (from, to) -> (from == witness.process()) != (to == witness.process());
    it.cluster.links().add(cut);
    assertThat(it.log()).containsExactly(1L);

    it.cluster.links().remove(cut);
    it.only.store().coldStart();

    assertThat(it.log()).containsExactly(1L);
  }

  @Test
  void theOneWitnessThatKnowsIsWaitedForThoughMostHaveAnswered() {
    WitnessedRegion it = new WitnessedRegion(5);
    SimNode last = it.others().getLast();
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();
    assertThat(it.answer(it.appendLarge(2))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas.subList(0, 2));
    last.process().pause(BRIEF_MS);

    it.assertStopsOn(old);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anyOneWitnessWillDoAndIsSoonTold(int hearing) {
    WitnessedRegion it = new WitnessedRegion(5);
    it.mute(it.others().stream().filter(node -> node != it.others().get(hearing)).toList());
    List<Answer> answers = it.append(2);
    it.world.runForMs(20);

    assertThat(answers).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "d"})
  void butNoneOnItsHostsNodeOrAReplicasAndItIsToldAgain(String key) {
    WitnessedRegion it = new WitnessedRegion(5, 1, key);
    it.putStoreOn(it.others().subList(0, 3));
    SimLinks.Cut cut = it.mute(it.others().subList(3, 4));
    List<Answer> answers = it.append(2);
    it.world.runForMs(BRIEF_MS);
    assertThat(answers).isEmpty();

    it.cluster.links().remove(cut);
    it.world.runForMs(BRIEF_MS);
    assertThat(answers).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aCommitUsuallyTellsOneWitness() {
    WitnessedRegion it = new WitnessedRegion(9);
    List<String> messages = new ArrayList<>();
    it.world.traceTo(messages::add);
    for (int i = 0; i < 100; i++) {
      assertThat(it.answer(it.append(2 + i))).isInstanceOf(Answer.Confirmed.class);
    }

    assertThat(messages).filteredOn(line -> line.contains("HoldMarks")).hasSizeBetween(100, 120);
  }

  @Test
  void afterAColdStartAHostAsksForItsShardsTogether() {
    WitnessedRegion it = new WitnessedRegion(5);
    List<String> messages = new ArrayList<>();
    it.world.traceTo(messages::add);

    it.only.store().coldStart();

    assertThat(it.log()).containsExactly(1L);
    assertThat(messages).filteredOn(line -> line.contains("AskBatches")).hasSizeBetween(1, 200);
  }

  @Test
  void aCommitWaitsForNoWitnessThatHasBeenDropped() {
    WitnessedRegion it = new WitnessedRegion(5);
    it.putStoreOn(it.others().subList(0, 3));
    it.others().getLast().losePower();

    assertThat(it.answer(it.append(2))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aCommitWaitsForNobodyIfTheWitnessesAreItsReplicas() {
    WitnessedRegion it = new WitnessedRegion(3);
    it.only.store().putOnEveryNode();
    it.mute(it.others());
    List<Answer> answers = it.append(2);
    it.world.runForMs(BRIEF_MS);

    assertThat(answers).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aReadWaitsUntilWhatTheLastOwnerStoredIsWitnessed() {
    WitnessedRegion it = new WitnessedRegion(5);
    SimNode first = it.host();
    it.mute(it.others());
    List<Answer> lost = it.append(2);
    it.world.runForMs(50);
    first.crash();
    it.world.runUntil(() -> it.host() != first, 4000);
    SimLinks.Cut cut = it.mute(it.others());
    List<Answer> answers = it.look();
    it.world.runForMs(BRIEF_MS);
    assertThat(answers).isEmpty();
    assertThat(lost).isEmpty();

    it.cluster.links().remove(cut);
    assertThat(Objects.requireNonNull(HistoryRecorder.sight(it.answer(answers))).log())
        .containsExactly(1L, 2L);
  }

  /** A witness that was told only its marks as the commit left would take this for a loss. */
  @Test
  void aCommitThatNeverReachedTheStoreStopsNothing() {
    WitnessedRegion it = new WitnessedRegion(5);
    it.cutHostFromStore();
    var _ = it.append(2);
    it.world.runForMs(50);
    it.host().losePower();
    it.only.store().coldStart();
    it.world.runForMs(10_000);

    assertThat(it.answer(it.append(3))).isInstanceOf(Answer.Confirmed.class);
  }
}
