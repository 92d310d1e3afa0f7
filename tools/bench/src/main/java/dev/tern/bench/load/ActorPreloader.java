package dev.tern.bench.load;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.bench.actors.BenchMultiRef;
import dev.tern.bench.actors.BenchSingleRef;
import dev.tern.bench.actors.BenchState;
import dev.tern.bench.actors.Stamp;
import dev.tern.bench.actors.Step;
import dev.tern.bench.check.Checker;
import dev.tern.bench.check.Observation;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.client.TernClient;
import dev.tern.core.caller.CallerSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Goes through the actors before and after a run: loads them, wakes the live ones, and reads them
 * back.
 */
public final class ActorPreloader {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int POLLS_A_REPORT = 50;
  private static final int SAMPLE_OF_UNWRITTEN = 20_000;
  private static final byte[] NOTHING = {};

  /** A client has one thread, which makes too few calls a second for a region at full size. */
  private static final int MOST_LANES = 3;

  private static final int ACTORS_A_LANE = 500_000;

  private final WorkloadModel world;
  private final ActorKeys roll;
  private final GeneratorShare part;
  private final ClusterEntry site;
  private final Checker checker;
  private final Consumer<String> progress;

  /** The actors that never answered, and the last thing that was said instead. */
  private record Remainder(List<Integer> actors, String why) {}

  public ActorPreloader(
      WorkloadModel world,
      ActorKeys roll,
      GeneratorShare part,
      ClusterEntry site,
      Checker checker,
      Consumer<String> progress) {
    this.world = world;
    this.roll = roll;
    this.part = part;
    this.site = site;
    this.checker = checker;
    this.progress = progress;
  }

  /**
   * Creates this part's stored actors from their homes, and then reads the live ones once. Those
   * that are not live come first and are then evicted, so that calling one really is a cold call.
   */
  public void load() throws IOException, InterruptedException {
    IntPredicate dormant = actor -> actor < world.storedActors() && !world.isLive(actor);
    if (IntStream.range(0, world.storedActors()).anyMatch(dormant)) {
      require("loaded", sweep("loading the dormant", dormant, -1, Load::new));
      for (int region : part.regions()) {
        site.eviction().evictIdle(region);
      }
    }
    require("loaded", sweep("loading", world::isLive, -1, Load::new));
    require("read", sweep("waking", world::isLive, -1, Wake::new));
  }

  /** Reads back every actor that the checker knows to be written, and a sample of the rest. */
  public void readBackWritten() throws InterruptedException {
    BitSet written = checker.written();
    int every = Math.max(1, world.storedActors() / SAMPLE_OF_UNWRITTEN);
    readBack(actor -> written.get(actor) || (actor < world.storedActors() && actor % every == 0));
  }

  /** Reads back all of this part's actors, since other generators may have written any of them. */
  public void readBackAll() throws InterruptedException {
    readBack(roll::hasKey);
  }

  private void readBack(IntPredicate wanted) throws InterruptedException {
    Remainder left =
        sweep("reading back", wanted, world.timeline().membersAt(Integer.MAX_VALUE), Audit::new);
    Checker.Feed feed = checker.feed();
    left.actors()
        .forEach(
            actor ->
                feed.add(
                    new Observation.Wrong(
                        actor, 5, "it could not be read back; one answer was " + left.why())));
    feed.flush();
  }

  private static void require(String done, Remainder left) throws IOException {
    if (!left.actors().isEmpty()) {
      throw new IOException(
          left.actors().size()
              + " actors could not be "
              + done
              + ", and one answer was "
              + left.why()
              + ". See the nodes' logs, which --logs keeps.");
    }
  }

  /** Calls each actor through its home, or through one of the members if its home is none. */
  private Remainder sweep(
      String doing,
      IntPredicate wanted,
      int members,
      Function<Checker.Feed, RetryingSweep.Errand> errands)
      throws InterruptedException {
    List<TernClient> clients = new ArrayList<>();
    List<Checker.Feed> feeds = new ArrayList<>();
    List<RetryingSweep> sweeps = new ArrayList<>();
    AtomicLong finished = new AtomicLong();
    long total = 0;
    try {
      for (int region : part.regions()) {
        int[] actors =
            IntStream.range(0, world.actors())
                .filter(
                    it ->
                        it % part.of() == part.index()
                            && world.home(it) == region
                            && wanted.test(it))
                .toArray();
        total += actors.length;
        int lanes = Math.min(MOST_LANES, Math.ceilDiv(actors.length, ACTORS_A_LANE));
        for (int lane = 0; lane < lanes; lane++) {
          int gate = (members >> region & 1) != 0 ? region : Integer.numberOfTrailingZeros(members);
          clients.add(
              site.connect(
                  gate, CallerSettings.defaults().withRetries(2500, 3, 100, true), PATIENCE));
          feeds.add(checker.feed());
          sweeps.add(
              new RetryingSweep(
                  clients.getLast(),
                  everyNth(actors, lane, lanes),
                  lanes,
                  errands.apply(feeds.getLast()),
                  finished));
        }
      }
      sweeps.forEach(RetryingSweep::start);
      await(doing, finished, total, sweeps);
    } finally {
      clients.forEach(TernClient::close);
    }
    feeds.forEach(Checker.Feed::flush);
    return new Remainder(
        sweeps.stream().flatMap(it -> it.left().intStream().boxed()).toList(), lastFailure(sweeps));
  }

