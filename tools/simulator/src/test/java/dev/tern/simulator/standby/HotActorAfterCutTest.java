package dev.tern.simulator.standby;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.store.DiskRoom;
import dev.tern.testkit.backlog.ChronicleRef;
import dev.tern.testkit.backlog.ChronicleType;
import dev.tern.testkit.backlog.KnapsackRef;
import dev.tern.testkit.backlog.KnapsackType;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.StrongboxType;
import dev.tern.testkit.world.SimGroupLog;
import dev.tern.testkit.world.SimGuestStore;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A hot actor's home is cut off, and its links to the holders are little wider than its log. The
 * actor's bytes are dead once they are ordered, and those of the home's players stay alive.
 */
class HotActorAfterCutTest {
  private static final int LINK_BYTES_A_MS = 2000;
  private static final int STEP_MS = 40;

  static LongStream seeds() {
    long first = Long.getLong("tern.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("tern.seeds", 4));
  }

  static LongStream fewSeeds() {
    return seeds().filter(it -> it % 4 == 1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theFirstVerdictWaitsOnlyForTheLiveBytes(long seed) {
    Game game = new Game(seed);
    Standby plan = game.sites.planOf(game.home);
    game.cutFor(game.random.nextInt(5000, 60_000));
    long leastMs = game.liveBytes / LINK_BYTES_A_MS;

    long firstMs = game.playUntil(() -> game.lastTagDecided >= game.firstTagOfCut, 120_000);
    game.playUntil(() -> game.waiting < 100, 60_000);

    assertThat(firstMs).isLessThan(leastMs + 3000);
    assertThat(game.waiting).isLessThan(100);
    assertThat(game.refused).isZero();
    assertThat(game.sites.planOf(game.home)).isEqualTo(plan);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPromotionAtAnyPieceTakesBackNoOrder(long seed) {
    Game game = new Game(seed);
    game.playerBytes = 30_000;
    game.cutFor(game.random.nextInt(20_000, 40_000));
    game.playUntil(game::isStaging, 60_000);
    assertThat(game.isStaging()).isTrue();

    game.play(game.random.nextInt(1500));
    switch (game.random.nextInt(3)) {
      case 0 -> game.home.store().logs().forEach(SimGroupLog::changeLeader);
      case 1 -> game.cutFor(game.random.nextInt(2000));
      default -> {}
    }
    game.play(seed % 2 == 0 ? 0 : game.random.nextInt(8000));
    game.home.destroy();
    game.sites.finish(game.sites.promote(game.far.getFirst(), "home", game.sites::powerOff));
    game.sites.awaitServing();
    game.sites.await(() -> game.waiting == 0, "every verdict");

    List<Integer> tags = game.latestTags();
    assertThat(tags).doesNotHaveDuplicates();
    assertThat(game.placesToldAbroad).hasSizeGreaterThan(100);
    game.placesToldAbroad.forEach((tag, place) -> assertThat(tags.get(place)).isEqualTo(tag));
    game.requirePlayersOfAPrefix();
  }

  /** The home writes so much that lasts that its gate stays shut long after the heal. */
  @ParameterizedTest
  @MethodSource("fewSeeds")
  void theBacklogStopsGrowingWhileAHolderAdvances(long seed) {
    Game game = new Game(seed);
    game.hotBytes = 0;
    game.playerBytes = 160_000;
    game.cutFor(game.random.nextInt(30_000, 40_000));
    game.holders().forEach(it -> it.narrowTo(LINK_BYTES_A_MS / 2));
    game.sites.machinesOf(game.sites.planOf(game.home).spare()).store().leaveRoom(DiskRoom.SHORT);
    game.playerBytes = 0;

    game.play(25_000);
    int most = game.waiting;
    game.play(10_000);

    assertThat(game.lastTagDecided).isLessThan(game.firstTagOfCut);
    assertThat(game.waiting).isLessThan(most + 10);
    game.playUntil(() -> game.waiting < 100, 120_000);
    assertThat(game.waiting).isLessThan(100);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void holdersThatTakeNothingHaveNoUpdateRefused(long seed) {
    Game game = new Game(seed);
    game.hotBytes = 0;
    game.cutFor(15_000);
    game.far.forEach(it -> it.store().leaveRoom(DiskRoom.SHORT));

    game.play(40_000);

    assertThat(game.waiting).isGreaterThan(2000);
    assertThat(game.refused).isZero();
  }

  /** One seed's cluster and load. */
  private static final class Game {
    final SplittableRandom random;
    final World world;
    final StandbyCluster sites;
    final SimRegion home;
    final List<SimRegion> far;
    final Map<Integer, Integer> placesToldAbroad = new HashMap<>();
    final List<Request> players = new ArrayList<>();
    final String key;
    int hotBytes = 20_000;
    int playerBytes;
    long liveBytes;
    int waiting;
    int refused;
    int firstTagOfCut;
    int lastTagDecided;
    private int tags;
    private int steps;

    Game(long seed) {
      random = new SplittableRandom(seed);
      world = new World(seed);
      sites = new StandbyCluster(world, true);
      // A marked class has the region keep its holders, however late they are.
      List<ActorType<?>> types =
          List.of(ChronicleType.INSTANCE, KnapsackType.INSTANCE, StrongboxType.INSTANCE);
      sites.cluster.deployUnchecked(new Catalog(types));
      // Two updates at once then go through the journal, as a crowd's do.
      sites.cluster.useThresholds(HostThresholds.DEFAULTS.withOffloadedUpdates(31));
      int groups = random.nextInt(1, 4);
      playerBytes = random.nextInt(20_000);
      home = start("home", groups);
      far = List.of(start("near", 1), start("far", 1));
      sites.awaitServing();
      world.runForMs(3000);
      sites.awaitProtected();
      key = home.mintedKey("chronicle");
      holders().forEach(it -> it.narrowTo(LINK_BYTES_A_MS));
      play(5000);
    }

    void cutFor(long ms) {
      SimLinks.Cut cut = StandbyCluster.cutOff("home");
      sites.cluster.links().add(cut);
      liveBytes = 0;
      firstTagOfCut = tags;
      play(ms);
      sites.cluster.links().remove(cut);
    }

    void play(long ms) {
      playUntil(() -> false, ms);
    }

    /** Returns how long that took. */
    long playUntil(BooleanSupplier done, long mostMs) {
      long beganMs = world.millis();
      while (!done.getAsBoolean() && world.millis() - beganMs < mostMs) {
        for (int i = 0; i < 2; i++) {
          call(home, ChronicleRef.Requests.enter(key, tags++, noise(hotBytes)));
        }
        far.forEach(this::enterFrom);
        if (steps++ % 3 == 0) {
          String player = home.mintedKey(players.size());
          call(home, KnapsackRef.Requests.pack(player, noise(playerBytes)));
          players.add(KnapsackRef.Requests.size(player));
          liveBytes += playerBytes;
        }
        world.runForMs(STEP_MS);
      }
      return world.millis() - beganMs;
    }

    boolean isStaging() {
      SimGuestStore standby = holders().getFirst();
      return IntStream.range(0, home.store().groups())
          .mapToObj(standby::headerOf)
          .map(StandbyHeader::staged)
          .anyMatch(Objects::nonNull);
    }

    List<Integer> latestTags() {
      List<Answer> read =
          call(far.getFirst(), ChronicleRef.Requests.tags(key).withView(View.LATEST));
      sites.await(() -> !read.isEmpty(), "the order");
      assertThat(read).singleElement().isInstanceOf(Answer.Confirmed.class);
      return ChronicleType.TAGS.decode(
          requireNonNull(((Answer.Confirmed) read.getLast()).result()));
    }

    /** The players were written one after another, so a consistent cut has no hole. */
    void requirePlayersOfAPrefix() {
      List<List<Answer>> reads = players.stream().map(it -> call(far.getFirst(), it)).toList();
      sites.await(() -> reads.stream().noneMatch(List::isEmpty), "the players");
      List<Long> versions =
          reads.stream().map(it -> ((Answer.Confirmed) it.getLast()).version()).toList();
      assertThat(versions.stream().map(it -> it == 0).toList()).isSorted();
    }

    List<SimGuestStore> holders() {
      Topology.Region entry = home.entry().orElseThrow();
      return Stream.of(entry.standby().region(), entry.standby().spare())
          .map(it -> requireNonNull(sites.standbys.guestStore(entry, it)))
          .toList();
    }

    private void enterFrom(SimRegion region) {
      int tag = tags++;
      waiting++;
      StandbyCluster.clientOf(region)
          .caller()
          .call(ChronicleRef.Requests.enter(key, tag, new byte[0]), answer -> heard(tag, answer));
    }

    private void heard(int tag, Answer answer) {
      if (answer instanceof Answer.Confirmed it) {
        placesToldAbroad.put(tag, ChronicleType.ENTER.decode(requireNonNull(it.result())));
        lastTagDecided = Math.max(lastTagDecided, tag);
        waiting--;
      } else if (!(answer instanceof Answer.Tentative)) {
        refused++;
        waiting--;
      }
    }

    private List<Answer> call(SimRegion through, Request request) {
      List<Answer> answers = new ArrayList<>();
      StandbyCluster.clientOf(through).caller().call(request, answers::add);
      return answers;
    }

    private byte[] noise(int bytes) {
      byte[] noise = new byte[bytes];
      random.nextBytes(noise);
      return noise;
    }

    private SimRegion start(String name, int groups) {
      SimRegion region = sites.cluster.start(new RegionShape(name, 1, 1, groups, 1L << 30));
      region.connect(CallerSettings.defaults());
      return region;
    }
  }
}
