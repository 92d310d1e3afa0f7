package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.tasks.Job;
import dev.tern.testkit.tasks.OutsideWorld;
import dev.tern.testkit.tasks.Posting;
import dev.tern.testkit.tasks.SharedWalletRef;
import dev.tern.testkit.tasks.SharedWalletType;
import dev.tern.testkit.tasks.WalletRef;
import dev.tern.testkit.tasks.WalletType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A task with no key calls a task of a multi-instance actor, and their region leaves. */
final class NestedTaskTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Set<String> cutOff = new HashSet<>();
  private final List<Answer> answers = new ArrayList<>();
  private final SimClient inSouth = join("south");
  private final SimClient inNorth = join("north");
  private final SimClient onIsle = join("isle");

  @BeforeEach
  void deployTheWallets() {
    // For a majority of the directory.
    join("hill");
    join("vale");
    assertThat(scenario.cluster.awaitReady(30_000)).isTrue();
    scenario.deploy(
        new Catalog(
            List.of(WalletType.INSTANCE, SharedWalletType.INSTANCE),
            List.of(),
            Services.NONE.with(OutsideWorld.class, new OutsideWorld(scenario.world.random()))));
    scenario.world.runForMs(12_000);
    scenario.call(scenario.inEast, WalletRef.Requests.postings("pool").withMoveHere());
    assertThat(postingsOfPool()).isEmpty();
    scenario
        .cluster
        .links()
        .add(
            (from, to) -> parted(from.region(), to.region()) || parted(to.region(), from.region()));
  }

  @Test
  void whatATaskDidLateInALeaveIsNotDoneInAnotherWayAtTheHeir() {
    cutOff.addAll(List.of("south", "north", "isle"));
    Posting unrelated = new Posting(0, "", "", "");
    scenario.call(
        scenario.inWest, SharedWalletRef.Requests.post(onIsle.caller().mintKey(), unrelated));
    startTask();

    // That update holds up one shard, while the others pass on all that they have.
    scenario.west.nodes().getFirst().requestLeave("east");
    scenario.world.runForMs(5000);
    swap("north", "");
    assertThat(postingsOfPool()).hasSize(1);
    swap("isle", "north");
    assertThat(scenario.world.runUntil(() -> scenario.west.is(Standing.LEFT), 20_000)).isTrue();
    swap("south", "");
    swap("north", "");
    assertThat(scenario.world.runUntil(() -> !answers.isEmpty(), 120_000)).isTrue();

    assertThat(postingsOfPool())
        .extracting(Posting::step)
        .containsExactlyInAnyOrder("0.0a", "0.1a");
    assertThat(answers.getFirst()).isInstanceOf(Answer.Confirmed.class);
  }

  /** One branch of the nested task starts in the north, the other in the south. */
  private void startTask() {
    SimClient patient =
        scenario.east.connect(CallerSettings.defaults().withRetries(1500, 20, 2000, false));
    scenario.world.runForMs(1000);
    Job.Branch nest =
        new Job.Branch(
            Job.Kind.NEST_IN_POOL, inNorth.caller().mintKey(), inSouth.caller().mintKey());
    String own = scenario.inWest.caller().mintKey();
    patient
        .caller()
        .call(WalletRef.Requests.work(own, new Job(1, "", List.of(nest))), answers::add);
    scenario.world.runForMs(3000);
  }

  private void swap(String healed, String cut) {
    cutOff.remove(healed);
    cutOff.add(cut);
    scenario.world.runForMs(6000);
  }

  private boolean parted(String one, String other) {
    return cutOff.contains(one) && List.of("west", "east").contains(other);
  }

  private SimClient join(String region) {
    return scenario
        .cluster
        .start(new RegionShape(region, 1, 1, 1, 1 << 20))
        .connect(CallerSettings.defaults());
  }

  private List<Posting> postingsOfPool() {
    Answer answer = scenario.call(scenario.inEast, WalletRef.Requests.postings("pool")).getFirst();
    return WalletType.POSTINGS.decode(requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