  /** Each lane gets some of every kind, so that all end together. */
  private static int[] everyNth(int[] actors, int first, int step) {
    return IntStream.iterate(first, it -> it < actors.length, it -> it + step)
        .map(it -> actors[it])
        .toArray();
  }

  private void await(String doing, AtomicLong finished, long total, List<RetryingSweep> sweeps)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long movedNanos = startNanos;
    long seen = 0;
    for (int polls = 1;
        seen < total && System.nanoTime() - movedNanos < PATIENCE.toNanos();
        polls++) {
      Thread.sleep(POLL);
      if (finished.get() > seen) {
        seen = finished.get();
        movedNanos = System.nanoTime();
      }
      if (polls % POLLS_A_REPORT == 0 || seen == total) {
        String trouble = lastFailure(sweeps);
        progress.accept(
            String.format(
                Locale.ROOT,
                "%s: %,d of %,d actors, %,.0f a second%s",
                doing,
                seen,
                total,
                seen * 1e9 / (System.nanoTime() - startNanos),
                trouble.isEmpty() ? "" : "; last retried " + trouble));
      }
    }
  }

  private static String lastFailure(List<RetryingSweep> sweeps) {
    return sweeps.stream()
        .map(RetryingSweep::lastFailure)
        .filter(it -> !it.isEmpty())
        .findFirst()
        .orElse("");
  }

  /**
   * The first write of a stored actor, conditional on its being the first so that it can be
   * repeated.
   */
  private final class Load implements RetryingSweep.Errand {
    private final Checker.Feed feed;

    Load(Checker.Feed feed) {
      this.feed = feed;
    }

    @Override
    public Request request(int actor) {
      return new Step(
              roll.multiInstance(actor),
              roll.name(actor),
              ActorKeys.loadId(actor),
              BenchState.NO_CLAIM,
              false,
              world.bodyBytes(actor),
              NOTHING,
              0,
              0,
              List.of())
          .request()
          .withIfVersion(0);
    }

    @Override
    public boolean done(int actor, Answer answer) {
      if (answer instanceof Answer.Confirmed
          || (answer instanceof Answer.Rejected it && !it.lost())) {
        return true;
      }
      // The repeat takes one more position in the region's submission order.
      feed.add(
          new Observation.Declined(
              actor,
              new Observation.Write(
                  ActorKeys.loadId(actor), BenchState.NO_CLAIM, world.home(actor), false)));
      return false;
    }
  }

  private final class Wake implements RetryingSweep.Errand {
    private final Checker.Feed feed;

    Wake(Checker.Feed feed) {
      this.feed = feed;
    }

    @Override
    public Request request(int actor) {
      return new Step(
              roll.multiInstance(actor),
              roll.name(actor),
              0,
              BenchState.NO_CLAIM,
              true,
              0,
              NOTHING,
              0,
              0,
              List.of())
          .request();
    }

    @Override
    public boolean done(int actor, Answer answer) {
      Stamp stamp =
          answer instanceof Answer.Confirmed it ? CallObserver.stampOf(it.result()) : null;
      if (stamp != null) {
        feed.add(
            new Observation.Read(
                actor,
                stamp.version(),
                stamp.chain(),
                roll.multiInstance(actor) ? Observation.NO_FLOOR : 1));
      }
      return stamp != null;
    }
  }

  private final class Audit implements RetryingSweep.Errand {
    private final Checker.Feed feed;

    Audit(Checker.Feed feed) {
      this.feed = feed;
    }

    @Override
    public Request request(int actor) {
      String key = roll.name(actor);
      return roll.multiInstance(actor)
          ? BenchMultiRef.Requests.audit(key).withView(View.LATEST)
          : BenchSingleRef.Requests.audit(key);
    }

    @Override
    public boolean done(int actor, Answer answer) {
      Stamp stamp =
          answer instanceof Answer.Confirmed it ? CallObserver.stampOf(it.result()) : null;
      if (stamp != null) {
        feed.add(new Observation.ReadBack(actor, stamp.version(), stamp.chain()));
        if (!stamp.won()) {
          feed.add(new Observation.Wrong(actor, 5, "its body does not match its checksum"));
        }
      }
      return stamp != null;
    }
  }
}
