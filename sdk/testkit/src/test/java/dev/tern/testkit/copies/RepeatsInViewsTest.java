package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.DateLeaps;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Dated keys are repeated through any region, at any age, while sequencers and copies have room for
 * few of them. No view has an update twice, or lacks one that its region has answered.
 */
final class RepeatsInViewsTest {
  private static final String BOARD = "board";

  private record Pin(String key, long dateMs) {}

  /** A region's client, and the keys for which it has had a tentative answer. */
  private record Site(SimClient client, Set<String> answered) {}

  static LongStream seeds() {
    long first = Long.getLong("tern.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("tern.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyViewHasEachUpdateOnce(long seed) {
    Run run = new Run(seed);
    for (int step = 0; step < 30; step++) {
      run.step();
    }
    run.assertNewKeysAreServedInAPartition();
  }

  private static final class Run {
    final Random random;
    final World world;
    final SimCluster cluster;
    final List<Site> sites = new ArrayList<>();
    final List<Pin> pins = new ArrayList<>();

    /** A caller swallows what its listener throws, so views are judged after each step. */
    final List<Runnable> judgements = new ArrayList<>();

    SimLinks.@Nullable Cut cut;

    Run(long seed) {
      random = new Random(new Random(seed).nextLong());
      world = new World(seed);
      cluster = new SimCluster(world, new Catalog(List.of(CorkboardType.INSTANCE)), Wiring.DIRECT);
      int pageBytes = seed / 2 % 2 == 0 ? 16 : 32 << 10;
      cluster.useThresholds(new HostThresholds(4 << 20, pageBytes, 60 << 10, 1, 128 << 10));
      long memoryBytes = seed % 2 == 0 ? 1 << 17 : 1 << 30;
      for (int i = 0; i < 3; i++) {
        RegionShape shape = new RegionShape("r" + i, 1, 1, 1, memoryBytes);
        sites.add(
            new Site(cluster.start(shape).connect(CallerSettings.defaults()), new HashSet<>()));
      }
      assertThat(cluster.awaitReady(20_000)).isTrue();
      world.runForMs(12_000);
      burst(sites.getFirst(), 300);
    }

    void step() {
      Site site = sites.get(random.nextInt(sites.size()));
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> burst(site, 1 + random.nextInt(400));
        case 3, 4 -> cutOff(site);
        case 5, 6 -> heal();
        case 7 -> {
          site.client().region().nodes().forEach(SimNode::crash);
          site.client().region().nodes().forEach(SimNode::start);
          // What was answered ahead of the store may be lost.
          site.answered().clear();
          world.runForMs(12_000);
        }
        case 8 -> world.runForMs(60_000L * random.nextInt(1, 23));
        default -> {}
      }
      for (int i = 0; i < 8; i++) {
        int among = random.nextBoolean() ? pins.size() : Math.min(pins.size(), 300);
        send(site, pins.get(pins.size() - 1 - random.nextInt(among)));
      }
      for (int i = 0; i < 8; i++) {
        sites.stream().filter(it -> it.equals(site) || random.nextInt(8) == 0).forEach(this::read);
        world.runForMs(1 + random.nextInt(10 << i));
      }
      judgements.forEach(Runnable::run);
      judgements.clear();
    }

    void assertNewKeysAreServedInAPartition() {
      heal();
      for (int i = 0; i < 2; i++) {
        world.runForMs(15_000);
        sites.forEach(this::read);
      }
      cluster.links().add((from, to) -> !from.region().equals(to.region()));
      world.runForMs(3000);
      for (Site site : sites) {
        burst(site, 1);
        assertThat(site.answered()).contains(pins.getLast().key());
      }
    }

    private void burst(Site site, int count) {
      for (int i = 0; i < count; i++) {
        pins.add(new Pin(Integer.toString(pins.size(), 36), site.client().dateMs()));
        send(site, pins.getLast());
        world.runForMs(1);
      }
      world.runForMs(1000);
    }

    /** As a node passes on a request that bears the date of its key. */
    private void send(Site site, Pin pin) {
      long bornMs = Math.min(site.client().dateMs(), pin.dateMs() + DateLeaps.KEY_LASTS_MS);
      Request request = CorkboardRef.Requests.pin(BOARD, pin.key() + " ");
      site.client()
          .caller()
          .callOnce(
              request.withIdempotencyKey(pin.key()).withBornMs(bornMs),
              false,
              answer -> {
                // A late one may still be turned away by the sequencer.
                boolean timely = bornMs < pin.dateMs() + DateLeaps.KEY_LASTS_MS;
                if (timely && answer instanceof Answer.Tentative it && it.objection() == null) {
                  site.answered().add(pin.key());
                }
              });
    }

    private void read(Site site) {
      Set<String> owed = Set.copyOf(site.answered());
      site.client()
          .caller()
          .callOnce(
              CorkboardRef.Requests.text(BOARD),
              false,
              view -> judgements.add(() -> judge(view, owed)));
    }

    private static void judge(Answer view, Set<String> owed) {
      byte[] result =
          switch (view) {
            case Answer.Tentative it -> Objects.requireNonNull(it.result());
            case Answer.Confirmed it -> Objects.requireNonNull(it.result());
            default -> null;
          };
      if (result != null) {
        Set<String> shown = new HashSet<>();
        List<String> keys = CorkboardType.TEXT.decode(result).replace(' ', '\n').lines().toList();
        assertThat(keys.stream().filter(it -> !shown.add(it))).as("shown twice").isEmpty();
        assertThat(owed.stream().filter(it -> !shown.contains(it))).as("left out").isEmpty();
      }
    }

    private void cutOff(Site site) {
      heal();
      String name = site.client().region().name();
      cut = (from, to) -> from.region().equals(name) != to.region().equals(name);
      cluster.links().add(cut);
      world.runForMs(3000);
    }

    private void heal() {
      if (cut != null) {
        cluster.links().remove(cut);
        cut = null;
      }
    }
  }
}
