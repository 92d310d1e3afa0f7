package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Faults that leave the store and most hosts well, and so must not keep any shard from serving. */
final class StuckShardsTest {
  private static final int ACTORS = 300;

  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, new BoundedKeys());
  private final SimRegion region = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
  private final SimClient client = region.connect(CallerSettings.defaults());
  private long tag;
  private int mostKeyBytes = 64 << 10;

  @Test
  void aNodeThatStartsWithoutItsStoreLosesItsShardsLikeOneThatLosesItLater() {
    awaitHealth();
    SimNode node =
        region.nodes().stream()
            .filter(it -> !it.name().equals(it.status().coordinator().host()))
            .findFirst()
            .orElseThrow();
    cluster.links().add((from, to) -> isWayToStore(node, from, to) || isWayToStore(node, to, from));
    confirmedOfAll();
    world.runForMs(10_000);
    assertThat(confirmedOfAll()).as("once the running node is benched").isEqualTo(ACTORS);

    node.crash();
    node.start();
    world.runForMs(10 * 60_000);
    confirmedOfAll();
    world.runForMs(60_000);

    assertThat(confirmedOfAll())
        .as("11 minutes after its restart, while it says ready=%s", node.ready())
        .isEqualTo(ACTORS);
  }

  @Test
  void suchANodeIsGivenNoShardsAgainUntilItReachesItsStore() {
    awaitHealth();
    SimNode node =
        region.nodes().stream()
            .filter(it -> !it.name().equals(it.status().coordinator().host()))
            .findFirst()
            .orElseThrow();
    SimLinks.Cut cut = (from, to) -> isWayToStore(node, from, to) || isWayToStore(node, to, from);
    cluster.links().add(cut);
    node.crash();
    node.start();
    world.runForMs(10_000);

    for (int s = 10; s < 50; s += 2) {
      assertThat(confirmedOfAll()).as("%d s after its restart", s).isEqualTo(ACTORS);
    }

    cluster.links().remove(cut);
    world.runForMs(60_000);
    assertThat(node.status().hosts()).hasSize(3).allMatch(host -> host.shards() > 0);
  }

  @Test
  void aTrackWithAnOverlongKeyStopsNobodysCommits() {
    awaitHealth();
    var rogue = cluster.internet().bind(client.process(), new Address("west", "rogue", 0, 0));
    rogue.present(VerifiedToken.OPEN);
    for (int i = 0; i < 20; i++) {
      ActorId actor = ActorId.of(MultiProbeType.INSTANCE.id(), i + "x".repeat(70_000));
      Peer host = rogue.peer(client.routes().owner(actor.shard()));
      host.send(CallMessage.Track.ofFloor(0, actor, 7, 5));
      host.send(new CallMessage.Track(0, actor, 7, 5, 5, List.of(), 0));
    }
    world.runForMs(60_000);

    assertThat(confirmedOfAll()).isEqualTo(ACTORS);
    assertThat(cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @Test
  void aCommitThatCanNeverSucceedCostsOnlyTheEpochsThatAreInIt() {
    awaitHealth();
    List<Answer> answers = new ArrayList<>();

    mostKeyBytes = 100;
    client.caller().call(SingleProbeRef.Requests.append("x".repeat(200), 1, 0), answers::add);
    world.runForMs(5000);

    assertThat(answers).singleElement().isInstanceOf(Answer.InDoubt.class);
    assertThat(confirmedOfAll()).isEqualTo(ACTORS);
    assertThat(cluster.count(HostStats.Event.COMMIT_RESENT)).isZero();
  }

  @Test
  void theCommitsThatWereAlreadyBehindItDoNotHoldUpTheLane() {
    awaitHealth();
    String poison = "x".repeat(200);
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), poison).shard();
    String neighbour =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "n" + i)
            .filter(key -> ActorId.of(SingleProbeType.INSTANCE.id(), key).shard() == shard)
            .findFirst()
            .orElseThrow();

    mostKeyBytes = 100;
    client.caller().call(SingleProbeRef.Requests.append(poison, 1, 0), _ -> {});
    for (int i = 0; i < 20; i++) {
      client.caller().call(SingleProbeRef.Requests.append(neighbour, ++tag, 0), _ -> {});
      world.runForMs(2);
    }
    world.runForMs(5000);

    assertThat(cluster.count(HostStats.Event.COMMIT_RESENT)).isPositive();
    assertThat(confirmedOfAll()).isEqualTo(ACTORS);
  }

  private void awaitHealth() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    assertThat(confirmedOfAll()).isEqualTo(ACTORS);
  }

  private static boolean isWayToStore(SimNode node, SimProcess from, SimProcess to) {
    return from.name().equals(node.name()) && to.role() == SimProcess.Role.STORE;
  }

  private long confirmedOfAll() {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < ACTORS; i++) {
      client.caller().call(SingleProbeRef.Requests.append("k" + i, ++tag, 0), answers::add);
    }
    world.runForMs(2000);
    return answers.stream().filter(Answer.Confirmed.class::isInstance).count();
  }

  /** Refuses a commit with a key that is too long, as {@code RegionRules} does. */
  private final class BoundedKeys implements Wiring {
    @Override
    public Store store(Store store, Loop loop) {
      return new ForwardingStore(store) {
        @Override
        public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
          if (longestKey(commit) > mostKeyBytes) {
            loop.scheduleMs(20, () -> done.accept(new Result.Failed<>("a key is too long", true)));
          } else {
            super.commit(group, commit, done);
          }
        }
      };
    }

    private static int longestKey(Commit commit) {
      int[] longest = {0};
      commit.accept(
          new Commit.Visitor() {
            @Override
            public boolean batch(int shard, long epoch, int token, long sequence) {
              return true;
            }

            @Override
            public void write(
                Commit.Operation operation, byte[] bytes, int at, int length, int from, int size) {
              longest[0] = Math.max(longest[0], length);
            }
          });
      return longest[0];
    }
  }
}
