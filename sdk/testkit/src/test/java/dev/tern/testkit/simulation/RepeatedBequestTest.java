package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage.Bequest;
import dev.tern.core.port.Address;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Two owners of a leaving shard each bequeath its receipts, and the heir keeps some of each. */
final class RepeatedBequestTest {
  private static final Request APPEND = MultiProbeRef.Requests.append("m", 1, 0);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;
  private final SimNode leaver = scenario.west.nodes().getFirst();

  @Test
  void aVerdictSurvivesThoughItsAccountOverflowsBetweenTheTwo() {
    scenario.settled(scenario.inEast, APPEND);
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m"));
    // The first lot is too many for the copy's header, and the second stays there.
    submit(70, APPEND.withIfVersion(0));
    world.runForMs(3000);
    List<Answer> declined = scenario.call(scenario.inWest, APPEND.withIfVersion(0));
    world.runForMs(3000);
    assertThat(declined.getLast())
        .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isFalse());

    SimLinks.Cut noStore = cut(leaver.process(), scenario.west.store().process());
    List<Answer> lost = submit(70, APPEND);
    SimLinks.Cut away = (from, _) -> from == scenario.inWest.process();
    scenario.cluster.links().add(away);
    leaver.crash();
    scenario.cluster.links().remove(noStore);
    leaver.start();
    world.runForMs(5000);

    ShardEnvelope firstOwnersPage = leaveUntilAPageIsSent();
    scenario.partition();
    leaver.crash();
    leaver.start();
    scenario.cluster.links().remove(away);
    assertThat(world.runUntil(() -> lost.getLast() instanceof Answer.Rejected, 30_000)).isTrue();
    scenario.heal();
    assertThat(world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    scenario.west.destroy();
    deliverLate(firstOwnersPage);
    world.runForMs(3000);

    assertThat(scenario.inquire(scenario.inEast, declined)).isEqualTo(declined.getLast());
    assertThat(scenario.inquire(scenario.inEast, lost)).isEqualTo(lost.getLast());
  }

  /**
   * A closed copy takes updates, which fill the same account. The second owner has not heard that
   * its region has left, and is stopped before it has sent its pages.
   */
  @Test
  void soItDoesIfTheAccountOverflowsWithUpdatesThatCameAfterTheFirst() {
    scenario.settled(scenario.inEast, APPEND);
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m"));
    submit(70, APPEND.withIfVersion(0));
    world.runForMs(3000);
    List<Answer> declined = scenario.call(scenario.inWest, APPEND.withIfVersion(0));
    world.runForMs(3000);

    leaveUntilAPageIsSent();
    assertThat(submit(70, APPEND)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    scenario.cluster.directory().lagByMs(10_000);
    leaver.crash();
    leaver.start();
    ShardEnvelope secondOwnersHeader = awaitBequestOf(RepeatedBequestTest::isHeader);
    scenario.cluster.directory().lagByMs(0);
    scenario.west.destroy();
    deliverLate(secondOwnersHeader);
    world.runForMs(3000);

    assertThat(scenario.inquire(scenario.inEast, declined)).isEqualTo(declined.getLast());
  }

  /** Returns the answers to the last update. */
  private List<Answer> submit(int count, Request update) {
    for (int i = 1; i < count; i++) {
      scenario.inWest.caller().call(update, _ -> {});
    }
    return scenario.call(scenario.inWest, update);
  }

  private ShardEnvelope leaveUntilAPageIsSent() {
    leaver.requestLeave("east");
    return awaitBequestOf(RepeatedBequestTest::isPage);
  }

  private ShardEnvelope awaitBequestOf(Predicate<Store.Entry> wanted) {
    List<ShardEnvelope> sent = new ArrayList<>();
    scenario
        .cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope it
                  && it.body() instanceof Bequest bequest
                  && bequest.memories().stream().anyMatch(wanted)) {
                sent.add(it);
              }
            });
    assertThat(world.runUntil(() -> !sent.isEmpty(), 60_000)).isTrue();
    return sent.getFirst();
  }

  private static boolean isHeader(Store.Entry memory) {
    return !StoreKeys.isMemoryOfRegion(memory.key()) && !isPage(memory);
  }

  private static boolean isPage(Store.Entry memory) {
    return !StoreKeys.isMemoryOfRegion(memory.key())
        && !StoreKeys.callOfMemory(memory.key()).equals(CallId.NONE);
  }

  private SimLinks.Cut cut(SimProcess one, SimProcess other) {
    SimLinks.Cut cut = (from, to) -> from == one && to == other;
    scenario.cluster.links().add(cut);
    return cut;
  }

  private void deliverLate(ShardEnvelope message) {
    SimProcess process = new SimProcess(world, "west", "straggler", SimProcess.Role.NODE);
    scenario
        .cluster
        .internet()
        .bind(process, new Address("west", "straggler", 1, 0))
        .peer(scenario.east.seeds().getFirst())
        .send(message);
  }
}
