package dev.tern.testkit.simulation;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the attempts that clients make at writes, as a proxy might, and delivers them again once
 * their outcomes have been forgotten.
 */
final class HeldAttempts {
  private static final int MOST_DELIVERED = 200;
  private static final int MOST_NODES_AWAKE = 4;
  private static final long HOUR_MS = 3_600_000;

  /** Longer than outcomes are kept. */
  private static final long LULL_MS = 22 * 60_000;

  /** Time for the region to form again, and for each shard to sweep. */
  private static final long AWAKE_MS = 9000;

  private record Held(String region, Call call) {}

  private final SimCluster cluster;
  private final World world;
  private final List<Held> held = new ArrayList<>();

  HeldAttempts(SimCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
  }

  void sent(SimProcess from, Call call) {
    int type = call.actor().type();
    if (from.role() == SimProcess.Role.CLIENT
        && !call.id().equals(CallId.NONE)
        && (type == SingleProbeType.INSTANCE.id() || type == MultiProbeType.INSTANCE.id())) {
      held.add(new Held(from.region(), call));
    }
  }

  /**
   * Lets the outcomes be forgotten, in some runs while every clock is hours ahead, and delivers the
   * attempts. Each is a repeat of one that was made before the wait began.
   *
   * @param update has every actor updated, which is when it forgets its clients
   */
  void deliverLate(List<SimClient> clients, Runnable update) {
    world.trace(() -> "PHASE deliver held attempts");
    Held last = held.getLast();
    long errorMs = world.random().nextBoolean() ? 0 : world.random().nextLong(1, 6) * HOUR_MS;
    if (errorMs > 0) {
      stepClocks(errorMs);
      update.run();
    }
    List<Held> due = List.copyOf(held);
    // A sequencer's keys go only after several sweeps that reach the other regions. Those that are
    // overdue do not, and only a small cluster is cheap to keep awake.
    boolean staysAwake = cluster.nodes().size() <= MOST_NODES_AWAKE && cluster.regions().size() > 1;
    if (staysAwake) {
      world.runForMs(HOUR_MS);
    } else {
      for (int lulls = world.random().nextInt(1, 4); lulls > 0; lulls--) {
        rest(LULL_MS);
      }
    }
    update.run();
    if (errorMs > 0) {
      world.count("clocks set back after outcomes were forgotten");
      stepClocks(-errorMs);
    }
    if (staysAwake) {
      deliverInACut(last, clients);
    }
    for (int i = Math.min(due.size(), MOST_DELIVERED); i > 0; i--) {
      deliver(due.get(world.random().nextInt(due.size())), clients);
      world.runForMs(10);
    }
    // The last before the wait goes through every client.
    for (SimClient client : clients) {
      deliver(last, List.of(client));
    }
    world.runForMs(3000);
  }

  /** No tag is there twice, and none whose update was rejected. */
  static void check(List<Long> log, List<Operation> operations) {
    Set<Long> tags = new HashSet<>();
    for (long tag : log) {
      if (!tags.add(tag)) {
        throw new Violation("AtMostOnce", "a held attempt applied " + tag + " again: " + log);
      }
    }
    for (Operation it : operations) {
      if (it.intent() instanceof Intent.Append append
          && !it.heard().isEmpty()
          && it.heard().getLast().answer() instanceof Answer.Rejected
          && tags.contains(append.tag())) {
        throw new Violation("AtMostOnce", "a held attempt applied what was rejected: " + it);
      }
    }
  }

  /** A key may come through any region, and then has no place in a stream. */
  private void deliver(Held it, List<SimClient> clients) {
    SimClient client = clients.get(world.random().nextInt(clients.size()));
    Call call = it.call();
    if (call.id().named()) {
      client.deliver(
          new Call(
                  call.ticket(),
                  call.actor(),
                  call.method(),
                  call.id(),
                  0,
                  call.view(),
                  call.ifVersion(),
                  call.moveHere(),
                  call.arguments())
              .withBornMs(call.bornMs()));
    } else {
      clients.stream()
          .filter(local -> local.region().name().equals(it.region()))
          .findFirst()
          .ifPresent(local -> local.deliver(call));
    }
  }

  /** A copy that has had no push has no keys to doubt, and leaves an old one to the sequencer. */
  private void deliverInACut(Held it, List<SimClient> clients) {
    SimLinks.Cut apart = (from, to) -> !from.region().equals(to.region());
    cluster.links().add(apart);
    world.runForMs(2000);
    clients.forEach(client -> deliver(it, List.of(client)));
    world.runForMs(2000);
    cluster.links().remove(apart);
    world.runForMs(AWAKE_MS);
  }

  private void stepClocks(long byMs) {
    cluster.nodes().forEach(node -> node.process().stepWallClock(byMs));
    world.runForMs(1000);
    rest(2 * 60_000);
  }

  private void rest(long ms) {
    cluster.nodes().forEach(node -> node.process().pause(ms));
    world.runForMs(ms + AWAKE_MS);
  }
}
