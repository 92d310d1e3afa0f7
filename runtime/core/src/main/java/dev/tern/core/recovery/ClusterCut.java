package dev.tern.core.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.Check;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Cuts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One consistent cut of some regions, from the side of the command that takes it. It is tried once.
 *
 * <p>No effect is in it without its cause. Among stores that follow the number, whatever an entry
 * beyond the cut causes bears the number, and so lies beyond the cut too. A database takes no write
 * from before the first of them passes the cut until all have. So what it holds was caused before
 * any did, and it has every cause of what they hold.
 *
 * <p>The number is above any that a group had passed when it was surveyed. So the cut has all that
 * was confirmed before {@link #take}.
 */
public final class ClusterCut {
  /** The way to the regions' stores. Each step is answered once, in bounded time. */
  public interface Stores {
    void step(Topology.Region region, long cut, Cuts.Step step, Consumer<Result<Cuts.Status>> done);
  }

  /** In the order in which they come. Any state may lead to the last. */
  private enum State {
    NEW,
    SURVEYING,
    PAUSING,
    PINNING,
    RESUMING,
    /** The views can be read, and their leases are being renewed. */
    HELD,
    /** Lost or released. */
    ENDED
  }

  /** Longer than a failover, and shorter than a view's lease. */
  private static final long PATIENCE_MS = 15_000;

  private static final long TICK_MS = 100;
  private static final long RENEW_EVERY_MS = 2_000;

  private final Loop loop;
  private final Stores stores;
  private final List<Topology.Region> regions;

  /** By region id: what it last answered. */
  private final Map<Integer, Cuts.Status> statuses = new HashMap<>();

  private final CompletableFuture<Void> held = new CompletableFuture<>();
  private final CompletableFuture<String> lost = new CompletableFuture<>();
  private Map<Integer, Long> requiredColdStarts = Map.of();
  private State state = State.NEW;
  private long number;

  /** Counted in ticks, which writing the files delays as much as it does the answers. */
  private long awakeMs;

  public ClusterCut(Loop loop, Stores stores, List<Topology.Region> regions) {
    this.loop = loop;
    this.stores = stores;
    this.regions = regions;
  }

  /**
   * Has the cut lost if a store is pinned with other cold starts than these, by region id. A view
   * that is pinned just after one may lack a confirmed batch, which a witness then gives back.
   */
  public void requireColdStarts(Map<Integer, Long> digests) {
    requiredColdStarts = Map.copyOf(digests);
  }

  /** Completes once the views can be read, unless the cut is {@link #lost} first. */
  public CompletableFuture<Void> take() {
    enter(State.SURVEYING);
    tick();
    inEach(regions, Cuts.Step.SURVEY, this::pause);
    return held;
  }

  public long number() {
    Check.that(held.isDone(), "a cut would be read before it is whole");
    return number;
  }

  /** The number, if whatever followed the cut in these regions bears it. Otherwise 0. */
  public long numberBorne() {
    return following(false).isEmpty() ? number() : 0;
  }

  /**
   * Completes once all that has been read so far is known to be of the views that were pinned,
   * unless the cut is {@link #lost} first.
   */
  public CompletableFuture<Void> confirm() {
    CompletableFuture<Void> confirmed = new CompletableFuture<>();
    inEach(regions, Cuts.Step.KEEP, () -> confirmed.complete(null));
    return confirmed;
  }

  /** Completes with the reason, if nothing may be made of this cut. It is then released. */
  public CompletableFuture<String> lost() {
    return lost;
  }

  public boolean hasEnded() {
    return state == State.ENDED;
  }

  public void lose(String reason) {
    if (!hasEnded()) {
      var _ = release();
      lost.complete(reason);
    }
  }

  /** Each region is told once. One that does not hear it lets the lease run out. */
  public CompletableFuture<Void> release() {
    boolean mayHaveViews = number != 0 && !hasEnded();
    state = State.ENDED;
    List<CompletableFuture<Void>> told = new ArrayList<>();
    for (Topology.Region region : mayHaveViews ? regions : List.<Topology.Region>of()) {
      CompletableFuture<Void> answered = new CompletableFuture<>();
      told.add(answered);
      stores.step(region, number, Cuts.Step.RELEASE, _ -> answered.complete(null));
    }
    return CompletableFuture.allOf(told.toArray(CompletableFuture<?>[]::new));
  }

  /** The low half is random, so that two commands which run at once have different numbers. */
  private void pause() {
    long latest = statuses.values().stream().mapToLong(Cuts.Status::latest).max().orElse(0);
    number =
        ((latest >>> Integer.SIZE) + 1) << Integer.SIZE
            | Integer.toUnsignedLong(loop.random().nextInt());
    enter(State.PAUSING);
    inEach(following(false), Cuts.Step.PAUSE, this::pin);
  }

  private void pin() {
    enter(State.PINNING);
    inEach(following(true), Cuts.Step.PIN, this::resume);
  }

  private void resume() {
    enter(State.RESUMING);
    inEach(following(false), Cuts.Step.KEEP, this::hold);
  }

  private void hold() {
    enter(State.HELD);
    regions.forEach(this::renewLater);
    held.complete(null);
  }

  private void renewLater(Topology.Region region) {
    loop.scheduleMs(
        RENEW_EVERY_MS, () -> inEach(List.of(region), Cuts.Step.KEEP, () -> renewLater(region)));
  }

  private void tick() {
    if (!hasEnded()) {
      awakeMs += TICK_MS;
      loop.scheduleMs(TICK_MS, this::tick);
    }
  }

  private void enter(State next) {
    Check.that(next.ordinal() == state.ordinal() + 1, "a cut would leave out a step");
    state = next;
  }

  private List<Topology.Region> following(boolean theNumber) {
    return regions.stream().filter(it -> statusOf(it).followsNumber() == theNumber).toList();
  }

  private Cuts.Status statusOf(Topology.Region region) {
    return requireNonNull(statuses.get(region.id()));
  }

  private void inEach(List<Topology.Region> asked, Cuts.Step step, Runnable then) {
    int[] left = {asked.size()};
    if (asked.isEmpty()) {
      then.run();
    }
    for (Topology.Region region : asked) {
      ask(
          region,
          step,
          awakeMs + PATIENCE_MS,
          () -> {
            if (--left[0] == 0) {
              then.run();
            }
          });
    }
  }

  private void ask(Topology.Region region, Cuts.Step step, long untilMs, Runnable then) {
    if (hasEnded()) {
      return;
    }
    stores.step(
        region,
        number,
        step,
        result -> {
          switch (result) {
            case Result.Ok<Cuts.Status>(Cuts.Status status) -> answered(region, status, then);
            case Result.Failed<Cuts.Status> it when !it.forGood() && awakeMs < untilMs ->
                loop.scheduleMs(TICK_MS, () -> ask(region, step, untilMs, then));
            case Result.Failed<Cuts.Status> it ->
                lose(region.name() + " failed (" + it.reason() + ")");
          }
        });
  }

  private void answered(Topology.Region region, Cuts.Status status, Runnable then) {
    if (state == State.PINNING && status.latest() != number) {
      lose("another backup began at the same moment");
    } else if (state == State.PINNING
        && requiredColdStarts.get(region.id()) instanceof Long required
        && status.coldStarts() != required) {
      lose("the store of " + region.name() + " had just started again");
    } else if (state == State.HELD && status.coldStarts() != statusOf(region).coldStarts()) {
      lose("the store of " + region.name() + " started again");
    } else if (!hasEnded()) {
      statuses.put(region.id(), status);
      then.run();
    }
  }
}
