package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.StoreKeys;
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
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The one region that had heard of a lost update is away for many epochs of its shard (N4). */
final class LongAbsentWitnessTest {
  private static final int EPOCHS = 90;
  private static final String KEY = "purse";
  private static final int SHARD = ActorId.of(SingleProbeType.INSTANCE.id(), KEY).shard();

  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  private final List<SimRegion> regions =
      Stream.of("west", "east", "north", "south")
          .map(name -> cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20)))
          .toList();
  private final SimRegion west = regions.getFirst();
  private final SimClient client = west.connect(CallerSettings.defaults());
  private long tag;

  @Test
  void theLossIsNoticedWhenItAnswers() {
    stayAway(true);

    assertThat(west.nodes()).allMatch(SimNode::stoppedForItsStore);
  }

  @Test
  void aSoundStoreServesOnAndThenDropsWhatItKeptForIt() {
    int keptBytes = stayAway(false);

    confirm();
    assertThat(earlierMarksBytes()).isLessThan(keptBytes * 3 / 4);
  }

  /** Returns what the shard had stored of its earlier epochs, as the east came back. */
  private int stayAway(boolean goesBack) {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    confirm();
    world.runForMs(10_000);
    cluster.links().loseBehindCuts();
    SimStore.Copy old = west.store().copy();
    SimLinks.Cut others = sever("north").or(sever("south"))::test;
    cluster.links().add(others);
    confirm();
    world.runForMs(3000);
    SimLinks.Cut east = (from, to) -> from.region().equals("east") != to.region().equals("east");
    cluster.links().add(east);
    west.nodes().forEach(SimNode::losePower);
    west.nodes().forEach(SimNode::forgetMarks);
    west.store().putBack(goesBack ? old : west.store().copy());
    cluster.links().remove(others);
    west.nodes().forEach(SimNode::start);
    world.runForMs(15_000);

    Store rival = west.store().connect(client.process());
    for (int i = 0; i < EPOCHS; i++) {
      confirm();
      rival.fence(SHARD, west.nodes().getFirst().status().assignment(), _ -> {});
      world.runForMs(10);
    }
    confirm();
    int keptBytes = earlierMarksBytes();
    cluster.links().remove(east);
    world.runForMs(15_000);
    return keptBytes;
  }

  private static BiPredicate<SimProcess, SimProcess> sever(String region) {
    Set<String> pair = Set.of("west", region);
    return (from, to) ->
        !from.region().equals(to.region())
            && pair.contains(from.region())
            && pair.contains(to.region());
  }

  private int earlierMarksBytes() {
    return west.store().peek(SHARD, StoreKeys.earlierMarks()).orElseThrow().length;
  }

  private void confirm() {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(SingleProbeRef.Requests.append(KEY, ++tag, 0), answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
    assertThat(answers.getFirst()).isInstanceOf(Answer.Confirmed.class);
  }
}
