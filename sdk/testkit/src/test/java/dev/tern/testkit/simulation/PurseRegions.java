package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Some regions, the first of which has confirmed an update of a purse. */
final class PurseRegions {
  final World world = new World(1);
  final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  private final List<SimRegion> regions = new ArrayList<>();
  private final List<SimLinks.Cut> cuts = new ArrayList<>();
  private long tags;

  /**
   * @param nodes of the first region; the others have one
   * @param database whether the first region's store is one
   */
  PurseRegions(int count, int nodes, boolean database) {
    SimRegion first = add(nodes);
    if (database) {
      first.store().makeDatabase();
    }
    while (regions.size() < count) {
      add(1);
    }
    cluster.links().loseBehindCuts();
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    assertThat(append(first)).isInstanceOf(Answer.Confirmed.class);
    world.runForMs(3000);
  }

  SimRegion add(int nodes) {
    SimRegion region = cluster.start(new RegionShape("r" + regions.size(), nodes, 1, 1, 1 << 20));
    region.connect(CallerSettings.defaults());
    regions.add(region);
    return region;
  }

  SimRegion region(int number) {
    return regions.get(number);
  }

  void sever(SimRegion one, SimRegion... others) {
    for (SimRegion other : others) {
      Set<String> both = Set.of(one.name(), other.name());
      cut((from, to) -> both.equals(Set.copyOf(List.of(from.region(), to.region()))));
    }
  }

  void cutOff(SimRegion region) {
    cut((from, to) -> from.region().equals(region.name()) != to.region().equals(region.name()));
  }

  void cut(SimLinks.Cut cut) {
    cuts.add(cut);
    cluster.links().add(cut);
  }

  void heal() {
    cuts.forEach(cluster.links()::remove);
  }

  void restart(SimRegion region) {
    restartOn(region, region.store().copy());
  }

  /** The nodes' own disks hold no marks either. */
  void restartOn(SimRegion region, SimStore.Copy copy) {
    region.nodes().forEach(SimNode::losePower);
    region.nodes().forEach(SimNode::forgetMarks);
    region.store().putBack(copy);
    region.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
  }

  /** The first region forgets an update of which only this one has heard, and is cut from it. */
  void goBackUnknownToAllBut(SimRegion witness) {
    SimRegion first = region(0);
    SimStore.Copy old = first.store().copy();
    regions.stream().skip(1).filter(it -> it != witness).forEach(it -> sever(first, it));
    assertThat(append(first)).isInstanceOf(Answer.Confirmed.class);
    world.runForMs(3000);
    first.nodes().forEach(SimNode::losePower);
    heal();
    cutOff(witness);
    restartOn(first, old);
  }

  /** Of another actor in its shard. */
  static String keyBesideThePurse() {
    return Stream.iterate(0, it -> it + 1)
        .map(it -> "k" + it)
        .filter(it -> shardOf(it) == shardOf("purse"))
        .findFirst()
        .orElseThrow();
  }

  private static int shardOf(String key) {
    return ActorId.of(SingleProbeType.INSTANCE.id(), key).shard();
  }

  SimNode hostOfPurse(SimRegion region) {
    int shard = shardOf("purse");
    String host = Objects.requireNonNull(region.clients().getFirst().routes().owner(shard)).host();
    return region.nodes().stream().filter(it -> it.name().equals(host)).findAny().orElseThrow();
  }

  Answer append(SimRegion through) {
    return ask(through, SingleProbeRef.Requests.append("purse", ++tags, 0));
  }

  Answer moveTo(SimRegion region) {
    return ask(region, SingleProbeRef.Requests.append("purse", ++tags, 0).withMoveHere());
  }

  Answer ask(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.clients().getFirst().caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 4000)).isTrue();
    return answers.getFirst();
  }
}
