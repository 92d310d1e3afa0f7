package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.cluster.DatabaseWitnesses;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes that witness a database come and go, sleep, and lose their disks. */
final class WitnessSetTest {
  private static final int SHARD = ActorId.of(SingleProbeType.INSTANCE.id(), "purse").shard();

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7})
  void nodesLostOneByOneLeaveTwoThatServeAndDoNotComeBackToAnOldDatabase(int nodes) {
    DatabaseRegion it = new DatabaseRegion(nodes, 1);
    List<SimNode> lost = it.others().subList(0, nodes - 2);
    for (SimNode node : lost) {
      node.losePower();
      it.world.runForMs(4000);
    }
    SimStore.Copy late = it.region.store().copy();
    it.confirm(3);
    it.region.nodes().forEach(SimNode::losePower);
    it.region.store().putBack(late);
    lost.forEach(SimNode::start);
    it.world.runForMs(10_000);

    assertThat(it.look()).isInstanceOf(Answer.Refused.class);
    it.region.nodes().forEach(SimNode::start);
    it.assertStops();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7})
  void aRegionServesOnWithoutAnyOneZone(int nodes) {
    DatabaseRegion it = new DatabaseRegion(nodes, 1);
    for (int i = 0; i < nodes; i += 3) {
      it.region.nodes().get(i).losePower();
    }
    it.world.runForMs(10_000);

    it.confirm(3);
  }

  @Test
  void aWitnessThatWasDroppedCountsAgainWhenItIsBack() {
    DatabaseRegion it = new DatabaseRegion(3, 1);
    List<SimNode> others = it.others();
    for (SimNode node : others) {
      node.crash();
      it.world.runForMs(5000);
    }
    others.getFirst().start();
    it.world.runForMs(10_000);

    it.confirm(3);
  }

  @Test
  void newNodesUnderTheNamesOfThoseThatAreGoneLetEveryHostGoOn() {
    DatabaseRegion it = new DatabaseRegion(5, 2);
    List<SimNode> others = it.others();
    others.subList(0, 3).forEach(SimNode::crash);
    it.world.runForMs(10_000);
    assertThat(it.append(3)).isInstanceOf(Answer.Refused.class);
    assertThat(others.getLast().status().problem()).isEqualTo(DatabaseWitnesses.TOO_FEW);

    others.subList(0, 3).forEach(SimNode::forgetMarks);
    others.subList(0, 3).forEach(SimNode::start);
    it.world.runForMs(10_000);

    for (int i = 0; i < 50; i++) {
      assertThat(it.ask(SingleProbeRef.Requests.append("key-" + i, 1, 0)))
          .isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(others.getLast().status().problem()).isNotEqualTo(DatabaseWitnesses.TOO_FEW);
  }

  @Test
  void aWitnessWithAnEmptyDiskDoesNotSpeakForTheMarkThatItLost() {
    DatabaseRegion it = new DatabaseRegion(3, 1);
    SimNode host = it.hostOfPurse();
    SimNode absent = it.others().getFirst();
    SimNode emptied = it.others().getLast();
    absent.crash();
    it.world.runForMs(5000);
    SimStore.Copy late = it.region.store().copy();
    it.confirm(3);
    it.region.nodes().forEach(SimNode::losePower);
    emptied.forgetMarks();
    it.region.store().putBack(late);

    for (int restarts = 0; restarts < 2; restarts++) {
      List.of(absent, emptied).forEach(SimNode::crash);
      List.of(absent, emptied).forEach(SimNode::start);
      it.world.runForMs(10_000);
      assertThat(it.look()).isInstanceOf(Answer.Refused.class);
    }
    host.start();
    it.assertStops();
  }

  @Test
  void itCountsOnceItHasCaughtUp() {
    DatabaseRegion it = new DatabaseRegion(3, 1);
    for (SimNode node : it.region.nodes()) {
      node.crash();
      node.forgetMarks();
      it.world.runForMs(3000);
      it.confirm(10 + it.region.nodes().indexOf(node));
      node.start();
      it.world.runForMs(3000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4000})
  void threeSleepersOfFiveDoNotAnswerForWhatTheOtherTwoConfirmed(int apartMs) {
    DatabaseRegion it = new DatabaseRegion(5, 1);
    SimStore.Copy late = it.region.store().copy();
    SimNode host = it.hostOfPurse();
    List<SimNode> others = it.others();
    List<SimNode> sleepers = List.of(host, others.get(0), others.get(1));
    List<SimNode> awake = others.subList(2, 4);
    it.cluster.links().loseBehindCuts();
    long wakeAtMs = it.world.millis() + 25_000;
    for (SimNode node : sleepers) {
      node.process().pause(wakeAtMs - it.world.millis());
      it.cluster.links().add((from, to) -> to == node.process() && isOneOf(awake, from));
      it.world.runForMs(apartMs);
    }
    it.world.runForMs(10_000);
    boolean confirmed = it.append(3) instanceof Answer.Confirmed;
    assertThat(confirmed || apartMs == 0).isTrue();
    awake.forEach(SimNode::losePower);
    it.region.store().putBack(late);
    it.world.runForMs(wakeAtMs - it.world.millis());

    assertThat(confirmed && confirmsARead(it, host)).isFalse();
  }

  @Test
  void aHostThatWasAwayOnlyLongEnoughToBeReplacedConfirmsNoOldRead() {
    DatabaseRegion it = new DatabaseRegion(3, 1);
    SimStore.Copy late = it.region.store().copy();
    SimNode host = it.hostOfPurse();
    List<SimNode> others = it.others();
    it.cluster.links().loseBehindCuts();
    it.cluster.links().add((from, to) -> to == host.process() && isOneOf(others, from));
    host.process().pause(1300);
    it.world.runForMs(1100);
    it.confirm(3);
    others.forEach(SimNode::losePower);
    it.region.store().putBack(late);

    assertThat(confirmsARead(it, host)).isFalse();
  }

  @Test
  void aHostThatWakesDoesNotConfirmTheCommitThatItsSuccessorLacks() {
    DatabaseRegion it = new DatabaseRegion(3, 1);
    SimStore.Copy late = it.region.store().copy();
    SimNode host = it.hostOfPurse();
    byte[] before = lastMark(it);
    List<Answer> answers = new ArrayList<>();
    host.call(SingleProbeRef.Requests.append("purse", 3, 0), answers::add);
    assertThat(it.world.runUntil(() -> !Arrays.equals(before, lastMark(it)), 100)).isTrue();
    host.process().pause(1300);
    it.region.store().putBack(late);
    it.world.runForMs(1100);
    Answer successors = it.append(4);
    it.world.runForMs(3000);

    long version = ((Answer.Confirmed) successors).version();
    assertThat(answers)
        .noneMatch(answer -> answer instanceof Answer.Confirmed own && own.version() == version);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("witness.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whoeverIsAwayNoConfirmedUpdateGoesMissingUnnoticed(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    DatabaseRegion it = new DatabaseRegion(random.nextInt(2, 8), 1);
    List<SimNode> nodes = it.region.nodes();
    List<Long> confirmed = new ArrayList<>(List.of(1L, 2L));
    List<SimStore.Copy> copies = new ArrayList<>();
    for (long tag = 3; tag < 15; tag++) {
      disturb(it, random);
      copies.add(it.region.store().copy());
      if (it.append(tag) instanceof Answer.Confirmed) {
        confirmed.add(tag);
      }
    }
    assertThat(nodes).noneMatch(SimNode::stoppedForItsStore);
    boolean goesBack = random.nextInt(4) > 0;
    nodes.stream().filter(_ -> random.nextInt(4) > 0).forEach(SimNode::losePower);
    if (goesBack) {
      it.region.store().putBack(copies.get(random.nextInt(copies.size())));
    }
    for (int i = 0; i < 8; i++) {
      disturb(it, random);
      assertLacksNone(it, confirmed);
    }
    nodes.forEach(SimNode::start);
    it.world.runForMs(30_000);

    if (!goesBack) {
      assertThat(it.log()).containsAll(confirmed);
    }
    assertLacksNone(it, confirmed);
  }

  private static void disturb(DatabaseRegion it, Random random) {
    for (int i = random.nextInt(1, 3); i > 0; i--) {
      SimNode node = it.region.nodes().get(random.nextInt(it.region.nodes().size()));
      if (!node.process().alive()) {
        node.start();
      } else {
        switch (random.nextInt(4)) {
          case 0 -> node.crash();
          case 1 -> node.losePower();
          case 2 -> node.stop();
          default -> node.process().pause(random.nextLong(6000));
        }
      }
    }
    it.world.runForMs(random.nextLong(4000));
  }

  private static void assertLacksNone(DatabaseRegion it, List<Long> confirmed) {
    if (it.look() instanceof Answer.Confirmed answer) {
      assertThat(Objects.requireNonNull(HistoryRecorder.sight(answer)).log())
          .containsAll(confirmed);
    }
  }

  private static boolean confirmsARead(DatabaseRegion it, SimNode node) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      node.call(SingleProbeRef.Requests.look("purse"), answers::add);
      it.world.runForMs(100);
    }
    return answers.stream().anyMatch(Answer.Confirmed.class::isInstance);
  }

  private static boolean isOneOf(List<SimNode> nodes, SimProcess process) {
    return nodes.stream().anyMatch(it -> it.process() == process);
  }

  private static byte[] lastMark(DatabaseRegion it) {
    return it.region.store().peek(SHARD, StoreKeys.lastMark()).orElseThrow();
  }
}
