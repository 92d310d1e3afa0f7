package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A machine that was down for two releases comes back as it was, with its old disk and jar. */
final class LongAbsentBuildTest {
  private static final ActorType<?> FIRST =
      purse("", "int gold; @Update long earn() { return gold += 100; }");

  /** How docs/changing.md says to change a field: add another, move the value, drop it. */
  private static final ActorType<?> MOVING =
      purse(
          "",
          "int gold; long coins; @Update long earn() { coins += gold; gold = 0; return coins += 100; }");

  private static final ActorType<?> MOVED =
      purse("@Dropped(\"gold\")", "long coins; @Update long earn() { return coins += 100; }");

  /** For a cluster in which a region has one host, and so none to count for it. */
  private static final ActorType<?> MOVED_UNCOUNTED =
      purse(
          "@Dropped(discarded = \"gold\")",
          "long coins; @Update long earn() { return coins += 100; }");

  private static final ActorType<?> UNMOVED =
      purse("", "int gold; long coins; @Update long earn() { return coins + (gold += 100); }");

  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, build(FIRST), Wiring.DIRECT);
  private final SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
  private final SimClient client = west.connect(CallerSettings.defaults());

  @Test
  void aBuildThatTheClusterWouldRefuseConfirmsNothing() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    assertThat(earnInAll()).containsOnly(100L);
    SimNode absent = west.nodes().getLast();
    List<SimNode> others = west.nodes().subList(0, 2);
    absent.crash();
    restart(MOVING, others);
    assertThat(earnInAll()).containsOnly(200L);
    restart(MOVED, others);
    assertThat(cluster.directory().topology().schemas().objection(build(FIRST).schema()))
        .contains("would lose or strand stored data");

    restart(FIRST, List.of(absent));
    List<Long> meanwhile = earnInAll();
    restart(MOVED, List.of(absent));

    assertThat(earnInAll())
        .as("after four confirmed updates, of which the third answered %s", meanwhile)
        .containsOnly(400L);
  }

  @Test
  void norDoesOneThatWasOnlyCutOff() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    assertThat(earnInAll()).containsOnly(100L);
    SimNode absent = west.nodes().getLast();
    List<SimNode> others = west.nodes().subList(0, 2);
    SimLinks.Cut alone = (from, to) -> from.equals(absent.process()) != to.equals(absent.process());
    cluster.links().add(alone);
    restart(MOVING, others);
    assertThat(earnInAll()).containsOnly(200L);
    restart(MOVED, others);

    cluster.links().remove(alone);
    world.runForMs(60_000);

    assertThat(earnInAll()).containsOnly(300L);
    assertThat(absent.ready()).isFalse();
    assertThat(absent.status().problem()).contains("Purse.gold", "latest build");
  }

  @Test
  void aFieldIsNotDroppedWhileARegionThatIsCutOffMayStillConfirmIntoIt() {
    SimRegion north = cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    SimRegion east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
    SimClient inEast = east.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    SimLinks.Cut apart = (from, to) -> from.region().equals("east") != to.region().equals("east");
    cluster.links().add(apart);
    for (ActorType<?> release : List.of(MOVING, MOVED_UNCOUNTED)) {
      restart(release, west.nodes());
      restart(release, north.nodes());
    }
    String key = inEast.caller().mintKey();
    assertThat(tryToEarn(inEast, key)).isInstanceOf(Answer.Confirmed.class);

    cluster.links().remove(apart);
    restart(MOVED_UNCOUNTED, east.nodes());
    assertThat(tryToEarn(client, key)).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(cluster.nodes())
        .allSatisfy(it -> assertThat(it.status().problem()).contains("drops a field", "of east."));

    restart(MOVING, east.nodes());
    assertThat(earn(key)).isEqualTo(200);
    restart(MOVED_UNCOUNTED, east.nodes());
    assertThat(earn(key)).isEqualTo(300);
    assertThat(cluster.nodes()).allMatch(SimNode::ready);
  }

  @Test
  void norWhileOneHostOfAnotherRegionHasGoneBack() {
    SimRegion east = cluster.start(new RegionShape("east", 2, 1, 1, 1 << 20));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    restart(MOVING, cluster.nodes());
    restart(FIRST, east.nodes().subList(0, 1));

    restart(MOVED, west.nodes().subList(0, 1));
    assertThat(west.nodes()).extracting(SimNode::ready).containsExactly(false, true, true);

    restart(MOVING, east.nodes().subList(0, 1));
    assertThat(cluster.nodes()).allMatch(SimNode::ready);
  }

  @Test
  void anOldBuildWaitsInACutOffRegionThatIsKnownToRunTheLast() {
    SimRegion north = cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    SimRegion east = cluster.start(new RegionShape("east", 2, 1, 1, 1 << 20));
    SimClient inEast = east.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    SimNode absent = east.nodes().getLast();
    absent.crash();
    restart(MOVING, cluster.nodes().stream().filter(it -> it != absent).toList());
    SimLinks.Cut apart = (from, to) -> from.region().equals("east") != to.region().equals("east");
    cluster.links().add(apart);
    restart(MOVED_UNCOUNTED, west.nodes());
    restart(MOVED_UNCOUNTED, north.nodes());

    restart(FIRST, List.of(absent));
    List<String> keys = Stream.generate(inEast.caller()::mintKey).limit(8).toList();
    keys.forEach(key -> assertThat(tryToEarn(inEast, key)).isInstanceOf(Answer.Confirmed.class));
    cluster.links().remove(apart);
    restart(MOVED_UNCOUNTED, east.nodes().reversed());

    assertThat(keys).extracting(this::earn).containsOnly(200L);
  }

  @Test
  void norOneWhoseValueHasLeftItsActor() {
    String bank = "@Update void sendToBank() {}";

    assertStopsServing(
        purse("", "int gold;"), purse("", "int gold;" + bank), purse("@Dropped(\"gold\")", bank));
  }

  /** The release that moves the value changes only code, so the schemas show no such release. */
  @Test
  void norOneWhoseValueHasMovedToAFieldThatItHas() {
    assertStopsServing(UNMOVED, MOVING, MOVED);
  }

  @Test
  void thatOneIsRefusedOnAnEmptyDiskToo() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    List.of(UNMOVED, MOVING, MOVED).forEach(it -> restart(it, west.nodes()));
    SimNode absent = west.nodes().getLast();

    absent.forgetBuild();
    restart(UNMOVED, List.of(absent));

    assertThat(absent.refusal()).contains("Purse.gold", "latest build");
  }

  @Test
  void andFromJarsThatWereBuiltAgain() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    restart(UNMOVED, west.nodes());
    restart(MOVING, west.nodes());
    restart(MOVED, west.nodes().subList(0, 1));
    SimNode absent = west.nodes().getLast();

    cluster.deploy(build(UNMOVED), 2);
    absent.crash();
    absent.start();
    world.runForMs(30_000);

    assertThat(west.nodes()).extracting(SimNode::ready).containsExactly(true, true, false);
    assertThat(absent.refusal()).contains("Purse.gold", "latest build");
  }

  @Test
  void aDropWaitsAtANodeThatHadGoneBackToABuildWhichIsNotTheLast() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    List.of(MOVING, UNMOVED, MOVING).forEach(it -> restart(it, west.nodes()));

    restart(MOVED, west.nodes().subList(0, 1));

    assertThat(west.nodes()).extracting(SimNode::ready).containsExactly(false, true, true);
    assertThat(west.nodes().getFirst().status().problem()).contains("drops a field", "gone back");
  }

  /** What `tern check` asks, from the moment that the only node is ready again. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 300, 1000, 2000})
  void aCheckForeseesThatWaitHoweverBrieflyTheLastBuildRan(int ranMs) {
    SimCluster small = new SimCluster(new World(1), build(FIRST), Wiring.DIRECT);
    SimNode node = small.start(new RegionShape("west", 1, 1, 1, 1 << 20)).nodes().getFirst();
    assertThat(small.awaitReady(20_000)).isTrue();
    restart(small, MOVING, List.of(node));

    for (ActorType<?> release : List.of(UNMOVED, MOVING)) {
      small.world().runForMs(ranMs);
      small.deploy(build(release), release.equals(MOVING) ? 1 : 0);
      node.crash();
      node.start();
      assertThat(small.awaitReady(20_000)).isTrue();
    }

    for (int ms = 0; ms < 5000; ms += 10) {
      assertThat(small.directory().topology().obstacleToDrop(build(MOVED).schema()))
          .as("after %d ms", ms)
          .isNotEmpty();
      small.world().runForMs(10);
    }
  }

  @Test
  void andAtOneThatDoesNotRememberItsBuild() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    List.of(MOVING, UNMOVED, MOVING).forEach(it -> restart(it, west.nodes()));

    west.nodes().getFirst().forgetBuild();
    restart(MOVED, west.nodes().subList(0, 1));

    assertThat(west.nodes()).extracting(SimNode::ready).containsExactly(false, true, true);
  }

  @Test
  void theReleaseThatMovedItServesOnWhileTheDropRollsOut() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    restart(UNMOVED, west.nodes());
    restart(MOVING, west.nodes());

    restart(MOVED, west.nodes().subList(0, 1));

    assertThat(west.nodes()).allMatch(SimNode::ready);
  }

  @Test
  void aFieldIsNotDroppedWhileAnActorHoldsAValueThatWasNeverMoved() {
    SimRegion east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
    SimClient inEast = east.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    String abroad = inEast.caller().mintKey();
    List.of("idle", "busy", abroad).forEach(this::earn);
    restart(MOVING, cluster.nodes());
    earn("busy");
    List<SimNode> first = west.nodes().subList(0, 1);

    restart(MOVED, first);
    assertThat(first.getFirst().refusal()).contains("Purse.gold, which 2 actors still hold");

    assertThat(List.of("idle", abroad)).extracting(this::earn).containsOnly(200L);
    restart(MOVED, cluster.nodes());
    assertThat(cluster.nodes()).allMatch(SimNode::ready);
    assertThat(List.of("idle", "busy", abroad)).extracting(this::earn).containsOnly(300L);
  }

  @Test
  void norWhileNoHostIsLeftToCountThem() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    earn("idle");
    restart(MOVING, west.nodes());
    west.nodes().forEach(SimNode::crash);

    restart(MOVED, west.nodes());
    assertThat(west.nodes())
        .allSatisfy(it -> assertThat(it.refusal()).contains("Purse.gold", "cannot be counted"));

    restart(MOVING, west.nodes());
    assertThat(earn("idle")).isEqualTo(200);
  }

  @Test
  @ExpectedToFail("D21")
  void aCutOffRegionServesWithAReleaseThatChangesOnlyCode() {
    assertACutOffRegionServes(List.of(UNMOVED), MOVING);
  }

  @Test
  @ExpectedToFail("U60")
  void andWithTheOneBeforeIfNothingIsDropped() {
    assertACutOffRegionServes(List.of(UNMOVED, MOVING), UNMOVED);
  }

  /** The east's nodes restart in turn with a release, after all have had the others. */
  private void assertACutOffRegionServes(List<ActorType<?>> rolledOut, ActorType<?> release) {
    cluster.start(new RegionShape("north", 1, 1, 1, 1 << 20));
    SimRegion east = cluster.start(new RegionShape("east", 3, 1, 1, 1 << 20));
    SimClient inEast = east.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    rolledOut.forEach(it -> restart(it, cluster.nodes()));
    cluster.links().add((from, to) -> from.region().equals("east") != to.region().equals("east"));

    restart(release, east.nodes());

    assertThat(tryToEarn(inEast, inEast.caller().mintKey()))
        .as("the node says: %s", east.nodes().getFirst().status().problem())
        .isInstanceOf(Answer.Confirmed.class);
  }

  private static void assertStopsServing(
      ActorType<?> first, ActorType<?> moving, ActorType<?> moved) {
    SimCluster cluster = new SimCluster(new World(1), build(first), Wiring.DIRECT);
    List<SimNode> nodes = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20)).nodes();
    assertThat(cluster.awaitReady(20_000)).isTrue();
    nodes.getLast().crash();
    restart(cluster, moving, nodes.subList(0, 2));
    restart(cluster, moved, nodes.subList(0, 2));

    restart(cluster, first, nodes.subList(2, 3));

    assertThat(nodes).extracting(SimNode::ready).containsExactly(true, true, false);
  }

  @Test
  void aReleaseThatDropsOneFieldAndAddsAnotherStillRollsOutNodeByNode() {
    assertThat(cluster.awaitReady(20_000)).isTrue();

    restart(MOVED, west.nodes().subList(0, 1));

    assertThat(west.nodes()).allMatch(SimNode::ready);
  }

  private void restart(ActorType<?> type, List<SimNode> nodes) {
    restart(cluster, type, nodes);
  }

  private static void restart(SimCluster cluster, ActorType<?> type, List<SimNode> nodes) {
    cluster.deploy(build(type), type.equals(MOVING) ? 1 : 0);
    for (SimNode node : nodes) {
      node.crash();
      node.start();
      cluster.world().runForMs(30_000);
    }
  }

  private List<Long> earnInAll() {
    return IntStream.range(0, 8).mapToObj(i -> earn("player-" + i)).toList();
  }

  private long earn(String key) {
    Answer answer = tryToEarn(client, key);
    return new Input(requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }

  private Answer tryToEarn(SimClient player, String key) {
    List<Answer> answers = new ArrayList<>();
    player.caller().call(CompiledActors.request(FIRST, key, "earn", new Output()), answers::add);
    world.runUntil(() -> !answers.isEmpty(), 3000);
    return answers.getFirst();
  }

  private static Catalog build(ActorType<?> type) {
    return new Catalog(List.of(type));
  }

  private static ActorType<?> purse(String annotations, String members) {
    return CompiledActors.type(annotations, "Purse", Instances.SINGLE, members);
  }
}
