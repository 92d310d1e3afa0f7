package dev.tern.core.copy;

import dev.tern.core.activation.Activation;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds a copy's calls, briefly and in order, until it is fit to answer them. They wait for a cold
 * copy's first push; for the store or the region to say that the epoch is still this host's; and
 * after a lull for the shard's clock to be saved, or a new receipt would seem as old as the lull.
 */
final class Anteroom {
  private static final int CLOCK_WAIT_MS = 250;

  private final Shard shard;
  private final Activation activation;
  private final Subscription subscription;
  private final Consumer<Attempt> serve;
  private final List<Attempt> held = new ArrayList<>();
  private boolean checkingFence;
  private boolean savingClock;
  private long clockAwaitedUntilMs = Long.MIN_VALUE;

  Anteroom(Shard shard, Activation activation, Subscription subscription, Consumer<Attempt> serve) {
    this.shard = shard;
    this.activation = activation;
    this.subscription = subscription;
    this.serve = serve;
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  void enter(Attempt attempt) {
    if (!attempt.isQuery() && !savingClock && shard.clock().pastSlack()) {
      savingClock = true;
      clockAwaitedUntilMs = shard.site().loop().millis() + CLOCK_WAIT_MS;
      shard.confirmClock(activation.pinned(this::clockSaved));
    }
    if (held.isEmpty() && !worthWaiting()) {
      serve.accept(attempt);
      return;
    }
    held.add(attempt);
    if (!checkingFence && !shard.tenure().uncontested()) {
      checkingFence = true;
      shard.afterCommit(activation.pinned(this::fenceChecked));
    }
  }

  /** Lets the calls go on, if there is no longer a reason to hold them. */
  void thaw() {
    if (!held.isEmpty() && !worthWaiting()) {
      shard.site().stats().add(Stats.Event.COLD_COPY_SERVED, subscription.current() ? 0 : 1);
      shard.site().stats().add(Stats.Event.SERVED_ON_PEERS_WORD, checkingFence ? 1 : 0);
      held.forEach(serve);
      held.clear();
    } else if (!held.isEmpty() && held.getFirst().answered()) {
      held.removeIf(Attempt::answered);
    }
  }

  private void fenceChecked() {
    checkingFence = false;
    thaw();
  }

  private void clockSaved() {
    savingClock = false;
    thaw();
  }

  private boolean worthWaiting() {
    return !shard.tenure().uncontested()
        || subscription.worthWaiting()
        || (savingClock && shard.site().loop().millis() < clockAwaitedUntilMs);
  }
}
