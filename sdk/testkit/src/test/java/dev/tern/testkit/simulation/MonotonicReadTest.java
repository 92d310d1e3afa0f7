package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.tasks.Job;
import dev.tern.testkit.tasks.OutsideWorld;
import dev.tern.testkit.tasks.SharedWalletRef;
import dev.tern.testkit.tasks.SharedWalletType;
import dev.tern.testkit.tasks.WalletRef;
import dev.tern.testkit.tasks.WalletType;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A caller is not shown less of a multi-instance actor than it has been told. */
final class MonotonicReadTest {
  private static final Request CONFIRMED =
      MultiProbeRef.Requests.look("m").withView(View.CONFIRMED);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;

  @BeforeEach
  void theEastHasTheSequencerAndTheWestACopy() {
    scenario.settled(scenario.inEast, append(1));
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m"));
  }

  @Test
  void aCutOffCopyThatDiesOnGivingItsVerdictsStillShowsThemToAnyCaller() {
    long[] told = {0};
    for (long tag = 2; tag <= 150; tag++) {
      scenario.inWest.caller().call(append(tag), it -> told[0] = Math.max(told[0], version(it)));
    }
    world.runUntil(() -> told[0] == 150, 5000);
    cutOffAndRestartWest();

    assertThat(version(scenario.settled(scenario.inWest, CONFIRMED))).isEqualTo(150);
    assertThat(version(scenario.settled(scenario.newClientInWest(), CONFIRMED))).isEqualTo(150);
    scenario.heal();
    assertThat(version(scenario.settled(scenario.inWest, append(151)))).isEqualTo(151);
    assertThat(scenario.latestLog("m")).hasSize(151).doesNotHaveDuplicates();
  }

  @Test
  void whatACopyHasShownOfAnotherRegionsUpdatesOutlivesItsHost() {
    scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", 2, 100_000));
    long shown = 0;
    for (int polls = 0; shown < 2 && polls < 5000; polls++) {
      shown = version(scenario.call(scenario.inWest, CONFIRMED).getFirst());
    }
    cutOffAndRestartWest();

    assertThat(version(scenario.settled(scenario.newClientInWest(), CONFIRMED))).isEqualTo(2);
  }

  @Test
  void soItDoesIfTheSaveOfAHeavyPushWaitsForTheOneBefore() {
    scenario.west.store().slowDown(300);
    scenario.call(scenario.inEast, append(2));
    world.runForMs(100);
    scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", 3, 100_000));
    long shown = 0;
    for (int polls = 0; shown < 3 && polls < 5000; polls++) {
      shown = version(scenario.call(scenario.inWest, CONFIRMED).getFirst());
    }
    cutOffAndRestartWest();

    assertThat(shown).isEqualTo(3);
    assertThat(version(scenario.settled(scenario.newClientInWest(), CONFIRMED))).isEqualTo(3);
  }

  @Test
  void aViewWaitsForWhatALatestReadHasShown() {
    scenario.west.store().slowDown(200);
    scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", 2, 100_000));
    Answer latest = scenario.call(scenario.inWest, CONFIRMED.withView(View.LATEST)).getFirst();

    assertThat(version(latest)).isEqualTo(2);
    assertThat(version(scenario.settled(scenario.inWest, CONFIRMED.withView(View.TENTATIVE))))
        .isEqualTo(2);
  }

  @Test
  void andForWhatATaskHasTold() {
    deployWallets();
    Request look = SharedWalletRef.Requests.postings("pool").withView(View.CONFIRMED);
    Request task =
        SharedWalletRef.Requests.work(
            "pool", new Job(1, "", List.of(new Job.Branch(Job.Kind.POOL, "", ""))));
    scenario.settled(scenario.inEast, task.withIdempotencyKey("first"));
    scenario.settled(scenario.inWest, task.withIdempotencyKey("second"));
    scenario.settled(scenario.inWest, look);
    scenario.west.store().slowDown(800);

    assertThat(version(scenario.call(scenario.inWest, task.withIdempotencyKey("last")).getFirst()))
        .isEqualTo(3);
    assertThat(version(scenario.call(scenario.inWest, look).getFirst())).isEqualTo(3);
  }

