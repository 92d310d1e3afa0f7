package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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

  private static final class Region {
    final World world = new World(1);
    final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
    final SimRegion only;
    final SimClient client;
    final String key;

    Region(int nodes, int groups, String key) {
      this.key = key;
      only = cluster.start(new RegionShape("only", nodes, 2, groups, 1 << 20));
      client = only.connect(CallerSettings.defaults());
      assertThat(cluster.awaitReady(20_000)).isTrue();
      world.runForMs(5000);
      assertThat(answer(append(1))).isInstanceOf(Answer.Confirmed.class);
      world.runForMs(2000);
      cluster.links().loseBehindCuts();
    }

    Region(int nodes) {
      this(nodes, 1, "purse");
    }

    List<Answer> append(long tag) {
      return send(SingleProbeRef.Requests.append(key, tag, 0));
    }

    /** Too large to be sent to a witness as it leaves, which is therefore told only its mark. */
    List<Answer> appendLarge(long tag) {
      return send(SingleProbeRef.Requests.append(key, tag, 400_000));
    }

    List<Long> log() {
      world.runForMs(4000);
      return Objects.requireNonNull(HistoryRecorder.sight(answer(look()))).log();
    }

    void cutHostFromStore() {
      SimProcess host = host().process();
      cluster.links().add((from, to) -> from == host && to.role() == SimProcess.Role.STORE);
    }

    List<Answer> look() {
      return send(SingleProbeRef.Requests.look(key));
    }

    List<Answer> send(Request request) {
      List<Answer> answers = new ArrayList<>();
      client.caller().call(request, answers::add);
      return answers;
    }

    Answer answer(List<Answer> answers) {
      assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
      return answers.getFirst();
    }

    SimNode host() {
      int shard = ActorId.of(SingleProbeType.INSTANCE.id(), key).shard();
      String host = Objects.requireNonNull(client.routes().owner(shard)).host();
      return only.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
    }

    List<SimNode> others() {
      SimNode host = host();
      return only.nodes().stream().filter(it -> it != host).toList();
    }

    List<SimNode> putStoreOn(List<SimNode> nodes) {
      only.store().putOn(nodes.stream().map(SimNode::name).toList()::contains);
      return nodes;
    }

    /** Cuts the power of these and of the actor's host, and starts them with no marks. */
    void restart(List<SimNode> nodes) {
      for (SimNode node : Stream.concat(Stream.of(host()), nodes.stream()).toList()) {
        node.losePower();
        node.forgetMarks();
        node.start();
      }
    }

    /** Loses what the actor's host sends to these. */
    SimLinks.Cut mute(List<SimNode> deaf) {
      SimProcess host = host().process();
      List<SimProcess> processes = deaf.stream().map(SimNode::process).toList();
      SimLinks.Cut cut = (from, to) -> from == host && processes.contains(to);
      cluster.links().add(cut);
      return cut;
    }

    void assertStopsOn(SimStore.Copy old) {
      only.store().putBack(old);
      for (int i = 0; i < 8; i++) {
        assertThat(answer(look())).isNotInstanceOf(Answer.Confirmed.class);
        world.runForMs(500);
      }
      assertThat(only.nodes())
          .filteredOn(it -> it.process().alive())
          .allMatch(SimNode::stoppedForItsStore);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 1, a", "9, 4, a", "9, 4, b", "9, 4, c", "9, 4, d"})
  void aLossIsNoticedThoughTheHostAndAllReplicasDiedAsItAnswered(
      int nodes, int groups, String key) {
    Region it = new Region(nodes, groups, key);
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();
    assertThat(it.answer(it.appendLarge(2))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);

    it.assertStopsOn(old);
  }

  @ParameterizedTest
  @CsvSource({"5, 1, a", "9, 4, a", "9, 4, b", "9, 4, c", "9, 4, d"})
  void andMendedIfTheWitnessHasTheBatch(int nodes, int groups, String key) {
    Region it = new Region(nodes, groups, key);
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();

    assertThat(it.answer(it.append(2))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);
    it.only.store().putBack(old);

    assertThat(it.log()).containsExactly(1L, 2L);
  }

  @Test
  void severalBatchesAreMendedInOrderThoughTheirWitnessIsTheLastToAnswer() {
    Region it = new Region(5);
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
    Region it = new Region(5);
    List<SimNode> replicas = it.putStoreOn(it.others().subList(0, 3));
    SimStore.Copy old = it.only.store().copy();

    assertThat(it.answer(it.append(2))).isInstanceOf(Answer.Confirmed.class);
    assertThat(it.answer(it.append(3))).isInstanceOf(Answer.Confirmed.class);
    it.restart(replicas);

    it.assertStopsOn(old);
  }

  @Test
  void aWitnessThatMissedABatchVouchesForNoLaterOne() {
    Region it = new Region(5);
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
    Region it = new Region(5);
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
    Region it = new Region(5);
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
    Region it = new Region(5);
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
    Region it = new Region(5);
    it.mute(it.others().stream().filter(node -> node != it.others().get(hearing)).toList());
    List<Answer> answers = it.append(2);
    it.world.runForMs(20);

    assertThat(answers).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "d"})
  void butNoneOnItsHostsNodeOrAReplicasAndItIsToldAgain(String key) {
    Region it = new Region(5, 1, key);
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
    Region it = new Region(9);
    List<String> messages = new ArrayList<>();
    it.world.traceTo(messages::add);
    for (int i = 0; i < 100; i++) {
      assertThat(it.answer(it.append(2 + i))).isInstanceOf(Answer.Confirmed.class);
    }

    assertThat(messages).filteredOn(line -> line.contains("HoldMarks")).hasSizeBetween(100, 120);
  }

  @Test
  void afterAColdStartAHostAsksForItsShardsTogether() {
    Region it = new Region(5);
    List<String> messages = new ArrayList<>();
    it.world.traceTo(messages::add);

    it.only.store().coldStart();

    assertThat(it.log()).containsExactly(1L);
    assertThat(messages).filteredOn(line -> line.contains("AskBatches")).hasSizeBetween(1, 200);
  }

  @Test
  void aCommitWaitsForNoWitnessThatHasBeenDropped() {
    Region it = new Region(5);
    it.putStoreOn(it.others().subList(0, 3));
    it.others().getLast().losePower();

    assertThat(it.answer(it.append(2))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aCommitWaitsForNobodyIfTheWitnessesAreItsReplicas() {
    Region it = new Region(3);
    it.only.store().putOnEveryNode();
    it.mute(it.others());
    List<Answer> answers = it.append(2);
    it.world.runForMs(BRIEF_MS);

    assertThat(answers).singleElement().isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aReadWaitsUntilWhatTheLastOwnerStoredIsWitnessed() {
    Region it = new Region(5);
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
    Region it = new Region(5);
    it.cutHostFromStore();
    var _ = it.append(2);
    it.world.runForMs(50);
    it.host().losePower();
    it.only.store().coldStart();
    it.world.runForMs(10_000);

    assertThat(it.answer(it.append(3))).isInstanceOf(Answer.Confirmed.class);
  }
}
