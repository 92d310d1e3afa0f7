package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage.Bequest;
import dev.tern.core.port.Address;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes of topology that no seed deals. */
final class LeavingTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void ofTwoRegionsThatNameEachOtherAsHeirExactlyOneLeaves() {
    assertThat(versionAfter(scenario.inWest, SingleProbeRef.Requests.append("w", 1, 0)))
        .isEqualTo(1);
    assertThat(versionAfter(scenario.inEast, SingleProbeRef.Requests.append("e", 1, 0)))
        .isEqualTo(1);
    scenario.west.nodes().getFirst().requestLeave("east");
    scenario.east.nodes().getFirst().requestLeave("west");
    scenario.world.runForMs(20_000);

    assertThat(scenario.cluster.directory().topology().regions())
        .extracting(Topology.Region::standing)
        .containsExactlyInAnyOrder(Standing.ACTIVE, Standing.LEFT);
    boolean westLeft = scenario.west.is(Standing.LEFT);
    (westLeft ? scenario.west : scenario.east).destroy();
    SimClient survivor = westLeft ? scenario.inEast : scenario.inWest;
    assertThat(versionAfter(survivor, SingleProbeRef.Requests.append("w", 2, 0))).isEqualTo(2);
    assertThat(versionAfter(survivor, SingleProbeRef.Requests.append("e", 2, 0))).isEqualTo(2);
  }

  @Test
  void aNameThatJoinsAgainOnTheSameAddressesFindsItsOldActorsAtTheHeir() {
    String minted = scenario.inWest.caller().mintKey();
    List<Request> updates =
        List.of(
            SingleProbeRef.Requests.append("plain", 1, 0).withMoveHere(),
            SingleProbeRef.Requests.append(minted, 1, 0),
            MultiProbeRef.Requests.append("multi", 1, 0));
    updates.forEach(update -> assertThat(versionAfter(scenario.inWest, update)).isEqualTo(1));
    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(scenario.world.runUntil(() -> scenario.west.is(Standing.LEFT), 20_000)).isTrue();
    scenario.west.destroy();

    SimClient inNewWest =
        scenario
            .cluster
            .start(new RegionShape("west", 1, 1, 1, 1 << 20))
            .connect(CallerSettings.defaults());
    scenario.world.runForMs(10_000);

    updates.forEach(update -> assertThat(versionAfter(inNewWest, update)).isEqualTo(2));
    updates.forEach(update -> assertThat(versionAfter(scenario.inEast, update)).isEqualTo(3));
  }

  @Test
  void actorsKeysAndReceiptsOutliveTwoLeavesInARow() {
    SimRegion south = scenario.cluster.start(new RegionShape("south", 1, 1, 1, 1 << 20));
    SimClient inSouth = south.connect(CallerSettings.defaults());
    scenario.world.runForMs(10_000);
    String minted = scenario.inWest.caller().mintKey();
    String unused = scenario.inWest.caller().mintKey();
    Request once = SingleProbeRef.Requests.append(minted, 1, 0).withIdempotencyKey("once");
    Request shared = MultiProbeRef.Requests.append("multi", 1, 0);
    assertThat(versionAfter(scenario.inWest, once)).isEqualTo(1);
    List<Answer> confirmed = scenario.call(scenario.inWest, shared);
    List<Answer> rejected = scenario.call(scenario.inWest, shared.withIfVersion(7));
    assertThat(versionAfter(inSouth, shared)).isEqualTo(2);

    leave(scenario.west, "east");
    scenario.world.runForMs(5 * 60_000);
    leave(scenario.east, "south");
    scenario.world.runForMs(9 * 60_000);

    assertThat(versionAfter(inSouth, once)).isEqualTo(1);
    assertThat(versionAfter(inSouth, SingleProbeRef.Requests.append(minted, 2, 0))).isEqualTo(2);
    assertThat(versionAfter(inSouth, SingleProbeRef.Requests.append(unused, 1, 0))).isEqualTo(1);
    assertThat(versionAfter(inSouth, shared)).isEqualTo(3);
    for (int minutes = 14; minutes < 50; minutes += 3) {
      Class<?> orLater = minutes < 15 ? Void.class : Answer.Invalid.class;
      assertThat(scenario.inquire(inSouth, confirmed))
          .isInstanceOfAny(Answer.Confirmed.class, orLater);
      assertThat(scenario.inquire(inSouth, rejected))
          .isInstanceOfAny(Answer.Rejected.class, orLater);
      scenario.world.runForMs(3 * 60_000);
    }
  }

  @Test
  void aMintedKeyThatIsFirstUsedDuringTheLeaveDoesNotWaitForItsEnd() {
    SimRegion south = scenario.cluster.start(new RegionShape("south", 1, 1, 1, 1 << 20));
    SimClient inSouth = south.connect(CallerSettings.defaults());
    scenario.world.runForMs(10_000);
    String unused = scenario.inWest.caller().mintKey();
    Request shared = MultiProbeRef.Requests.append("multi", 1, 0);
    assertThat(versionAfter(inSouth, shared)).isEqualTo(1);
    // An update that cannot reach its sequencer keeps the region from finishing.
    SimLinks.Cut cut = (from, to) -> from.region().equals("west") && to.region().equals("south");
    scenario.cluster.links().add(cut);
    scenario.call(scenario.inWest, shared);
    scenario.west.nodes().getFirst().requestLeave("east");
    scenario.world.runForMs(5000);

    Request update = SingleProbeRef.Requests.append(unused, 1, 0);
    assertThat(versionAfter(scenario.inEast, update)).isEqualTo(1);
    assertThat(versionAfter(scenario.inWest, update)).isEqualTo(2);
    assertThat(scenario.west.is(Standing.LEAVING)).isTrue();

    scenario.cluster.links().remove(cut);
    leave(scenario.west, "east");
    assertThat(versionAfter(inSouth, update)).isEqualTo(3);
  }

  @Test
  void aPageOfMemoriesThatComesLateTakesNoVerdictBack() {
    Request named = MultiProbeRef.Requests.append("multi", 1, 0).withIdempotencyKey("k");
    List<Answer> answers = scenario.call(scenario.inWest, named);
    Answer.Tentative tentative = (Answer.Tentative) answers.getFirst();
    UpdateReceipt receipt = UpdateReceipt.parse(requireNonNull(tentative.receipt()).token());
    leave(scenario.west, "east");

    // As a host that was paused in the midst of the actor's handover would send it on waking.
    Store.Entry stale =
        new Store.Entry(
            StoreKeys.memory(receipt.actor(), receipt.region(), receipt.id()),
            new StoredOutcome(0, receipt.method(), tentative).toBytes());
    int heir = scenario.east.entry().orElseThrow().id();
    Bequest page = new Bequest(1, List.of(stale), List.of());
    SimProcess sleeper = new SimProcess(scenario.world, "west", "sleeper", SimProcess.Role.NODE);
    scenario
        .cluster
        .internet()
        .bind(sleeper, new Address("west", "sleeper", 0, 0))
        .peer(scenario.east.seeds().getFirst())
        .send(new ShardEnvelope(receipt.region(), heir, receipt.actor().shard(), page));
    scenario.world.runForMs(2000);

    assertThat(scenario.inquire(scenario.inEast, answers)).isInstanceOf(Answer.Confirmed.class);
  }

  private void leave(SimRegion region, String heir) {
    region.nodes().getFirst().requestLeave(heir);
    assertThat(scenario.world.runUntil(() -> region.is(Standing.LEFT), 20_000)).isTrue();
    region.destroy();
  }

  private long versionAfter(SimClient client, Request update) {
    List<Answer> answers = scenario.call(client, update);
    scenario.world.runForMs(2000);
    assertThat(answers).last().isInstanceOf(Answer.Confirmed.class);
    return ((Answer.Confirmed) answers.getLast()).version();
  }
}