  @Test
  void andForWhatATaskHasDoneToAnotherActor() {
    assertPoolIsSeenAfterTaskWith(List.of(), Answer.Confirmed.class);
  }

  @Test
  void evenIfTheTaskIsThenRejected() {
    assertPoolIsSeenAfterTaskWith(
        List.of(new Job.Branch(Job.Kind.COLLECT, "~57~nowhere", "")), Answer.Rejected.class);
  }

  @Test
  void andForWhatARejectedTaskHasDoneToItsOwnActor() {
    deployWallets();
    Request look = SharedWalletRef.Requests.postings("pool").withView(View.CONFIRMED);
    Job.Branch post = new Job.Branch(Job.Kind.POOL, "", "");
    Job.Branch fail = new Job.Branch(Job.Kind.COLLECT, "~57~nowhere", "");
    Request first = SharedWalletRef.Requests.work("pool", new Job(1, "", List.of(post)));
    scenario.settled(scenario.inEast, first.withIdempotencyKey("first"));
    scenario.settled(scenario.inWest, look);
    scenario.west.store().slowDown(800);

    Request second = SharedWalletRef.Requests.work("pool", new Job(2, "", List.of(post, fail)));
    assertThat(scenario.call(scenario.inWest, second.withIdempotencyKey("second")).getFirst())
        .isInstanceOf(Answer.Rejected.class);

    assertThat(version(scenario.call(scenario.inWest, look).getFirst())).isEqualTo(2);
  }

  private void assertPoolIsSeenAfterTaskWith(List<Job.Branch> more, Class<?> outcome) {
    deployWallets();
    Request look = SharedWalletRef.Requests.postings("pool").withView(View.CONFIRMED);
    Request task =
        WalletRef.Requests.work(
            "w", new Job(1, "", List.of(new Job.Branch(Job.Kind.POOL, "", ""))));
    scenario.settled(scenario.inEast, task.withIdempotencyKey("first"));
    scenario.settled(scenario.inWest, look);
    scenario.west.store().slowDown(800);
    List<Job.Branch> branches = new ArrayList<>(more);
    branches.addFirst(new Job.Branch(Job.Kind.POOL, "", ""));
    Request second = WalletRef.Requests.work("w", new Job(1, "", branches));
    assertThat(scenario.call(scenario.inWest, second.withIdempotencyKey("second")).getFirst())
        .isInstanceOf(outcome);

    assertThat(version(scenario.call(scenario.inWest, look).getFirst())).isEqualTo(2);
  }

  @Test
  void aCopyThatCouldNotSaveWhatItShowedServesTentativeReadsAndNoOlderConfirmedView() {
    SimProcess doomed = scenario.west.nodes().getFirst().process();
    scenario
        .cluster
        .links()
        .add((from, to) -> from == doomed && to.role() == SimProcess.Role.STORE);
    scenario.call(scenario.inEast, append(2));
    world.runForMs(2500);
    assertThat(version(scenario.call(scenario.inWest, CONFIRMED).getFirst())).isEqualTo(2);
    cutOffAndRestartWest();

    assertThat(scenario.call(scenario.inWest, CONFIRMED))
        .hasExactlyElementsOfTypes(Answer.Refused.class);
    assertThat(scenario.call(scenario.inWest, CONFIRMED.withView(View.TENTATIVE)).getFirst())
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.staleMs()).isPositive());
    assertThat(scenario.call(scenario.inWest, append(3)).getFirst())
        .isInstanceOf(Answer.Tentative.class);
  }

  private void deployWallets() {
    scenario.deploy(
        new Catalog(
            List.of(MultiProbeType.INSTANCE, WalletType.INSTANCE, SharedWalletType.INSTANCE),
            List.of(),
            Services.NONE.with(OutsideWorld.class, new OutsideWorld(world.random()))));
  }

  private void cutOffAndRestartWest() {
    scenario.partition();
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
  }

  private static long version(Answer answer) {
    return answer instanceof Answer.Confirmed it ? it.version() : -1;
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }
}
