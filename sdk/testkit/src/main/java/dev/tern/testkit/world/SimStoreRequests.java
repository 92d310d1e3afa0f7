package dev.tern.testkit.world;

import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Result;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One loop's requests to its region's storage, and all that can happen on the way there and back. A
 * request that has left takes effect even if its sender dies.
 */
final class SimStoreRequests {
  static final long TIMEOUT_NANOS = 1500 * World.MS;

  private final World world;
  private final SimLinks links;
  private final SimProcess caller;
  private final SimStore store;

  /** The store whose nodes pass the requests on, which is as a rule the same. */
  private final SimStore firstStop;

  private long lastSentNanos = -1;
  private long lastArrivalNanos;

  SimStoreRequests(World world, SimLinks links, SimProcess caller, SimStore store) {
    this(world, links, caller, store, store);
  }

  SimStoreRequests(
      World world, SimLinks links, SimProcess caller, SimStore firstStop, SimStore store) {
    this.firstStop = firstStop;
    this.world = world;
    this.links = links;
    this.caller = caller;
    this.store = store;
  }

  long cutHeard() {
    return caller.cutNumber().get();
  }

  /**
   * Carries out a request, which spends about {@code workNanos} before its effect and as long
   * after.
   */
  <T> void run(
      Supplier<String> what, long workNanos, Supplier<Result<T>> effect, Consumer<Result<T>> done) {
    if (store.isDatabase()) {
      exchange(what, workNanos, effect, done);
      return;
    }
    // Both ways bear the number of the cut, as between any two nodes.
    CutNumber ofStore = store.process().cutNumber();
    long[] borne = {caller.cutNumber().get()};
    exchange(
        what,
        workNanos,
        () -> {
          ofStore.raiseTo(borne[0]);
          Result<T> result = effect.get();
          borne[0] = ofStore.get();
          return result;
        },
        result -> {
          if (result instanceof Result.Ok) {
            caller.cutNumber().raiseTo(borne[0]);
          }
          done.accept(result);
        });
  }

  private <T> void exchange(
      Supplier<String> what, long workNanos, Supplier<Result<T>> effect, Consumer<Result<T>> done) {
    long timeoutAtNanos = caller.nowNanos() + TIMEOUT_NANOS;
    FaultRates mishaps = links.mishaps();
    if (!reachable() || world.chance(mishaps.storeFails())) {
      fail("store: request failed", what, done);
      return;
    }
    if (caller.nowNanos() != lastSentNanos) {
      lastSentNanos = caller.nowNanos();
      lastArrivalNanos = Math.max(lastArrivalNanos, lastSentNanos + hopNanos() + workNanos);
    }
    long arrivalNanos = lastArrivalNanos;
    if (arrivalNanos >= timeoutAtNanos || world.chance(mishaps.storeLandsLate())) {
      fail("store: request lands after its failure", what, done);
      world.after(
          arrivalNanos - world.nanos() + world.random().nextLong(5000 * World.MS),
          () -> apply(what, effect));
      return;
    }
    boolean hidden = world.chance(mishaps.storeHidesSuccess());
    world.after(
        arrivalNanos - world.nanos(),
        () -> {
          Result<T> result = apply(what, effect);
          if (hidden
              || !links.passes(store.process(), firstStop.process())
              || !links.passes(firstStop.process(), caller)) {
            fail("store: success reported as failure", what, done);
          } else {
            caller.at(world.nanos() + hopNanos() + workNanos, () -> done.accept(result));
          }
        });
  }

  /** Carries out a request that changes nothing, and that the store answers when it likes. */
  <T> void poll(
      Supplier<String> what, Consumer<Consumer<Result<T>>> serve, Consumer<Result<T>> done) {
    if (!store.reachableFrom(caller) || world.chance(links.mishaps().storeFails())) {
      fail("store: request failed", what, done);
      return;
    }
    Consumer<Result<T>> answer =
        result -> {
          world.trace(() -> caller + " " + what.get() + " => " + result);
          caller.at(world.nanos() + hopNanos(), () -> done.accept(result));
        };
    world.after(hopNanos(), () -> serve.accept(answer));
  }

  /** Reports a failure, at once as a declined connection does, or only after a wait. */
  <T> void fail(String mishap, Supplier<String> what, Consumer<Result<T>> done) {
    world.count(mishap);
    world.trace(() -> caller + " " + mishap + ": " + what.get());
    long waitNanos =
        world
            .random()
            .nextLong(World.MS, world.random().nextBoolean() ? 20 * World.MS : TIMEOUT_NANOS);
    caller.at(world.nanos() + waitNanos, () -> done.accept(new Result.Failed<>(mishap)));
  }

  private <T> Result<T> apply(Supplier<String> what, Supplier<Result<T>> effect) {
    Result<T> result = effect.get();
    world.trace(() -> caller + " " + what.get() + " => " + TraceText.result(result));
    return result;
  }

  private boolean reachable() {
    return firstStop.reachableFrom(caller)
        && (firstStop.equals(store) || store.reachableFrom(firstStop.process()));
  }

  private long hopNanos() {
    long onwardNanos =
        firstStop.equals(store) ? 0 : links.distanceNanos(firstStop.process(), store.process());
    return links.delayNanos(links.distanceNanos(caller, firstStop.process()) + onwardNanos);
  }
}
