package dev.tern.core.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;

/**
 * One host's hold on its region's lease. It renews it with an empty commit: once that is safe, no
 * standby can have been sealed for a promotion before the commit was sent.
 *
 * <p>A lease lets a region be promoted when nothing can reach its machines. It is off by default,
 * because a region that is only cut off then stops confirming, and because it rests on clocks. Turn
 * it on if no command can power a lost site off. See journal/standby.md.
 */
public final class RegionLease {
  private static final int RENEW_EVERY_MS = 1000;

  private final Loop loop;
  private final Store store;
  private final StandbyGate gate;
  private long renewedAtMs = Long.MIN_VALUE / 2;
  private int renewals;
  private boolean renewing;

  public RegionLease(Loop loop, Store store, StandbyGate gate) {
    this.loop = loop;
    this.store = store;
    this.gate = gate;
  }

  /** Says that the topology has changed. */
  public void wake() {
    if (!renewing) {
      renew();
    }
  }

  public boolean hasRunOut() {
    long termMs = 1000L * gate.plan().lease().seconds();
    return termMs != 0 && loop.millis() - renewedAtMs >= termMs;
  }

  /** The store's answer to a commit or a fence check, which counts only while the lease lasts. */
  public Result<int[]> admit(Result<int[]> answer) {
    return answer instanceof Result.Ok && hasRunOut()
        ? new Result.Failed<>("the region's lease has run out")
        : answer;
  }

  private void renew() {
    renewing = gate.plan().lease().seconds() > 0;
    if (!renewing) {
      return;
    }
    loop.scheduleMs(RENEW_EVERY_MS, this::renew);
    long sentAtMs = loop.millis();
    store.commit(
        Math.floorMod(renewals++, store.groups()),
        Commit.empty(),
        result -> {
          if (result instanceof Result.Ok) {
            gate.whenSafe(() -> renewedAtMs = Math.max(renewedAtMs, sentAtMs), () -> {});
          }
        });
  }
}
