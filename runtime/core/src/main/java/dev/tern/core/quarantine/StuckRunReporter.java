package dev.tern.core.quarantine;

import dev.tern.core.ActorId;
import dev.tern.core.call.CallerNames;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells its region of a run that may cost it its life. That needs nothing of the host's
 * loop: call these on another, with that one's network. Every host of the region is told, since the
 * keeper may be the one that is stuck.
 */
public final class StuckRunReporter {
  /** A heap that a stopped run has left full ends its node well within this. */
  private static final long LEAK_SUSPECTED_MS = 30_000;

  private final LongSupplier build;
  private volatile List<Address> hosts = List.of();
  private volatile @Nullable StopReport lastToFillHeap;

  StuckRunReporter(Routes routes, LongSupplier build) {
    this.build = build;
    routes.onChange(() -> hosts = Quarantine.hostsIn(routes));
  }

  /** Bans a method of one actor for everybody, for a run that cannot be stopped. */
  public void condemn(Loop other, Network ofOther, ActorId actor, int method) {
    tellAll(other, ofOther, CallerNames.ANYONE, actor, method);
  }

  /** The same for a run that may yet end. The ban soon lapses, unless this is repeated. */
  public void suspect(Loop other, Network ofOther, ActorId actor, int method) {
    tellAll(other, ofOther, CallerNames.ANYONE_FOR_NOW, actor, method);
  }

  /** Takes back {@link #suspect}. */
  public void pardon(Network ofOther, ActorId actor, int method) {
    String id = suspicionId(actor, method);
    hosts.forEach(it -> ofOther.peer(it).send(new QuarantineMessage.Release(id)));
  }

  /** Whether any run has been stopped for memory. */
  public boolean mayHaveLeaked() {
    return lastToFillHeap != null;
  }

  /**
   * For a node that is ending with a full heap. If a run was stopped for memory just before, its
   * caller is banned at once, with all that he has caused, or his next run would cost the next
   * node. A stop frees nothing that was put in a static field.
   */
  public void blameLeak(Loop other, Network ofOther) {
    StopReport last = lastToFillHeap;
    if (last == null || other.wallMs() - last.wallMs() > LEAK_SUSPECTED_MS) {
      return;
    }
    for (int i = 0; i < StopReportLog.OFFENCES; i++) {
      tellAll(other, ofOther, last.caller(), last.actor(), last.method());
      tellAll(other, ofOther, CallerNames.lettersOf(last.caller()), last.actor(), last.method());
    }
  }

  void noteFilledHeap(StopReport offence) {
    lastToFillHeap = offence;
  }

  String suspicionId(ActorId actor, int method) {
    return new Ban(
            build.getAsLong(), CallerNames.ANYONE_FOR_NOW, actor.type(), method, actor.key(), 0)
        .id();
  }

  private void tellAll(Loop other, Network ofOther, String caller, ActorId actor, int method) {
    StopReport offence =
        new StopReport(
            other.random().nextLong(), build.getAsLong(), caller, actor, method, other.wallMs());
    hosts.forEach(it -> ofOther.peer(it).send(new QuarantineMessage.Fatal(offence)));
  }
}
