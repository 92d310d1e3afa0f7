package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Keys that a region minted, and names that it claimed and never used, get their first updates in
 * any region while it leaves, and just after. It runs on once it has left.
 */
final class BornInALeaveTest {
  private static final int KEYS = 400;
  private static final int GAP_MS = 25;
  private static final int PATIENCE_MS = 120_000;

  private record Subject(String key, boolean multi, List<Long> confirmed) {
    Request append(long tag) {
      Request update =
          multi
              ? MultiProbeRef.Requests.append(key, tag, 0)
              : SingleProbeRef.Requests.append(key, tag, 0);
      return tag % 2 == 0 ? update.withIdempotencyKey("tag-" + tag) : update;
    }

    Request look() {
      return multi
          ? MultiProbeRef.Requests.look(key).withView(View.LATEST)
          : SingleProbeRef.Requests.look(key);
    }
  }

  private final List<SimRegion> regions = new ArrayList<>();
  private final List<SimClient> clients = new ArrayList<>();
  private final ArrayDeque<Subject> unused = new ArrayDeque<>();
  private final List<Subject> used = new ArrayList<>();
  private World world;
  private SimCluster cluster;
  private long lastTag;

  static LongStream seeds() {
    long first = Long.getLong("tern.leave.seed", 1);
    return LongStream.range(first, first + Long.getLong("tern.leave.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noConfirmedUpdateIsLost(long seed) {
    start(seed);
    double faultsAStep = world.chance(0.25) ? 0 : 0.02;
    long endMs = world.millis() + PATIENCE_MS;
    for (int stepsAfter = 0; stepsAfter < 2000 / GAP_MS; stepsAfter += hasLeft() ? 1 : 0) {
      assertThat(world.millis()).as("the leave ends").isLessThan(endMs);
      askToLeave();
      if (!unused.isEmpty()) {
        use(unused.remove());
        if (world.chance(faultsAStep)) {
          disturbTheLeaver();
        }
      }
      world.runForMs(GAP_MS);
    }
    world.runForMs(15_000);

    assertNothingIsLost();
    assertThat(cluster.count(HostStats.Event.HANDOVER_OF_RESIDENT)).isZero();
  }

  @Test
  void withNoFaultEachIsServedWhileTheRegionLeaves() {
    start(0);
    askToLeave();
    world.runForMs(300);
    List<Subject> subjects = List.copyOf(unused).subList(0, 24);
    for (int i = 0; i < subjects.size(); i++) {
      append(clients.get(i % clients.size()), subjects.get(i));
    }
    used.addAll(subjects);
    world.runForMs(15_000);

    assertThat(subjects).allSatisfy(it -> assertThat(it.confirmed()).hasSize(1));
    assertNothingIsLost();
  }

  private void start(long seed) {
    world = new World(seed);
    cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
    for (int i = world.random().nextInt(2, 6); i > 0; i--) {
      regions.add(cluster.start(new RegionShape("r" + i, 1, 1, 1, 1 << 24)));
      clients.add(regions.getLast().connect(CallerSettings.defaults()));
    }
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(11_000);
    SimProcess claimant = new SimProcess(world, leaver().name(), "gone", SimProcess.Role.NODE);
    Directory directory = cluster.directory().connect(claimant, leaver().store());
    for (int i = 0; i < KEYS; i++) {
      boolean multi = world.chance(0.7);
      boolean minted = world.random().nextBoolean();
      unused.add(new Subject(minted ? leaver().mintedKey(i) : "k" + i, multi, new ArrayList<>()));
      if (!minted) {
        int type = multi ? MultiProbeType.INSTANCE.id() : SingleProbeType.INSTANCE.id();
        directory.claim(ActorId.of(type, "k" + i), leaver().entry().orElseThrow().id(), _ -> {});
      }
    }
    world.runForMs(2000);
  }

  private SimRegion leaver() {
    return regions.getFirst();
  }

  private boolean hasLeft() {
    return leaver().is(Standing.LEFT);
  }

  private void askToLeave() {
    if (leaver().is(Standing.ACTIVE)) {
      leaver().nodes().getFirst().requestLeave(regions.get(1).name());
    }
  }

  private void use(Subject subject) {
    used.add(subject);
    for (SimClient client : clients) {
      if (world.chance(client.region() == leaver() ? 0.8 : 0.5)) {
        long delayMs = client.region() == leaver() ? 0 : world.random().nextLong(1500);
        world.after(delayMs * World.MS, () -> append(client, subject));
      }
    }
  }

  private void append(SimClient client, Subject subject) {
    long tag = ++lastTag;
    client
        .caller()
        .call(
            subject.append(tag),
            answer -> {
              if (answer instanceof Answer.Confirmed) {
                subject.confirmed().add(tag);
              }
            });
  }

  private void disturbTheLeaver() {
    SimNode node = leaver().nodes().getFirst();
    long forMs = world.random().nextLong(100, 3000);
    int kind = world.random().nextInt(8);
    if (kind == 0 && node.process().alive()) {
      node.crash();
      world.after(forMs * World.MS, node::start);
    } else if (kind == 1) {
      node.process().pause(forMs);
    } else {
      String other = regions.get(world.random().nextInt(1, regions.size())).name();
      SimLinks.Cut cut = (from, to) -> from == node.process() && to.region().equals(other);
      cluster.links().add(cut);
      world.after(forMs * World.MS, () -> cluster.links().remove(cut));
    }
  }

  private void assertNothingIsLost() {
    List<Subject> read = new ArrayList<>();
    List<Runnable> checks = new ArrayList<>();
    for (Subject subject : used) {
      clients
          .get(1)
          .caller()
          .call(
              subject.look(),
              answer -> {
                read.add(subject);
                checks.add(
                    () ->
                        assertThat(requireNonNull(HistoryRecorder.sight(answer)).log())
                            .as(subject.key())
                            .doesNotHaveDuplicates()
                            .containsAll(subject.confirmed()));
              });
    }
    world.runForMs(5000);
    assertThat(read).hasSameSizeAs(used).anyMatch(it -> !it.confirmed().isEmpty());
    checks.forEach(Runnable::run);
  }
}
