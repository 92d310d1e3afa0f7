package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.cluster.ClusterMessage.Trust;
import dev.tern.core.port.Address;
import dev.tern.core.port.Protocol;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A real loop that wakes may read its sockets before it runs its timers. A simulated one cannot.
 */
final class RollbackStateTest {
  private final World world = new World(1);
  private final List<Address> hosts = World.seeds("c", 2);
  private final Member sleeper = new Member(hosts.getFirst(), 10, "sleeper", "zone");
  private final Member other = new Member(hosts.getLast(), 20, "other", "zone");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostThatWakesToANewAssignmentVouchesOnlyIfNoNodeHasRestarted(boolean restarted) {
    world.serving("a", 1, 1);
    world.serving("b", 1, 1);
    Host woken = new Host(sleeper);
    woken.assign(1, other);
    woken.trust.awaitsWord(0);
    woken.trust.vouchFor(0);
    Member now = restarted ? new Member(other.address(), 30, "other", "zone") : other;

    woken.loop.pause(10_000);
    world.run(9_999);
    woken.assign(2, now);
    new Host(now).assign(2, now);
    world.run(2000);

    assertThat(woken.trust.vouchedFor(0)).isEqualTo(!restarted);
  }

  @Test
  void aHostThatHasOpenedNoShardDoubtsItsWordAfterAPauseToo() {
    world.serving("a", 1, 1);
    world.serving("b", 1, 1);
    Host idle = new Host(sleeper);
    idle.assign(1, other);
    BitSet first = new BitSet();
    first.set(0);
    idle.trust.heard(
        new Trust(other.address(), other.run(), 1, 1, 0, 0, first, false, RollbackEvidence.NONE));
    assertThat(idle.trust.vouchedFor(0)).isTrue();

    idle.loop.pause(10_000);
    world.run(12_000);

    assertThat(idle.trust.vouchedFor(0)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void aNodeWithNoHostStopsItsOwnRegionAndNoOther(String region) {
    List<Node> nodes = world.serving("a", 3, 1);
    Address storeNode = World.seeds(region, 4).getLast();

    RollbackState.tellWentBack(
        new FakeLoop(world, storeNode), storeNode, World.seeds("a", 1), "a second directory");
    world.run(2000);

    assertThat(nodes)
        .extracting(it -> it.first().membership.storeTrust().stopped())
        .containsOnly(region.equals("a"));
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8})
  void evidenceStopsOnlyAHostWhoseStoreHasThatColdStart(long coldStart) {
    world.serving("a", 1, 1);
    Host finder = new Host(sleeper, false);
    Host hearer = new Host(other, false);
    finder.assign(1, other);
    hearer.assign(1, other);
    finder.trust.fencedUnder(0, 7);
    hearer.trust.fencedUnder(0, coldStart);

    finder.trust.wentBack("a commit");
    world.run(2000);
    assertThat(finder.trust.stopped()).isTrue();
    assertThat(hearer.trust.stopped()).isEqualTo(coldStart == 7);

    hearer.trust.fencedUnder(0, 7);
    world.run(2000);
    assertThat(hearer.trust.stopped()).isTrue();
  }

  private final class Host {
    final ClusterView chart = new ClusterView(_ -> {});
    final FakeLoop loop;
    final RollbackState trust;

    Host(Member self) {
      this(self, true);
    }

    Host(Member self, boolean ofDatabase) {
      loop = new FakeLoop(world, self.address());
      trust =
          new RollbackState(
              loop,
              loop,
              self,
              chart,
              () -> ofDatabase,
              () -> false,
              () -> false,
              () -> {},
              () -> {});
      loop.listen(
          Protocol.CLUSTER,
          (_, in) -> {
            if (ClusterMessage.read(in) instanceof Trust word) {
              trust.heard(word);
            }
          });
    }

    void assign(long number, Member beside) {
      ViewVersion before = chart.known();
      List<Member> members = List.of(sleeper, beside);
      ShardNumbers since = ShardNumbers.of(_ -> 1);
      Assignment next =
          new Assignment(
              1, number, members, ShardMap.EMPTY, ShardMap.EMPTY, since, StaleLeaseHolders.NONE);
      chart.learn(new ViewUpdate(world.directory.topology, next));
      trust.chartChanged(before);
    }
  }
}
