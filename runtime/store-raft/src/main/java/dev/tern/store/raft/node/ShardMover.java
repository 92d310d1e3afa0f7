package dev.tern.store.raft.node;

import dev.tern.core.port.Loop;
import dev.tern.core.store.GroupLayout;
import dev.tern.store.raft.adapter.ShardRoutes;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.machine.ShardCustody;
import dev.tern.store.raft.machine.ShardCustody.Phase;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.GroupView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends each shard of the groups that this node leads to where the {@link GroupLayout} has it. */
final class ShardMover {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMover.class);
  private static final int MOVES_AT_ONCE = 4;
  private static final long SETTLE_AGAIN_MS = 50;
  private static final long ASK_AGAIN_MS = 500;

  /** Only what a failed move has left in its target can turn up meanwhile. */
  private static final long REST_MS = 30_000;

  /** A group had nothing to do in a term, and under a layout. */
  private record Rest(long term, GroupLayout layout, long untilMs) {}

  private final Loop loop;
  private final DiskWorkers workers;
  private final ShardRoutes routes;
  private final LocalReplicas holdings;
  private final ShippingService shipping;
  private final int founded;
  private final boolean guest;
  private final Set<Integer> sweeping = new HashSet<>();
  private final Map<Integer, Rest> resting = new HashMap<>();
  private volatile @Nullable String wentBack;

  ShardMover(
      Loop loop,
      DiskWorkers workers,
      ShardRoutes routes,
      LocalReplicas holdings,
      ShippingService shipping,
      StoreSettings settings) {
    this.shipping = shipping;
    this.loop = loop;
    this.workers = workers;
    this.routes = routes;
    this.holdings = holdings;
    founded = settings.groups();
    guest = StoreSettings.siteTermOf(settings.founders()) > 0;
  }

  void round() {
    GroupLayout layout = layout();
    if (layout.open() == founded) {
      return;
    }
    for (GroupView view : holdings.led()) {
      int group = view.group();
      if (holdings.get(group) instanceof LocalReplica local
          && local.servingMachine() instanceof TableMachine machine
          && !(resting.get(group) instanceof Rest it
              && it.term() == view.term()
              && it.layout().equals(layout)
              && loop.millis() < it.untilMs())
          && sweeping.add(group)) {
        Sweep sweep =
            new Sweep(
                new ShardMove.Source(
                    loop, workers, routes, local, machine, group, shipping, this::noteWentBack));
        workers.read(
            loop,
            // A promotion reaches the groups one by one.
            () ->
                guest && !StandbyEntries.isPromoted(machine)
                    ? List.<ShardCustody>of()
                    : ShardCustody.allOf(machine),
            all -> sweep.start(view.term(), all),
            () -> sweeping.remove(group));
      }
    }
  }

  /** What shows that a group has gone back to before a move, or null. Any thread may ask. */
  @Nullable String wentBack() {
    return wentBack;
  }

  /** The shard is then in two groups, so the region must stop. Each new leader finds that again. */
  private void noteWentBack(String seen) {
    if (wentBack == null) {
      wentBack = seen;
      LOG.error("This region's store has gone back in time: {}, and still holds it", seen);
    }
  }

  private GroupLayout layout() {
    return GroupLayout.within(founded, holdings.known().ledger().open());
  }

  /**
   * One pass over a group's shards. A move that fails is not replaced, so the pass soon ends if the
   * group or a peer is in trouble.
   */
  private final class Sweep {
    private final ShardMove.Source source;
    private final List<ShardCustody> left = new ArrayList<>();
    private int running = 1;
    private int moved;

    Sweep(ShardMove.Source source) {
      this.source = source;
    }

    void start(long term, List<ShardCustody> all) {
      GroupLayout layout = layout();
      if (!all.isEmpty() && all.stream().allMatch(it -> isInPlace(it, layout))) {
        resting.put(source.group(), new Rest(term, layout, loop.millis() + REST_MS));
      }
      Map<Integer, List<ShardCustody>> released = new TreeMap<>();
      for (ShardCustody it : all) {
        switch (it.phase()) {
          case HELD -> {
            if (layout.groupOf(it.shard()) > source.group()) {
              left.add(it);
            }
          }
          case LEAVING, SEALED, DISCARDING -> settle(it);
          case RELEASED -> released.computeIfAbsent(it.peer(), _ -> new ArrayList<>()).add(it);
          case ARRIVING, AWAY -> {}
        }
      }
      released.values().forEach(this::discardOnceShipped);
      // So that every target is kept busy, and no shard that cannot move holds up the rest.
      Collections.shuffle(left, loop.random());
      for (int i = 0; i < MOVES_AT_ONCE; i++) {
        moveNext();
      }
      endOne();
    }

    private boolean isInPlace(ShardCustody custody, GroupLayout layout) {
      return custody.phase()
          == (layout.groupOf(custody.shard()) == source.group() ? Phase.HELD : Phase.AWAY);
    }

    private void moveNext() {
      if (left.isEmpty()) {
        return;
      }
      ShardCustody next = left.removeLast();
      running++;
      new ShardMove(
              source,
              next,
              outcome -> {
                if (outcome == null) {
                  settle(next);
                } else {
                  moved++;
                  moveNext();
                }
                endOne();
              })
          .moveTo(layout().groupOf(next.shard()));
    }

    /** One question does for all the shards that one group has taken. A later pass asks again. */
    private void discardOnceShipped(List<ShardCustody> shards) {
      running++;
      new ShardMove(source, shards.getFirst(), _ -> loop.scheduleMs(ASK_AGAIN_MS, this::endOne))
          .awaitStandby(
              () -> {
                for (int i = 0; i < MOVES_AT_ONCE; i++) {
                  discardNext(shards);
                }
                endOne();
              });
    }

    private void discardNext(List<ShardCustody> shards) {
      if (shards.isEmpty()) {
        return;
      }
      running++;
      new ShardMove(
              source,
              shards.removeLast(),
              outcome -> {
                if (outcome != null) {
                  discardNext(shards);
                }
                endOne();
              })
          .discard();
    }

    /** The shard may be sealed, so this goes on for as long as the replica leads. */
    private void settle(ShardCustody custody) {
      running++;
      new ShardMove(
              source,
              custody,
              outcome ->
                  loop.scheduleMs(
                      SETTLE_AGAIN_MS,
                      () -> {
                        if (outcome == null
                            && source.replica().replica().leads()
                            && source.machine().equals(source.replica().servingMachine())) {
                          settle(custody);
                        }
                        endOne();
                      }))
          .settle();
    }

    private void endOne() {
      if (--running == 0) {
        if (moved > 0) {
          LOG.info("{} shards have moved out of {}", moved, GroupView.nameOf(source.group()));
        }
        sweeping.remove(source.group());
      }
    }
  }
}
