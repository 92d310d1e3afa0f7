package dev.tern.core.standby;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;

/**
 * Has the topology count a store's new groups, which may take no shard until it does. So every
 * promotion asks every group that has a shard. Where there is a standby, they are listed only once
 * its holders have them, and it stays ready throughout.
 */
public final class GroupListing {
  private final Shipping shipping;
  private final Directory directory;
  private final int founded;
  private boolean busy;

  public GroupListing(Shipping shipping, Directory directory, int founded) {
    this.shipping = shipping;
    this.directory = directory;
    this.founded = founded;
  }

  /** Whether a region's store on disks with so many promotions behind them may add groups. */
  public static boolean mayGrow(Topology topology, int region, int siteTerm) {
    return topology.is(region, Topology.Standing.ACTIVE)
        && topology.standby(region).siteTerm() == siteTerm
        && !topology.standby(region).retires(siteTerm);
  }

  /** Makes one attempt, unless one is under way. A later topology shows whether it has worked. */
  public void attempt(Topology known, int region, int groups) {
    Standby plan = known.standby(region);
    int listed = Math.max(founded, plan.grownTo());
    if (!busy
        && listed < groups
        && plan.successor() == 0
        && mayGrow(known, region, shipping.siteTerm())
        && known.region(region) instanceof Topology.Region own) {
      busy = true;
      Topology next = known.with(own.with(plan.withGroups(groups)));
      ifHeld(plan, listed, groups, () -> directory.propose(next, _ -> busy = false));
    }
  }

  private void ifHeld(Standby plan, int group, int groups, Runnable then) {
    if (group == groups || plan.region() == 0) {
      then.run();
      return;
    }
    shipping.progress(
        group,
        LogVector.NONE,
        result -> {
          if (result instanceof Result.Ok<ShippingProgress>(ShippingProgress it)
              && it.revision() == plan.revision()
              && it.state() == ShippingProgress.State.TO_STANDBY
              && (it.spareAnswers() || !plan.hasSpare())) {
            ifHeld(plan, group + 1, groups, then);
          } else {
            busy = false;
          }
        });
  }
}
