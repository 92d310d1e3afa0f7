package dev.tern.core.standby;

import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows that this site still speaks for its region, while its {@link StandbyGate} is shut. A gate
 * that opens shows the same in passing, but needs a holder with room.
 *
 * <p>A holder of each group must have been found to be of that group's history, so the store has
 * not gone back behind it. And the directory must then say that no promotion has begun, so no other
 * site has served the region.
 */
public final class SiteCheck {
  private static final int MOST_WAITING = 1 << 14;

  private final Store store;
  private final Directory directory;
  private final Routes routes;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean checking;

  public SiteCheck(Store store, Directory directory, Routes routes) {
    this.store = store;
    this.directory = directory;
    this.routes = routes;
  }

  /** Runs an output if a check that begins after this call passes. It must rest on no commit. */
  public void ifCurrent(Runnable output) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(output);
    }
    begin();
  }

  private void begin() {
    if (!checking && !waiting.isEmpty() && store.shipping() instanceof Shipping shipping) {
      List<Runnable> outputs = waiting;
      waiting = new ArrayList<>();
      checking = true;
      askLeader(shipping, 0, outputs);
    }
  }

  private void askLeader(Shipping shipping, int group, List<Runnable> outputs) {
    if (group >= routes.topology().standby(routes.region()).allGroups()) {
      askDirectory(shipping, outputs);
      return;
    }
    shipping.progress(
        group,
        LogVector.NONE,
        result -> {
          if (result instanceof Result.Ok<ShippingProgress>(ShippingProgress it)
              && it.holderAgrees()) {
            askLeader(shipping, group + 1, outputs);
          } else {
            end();
          }
        });
  }

  /** Only a proposal is answered with the latest. This one changes nothing. */
  private void askDirectory(Shipping shipping, List<Runnable> outputs) {
    directory.propose(
        routes.topology(),
        result -> {
          if (result instanceof Result.Ok<Topology>(Topology latest)
              && !latest.gone(routes.region())
              && !latest.standby(routes.region()).retires(shipping.siteTerm())) {
            outputs.forEach(Runnable::run);
          }
          end();
        });
  }

  private void end() {
    checking = false;
    begin();
  }
}
