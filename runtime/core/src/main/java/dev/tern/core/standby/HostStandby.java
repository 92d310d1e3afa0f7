package dev.tern.core.standby;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One host's dealings with its region's standby, and which of its actors must survive there. */
public final class HostStandby {
  private static final Answer NO_STANDBY =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this call is marked @Survives(REGION), and its region has no standby; see 'tern status'");

  private static final Answer STANDBY_AWAY =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this call is marked @Survives(REGION), and its region's standby is out of reach or not yet filled; try again");

  private static final Answer NEVER_A_STANDBY =
      new Answer.Rejected(
          "this class is marked @Survives(REGION), and the actor's region is on PostgreSQL, which has no standby; create it in another",
          false);

  private final Cluster cluster;
  private final Store store;
  private final StandbyGate gate;
  private final RegionLease lease;
  private final SiteCheck site;
  private final StandbyKeeper keeper;
  private final IntSet markedShared = new IntArraySet();
  private final IntSet markedWhole = new IntArraySet();

  public HostStandby(
      Loop loop,
      Store store,
      Directory directory,
      Cluster cluster,
      Catalog catalog,
      ByteBudget held) {
    this.cluster = cluster;
    this.store = store;
    this.gate = new StandbyGate(loop, store, cluster, held);
    this.lease = new RegionLease(loop, store, gate);
    this.site = new SiteCheck(store, directory, cluster);
    cluster.onChange(lease::wake);
    boolean anyMarked =
        catalog.types().stream()
            .flatMap(it -> it.methods().stream())
            .anyMatch(ActorMethod::survivesRegion);
    this.keeper = new StandbyKeeper(loop, store, directory, cluster, gate, anyMarked);
    cluster.onChange(keeper::wake);
    for (ActorType<?> type : catalog.types()) {
      if (type.survivesRegionAsAWhole()) {
        markedWhole.add(type.id());
        if (type.instances() == Instances.MULTI) {
          markedShared.add(type.id());
        }
      }
    }
  }

  public StandbyGate gate() {
    return gate;
  }

  public RegionLease lease() {
    return lease;
  }

  /** Takes the latest measure of the regions by their ids, for the placing of the standby. */
  public void noteSizes(Map<Integer, RegionSize> sizes) {
    keeper.noteSizes(sizes);
  }

  public SiteCheck site() {
    return site;
  }

  /** Whether it is a multi-instance actor whose order no copy may be told before it survives. */
  public boolean orderMustSurvive(ActorId actor) {
    return !markedShared.isEmpty()
        && markedShared.contains(actor.type())
        && store.shipping() != null
        && !goesWithout();
  }

  /** The verdict on each update of such an actor, if this region can never have a standby. */
  public @Nullable Answer verdictOnAllOf(ActorId actor) {
    return markedShared.contains(actor.type()) && store.shipping() == null ? NEVER_A_STANDBY : null;
  }

  /** Whether no standby is to come. Updates that were accepted earlier then wait for none. */
  private boolean goesWithout() {
    Topology topology = cluster.topology();
    Standby plan = topology.standby(cluster.region());
    if (plan.term() == 0 || plan.region() != 0) {
      return false;
    }
    return plan.turnedOff()
        || topology.regions().stream()
            .noneMatch(
                it -> it.runsAtHome() && it.id() != cluster.region() && it.id() != plan.site());
  }

  /** Whether its queries show only what survives. */
  public boolean viewsMustSurvive(ActorId actor) {
    return !markedWhole.isEmpty() && markedWhole.contains(actor.type());
  }

  /** Null unless a marked call could never be confirmed, wherever its actor is. */
  public @Nullable Answer objectionTo(ActorMethod method) {
    return !markedShared.isEmpty()
            && markedShared.contains(method.type().id())
            && method.survivesRegion()
            && (gate.plan().phase() == Standby.Phase.OFF || goesWithout())
        ? NO_STANDBY
        : null;
  }

  /** Null if what is committed here now is likely to survive in time. */
  public @Nullable Answer trouble() {
    if (gate.plan().region() == 0) {
      return NO_STANDBY;
    }
    return gate.plan().phase() != Standby.Phase.READY || gate.stalled() ? STANDBY_AWAY : null;
  }
}
