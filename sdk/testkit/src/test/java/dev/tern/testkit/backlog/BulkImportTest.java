package dev.tern.testkit.backlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Small updates make many large actors, on hosts that have room for few of them. */
final class BulkImportTest {
  private static final int WORK_BYTES = 16 << 20;
  private static final int STATE_BYTES = 100_000;
  private static final int ACTORS = 400;
  private static final SimLinks.Cut PARTITION = (from, to) -> !from.region().equals(to.region());

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world, new Catalog(List.of(GranaryType.INSTANCE, SiloType.INSTANCE)), new SmallHosts());
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, WORK_BYTES));
  private final SimRegion away = cluster.start(new RegionShape("away", 1, 1, 1, WORK_BYTES));
  private final SimNode homeNode = home.nodes().getFirst();
  private final SimNode awayNode = away.nodes().getFirst();
  private final SimClient atHome = home.connect(CallerSettings.defaults());
  private final SimClient abroad = away.connect(CallerSettings.defaults());
  private long mostWorkBytes;

  BulkImportTest() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    homeNode.process().countAllocationBy(Effort::allocatedBytes);
    awayNode.process().countAllocationBy(Effort::allocatedBytes);
    world.runForMs(12_000);
  }

  @Test
  void allAreCreatedOnceThoughFewAreInMemoryAtATime() {
    untilConfirmed(atHome, this::fill);
    assertWorkKeptToItsRoom();
    assertAllAreFilled(atHome);
  }

  @Test
  void aCutOffRegionAcceptsNoMoreThanItsViewsHaveRoomFor() {
    untilConfirmed(abroad, this::size);
    cluster.links().add(PARTITION);
    run(3000);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < ACTORS; i++) {
      abroad.caller().callOnce(fill(i), false, answers::add);
    }
    run(900);
    long accepted = answers.stream().filter(Answer.Tentative.class::isInstance).count();
    assertThat(accepted * STATE_BYTES).isBetween(WORK_BYTES / 8L, WORK_BYTES / 2L);
  }

  /** The journals were written while nothing could be weighed, as by a region with large hosts. */
  @Test
  void aBacklogIsOrderedOnlyAsFastAsItIsSaved() {
    untilConfirmed(abroad, this::size);
    cluster.links().add(PARTITION);
    run(3000);
    awayNode.process().countAllocationBy(() -> 0);
    for (int i = 0; i < ACTORS; i++) {
      abroad.caller().callOnce(fill(i), false, _ -> {});
    }
    run(3000);
    cluster.links().remove(PARTITION);
    long mostBytes = 0;
    // The backlog does not count the updates of dormant copies.
    for (int ms = 0;
        ms < 60_000
            && (cluster.backlog() > 0 || cluster.count(HostStats.Event.UPDATE_SEQUENCED) < ACTORS);
        ms += 2) {
      world.runForMs(2);
      mostBytes = Math.max(mostBytes, homeNode.awakeBytes());
    }
    assertThat(cluster.backlog()).isZero();
    // One more is ordered in each commit, however many await the far region.
    assertThat(mostBytes).as("in awake sequencers").isLessThan(2 * WORK_BYTES);
    assertAllAreFilled(atHome);
  }

  @Test
  void sequencersThatWaitForACutOffRegionLeaveMemoryAndTellItOnceItIsBack() {
    untilConfirmed(abroad, this::size);
    cluster.links().add(PARTITION);
    run(3000);
    untilConfirmed(atHome, this::fill);
    run(2000);
    assertThat(homeNode.awakeBytes()).isLessThan(WORK_BYTES);
    long pushes = cluster.count(HostStats.Event.PUSH_FROM_SNAPSHOT);
    cluster.links().remove(PARTITION);
    run(30_000);
    assertThat(cluster.count(HostStats.Event.PUSH_FROM_SNAPSHOT) - pushes)
        .isGreaterThanOrEqualTo(ACTORS);
    assertThat(homeNode.awakeBytes()).isZero();
    assertAllAreFilled(abroad);
    assertWorkKeptToItsRoom();
  }

  @Test
  void andAreHandedOverWholeIfTheirRegionLeaves() {
    untilConfirmed(abroad, this::size);
    cluster.links().add(PARTITION);
    run(3000);
    untilConfirmed(atHome, this::fill);
    run(2000);
    assertThat(cluster.count(HostStats.Event.SEQUENCER_FELL_DORMANT)).isGreaterThan(ACTORS / 2);
    cluster.links().remove(PARTITION);
    homeNode.requestLeave("away");
    assertThat(world.runUntil(() -> home.is(Standing.LEFT), 120_000)).isTrue();
    assertAllAreFilled(abroad);
  }

  @Test
  void aRegionThatReadsThemAllAtOnceIsSentFewAtATime() {
    untilConfirmed(atHome, this::fill);
    assertAllAreFilled(abroad);
    assertWorkKeptToItsRoom();
  }

  @Test
  void soIsOneThatAsksForTheLatestOfEach() {
    untilConfirmed(atHome, this::fill);
    untilConfirmed(abroad, i -> size(i).withView(View.LATEST));
    assertWorkKeptToItsRoom();
  }

  @Test
  void aSmallHostTakesWhatALargeOnePushesOnlyAsFastAsItSaves() {
    SimRegion large = cluster.start(new RegionShape("large", 1, 1, 1, 1 << 30));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    run(12_000);
    untilConfirmed(
        large.connect(CallerSettings.defaults()),
        i -> GranaryRef.Requests.fill(large.mintedKey(i), STATE_BYTES));
    untilConfirmed(abroad, i -> GranaryRef.Requests.size(large.mintedKey(i)));
    assertWorkKeptToItsRoom();
  }

  /** The updates of large actors run together, just before their commit. */
  @Test
  void singleInstanceActorsThatWereLetInWhileSmallGrowOnlyAsFastAsTheyAreSaved() {
    untilConfirmed(atHome, i -> SiloRef.Requests.fill(home.mintedKey(i), 17_000));
    run(1000);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      atHome
          .caller()
          .callOnce(SiloRef.Requests.fill(home.mintedKey(i), 1_000_000), false, answers::add);
    }
    run(2000);
    assertThat(answers).hasSize(100).hasAtLeastOneElementOfType(Answer.Confirmed.class);
    assertWorkKeptToItsRoom();
  }

  @Test
  void aHeapThatIsMeasuredToBeFullCostsTheIdleActorsAndStopsNoWork() {
    untilConfirmed(atHome, this::fill);
    run(2000);
    assertThat(homeNode.restingBytes()).isGreaterThan(WORK_BYTES / 4);
    homeNode.giveUpMemory(Long.MAX_VALUE);
    run(10);
    assertThat(homeNode.restingBytes()).isZero();
    assertAllAreFilled(atHome);
    run(120_000);
    assertThat(homeNode.workBytes()).isLessThan(1 << 20);
  }

  /** Each kind of holder may overdraw its share by one actor, which is much on so small a host. */
  private void assertWorkKeptToItsRoom() {
    assertThat(mostWorkBytes).isLessThan(WORK_BYTES / 4 * 5);
  }

  private Request fill(int actor) {
    return GranaryRef.Requests.fill(home.mintedKey(actor), STATE_BYTES);
  }

  private Request size(int actor) {
    return GranaryRef.Requests.size(home.mintedKey(actor)).withView(View.CONFIRMED);
  }

  private void assertAllAreFilled(SimClient by) {
    assertThat(untilConfirmed(by, this::size))
        .extracting(it -> GranaryType.SIZE.decode(requireNonNull(it.result())))
        .containsOnly(STATE_BYTES);
  }

  /** Calls all actors at once, and again those that were refused. */
  private List<Answer.Confirmed> untilConfirmed(SimClient by, IntFunction<Request> request) {
    List<Answer.Confirmed> confirmed = new ArrayList<>();
    Set<Integer> due = new HashSet<>();
    for (int i = 0; i < ACTORS; i++) {
      due.add(i);
    }
    for (int round = 0; round < 200 && confirmed.size() < ACTORS; round++) {
      for (int actor : List.copyOf(due)) {
        due.remove(actor);
        by.caller()
            .call(
                request.apply(actor),
                answer -> {
                  if (answer instanceof Answer.Confirmed it && it.staleMs() == 0) {
                    confirmed.add(it);
                  } else if (!(answer instanceof Answer.Tentative)) {
                    assertThat(answer)
                        .isInstanceOfAny(Answer.Refused.class, Answer.Confirmed.class);
                    due.add(actor);
                  }
                });
      }
      run(250);
    }
    assertThat(confirmed).hasSize(ACTORS);
    return confirmed;
  }

  private void run(int ms) {
    for (int i = 0; i < ms; i += 2) {
      world.runForMs(2);
      mostWorkBytes = Math.max(mostWorkBytes, Math.max(homeNode.workBytes(), awayNode.workBytes()));
    }
  }

  private static final class SmallHosts implements Wiring {
    @Override
    public HostSettings settings(HostSettings defaults) {
      return defaults.withWorkBytes(defaults.memoryBytes());
    }

    @Override
    public Store store(Store store, Loop loop) {
      return new NarrowStore(store, loop, 50_000_000);
    }
  }
}
