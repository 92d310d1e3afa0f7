package dev.tern.simulator.store;

import static java.util.Objects.requireNonNull;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.StoppedStore;
import dev.tern.recovery.DiskContents;
import dev.tern.recovery.LeftoverShipping;
import dev.tern.recovery.RestoreAccount;
import dev.tern.store.raft.node.StoppedLogs;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Runs an operator's command on the disks that are left of a region, and judges it by those disks:
 * each confirmed write that they hold is kept, or the command refuses and changes nothing.
 *
 * @param powerLost whether the files may end in torn entries, whose bytes prove nothing
 * @param settledNanos the standby itself has had all that was confirmed before this
 */
record LastCopiesJudge(
    StoreCluster cluster,
    StoreOperator operator,
    StoreStandby holders,
    boolean powerLost,
    long settledNanos) {
  void judge(List<StoreMachine> left) throws IOException {
    World world = cluster.world;
    boolean damaged = world.chance(0.1);
    if (damaged) {
      new DiskFaults(cluster).rot(left.getFirst(), "shards-0/log/");
    }
    LeftDisks disks = new LeftDisks(cluster, left);
    disks.dropReplicas(world.chance(0.4) && holders.plan().allGroups() > 1 ? 0.35 : 0);
    Set<Long> inFiles = powerLost || damaged ? Set.of() : confirmedInFiles(disks);
    Set<Long> yielded;
    DiskContents contents;
    try (StoppedStore store = disks.open()) {
      yielded = confirmed(writesOf(store));
      contents = DiskContents.of(store);
    }
    requireKept(inShardsNotMissing(inFiles, contents), yielded, "a backup of the stopped disks");
    if (world.chance(0.15) || !promote(disks, yielded)) {
      restore(contents);
    }
  }

  /** Returns false if it was refused, and the operator takes the way that the refusal names. */
  private boolean promote(LeftDisks disks, Set<Long> yielded) throws IOException {
    World world = cluster.world;
    try (StoppedLogs logs = disks.openLogs()) {
      if (logs == null) {
        return false;
      }
      Supplier<LeftoverShipping> shipping =
          () -> new LeftoverShipping(holders.plan(), holders.link(), logs::of);
      // What the region sent last may still be on its way.
      world.runForMs(1_000);
      List<StandbyHeader> before = headers();
      boolean fallsShort = !await(() -> shipping.get().findShortfalls()).isEmpty();
      List<StandbyHeader> after = headers();
      require(
          after.equals(before),
          "the account of a promotion changed %s to %s".formatted(before, after));
      world.count(fallsShort ? "copies: a promotion was refused" : "copies: a promotion kept all");
      if (fallsShort && world.chance(0.5)) {
        await(() -> shipping.get().emptySpare());
        try (StoppedStore copy = new LeftDisks(cluster, holders.standby.machines).open()) {
          requireKept(
              confirmedBy(holders.storedAsOfNanos()),
              writesOf(copy),
              "the standby of a region that was lost for its disks' sake");
        }
        return false;
      }
      holders.beginPromotion();
      for (int runs = world.chance(0.3) ? 2 : 1; runs > 0; runs--) {
        long taken =
            await(
                () ->
                    shipping
                        .get()
                        .ship(
                            it ->
                                require(
                                    fallsShort || it.isEmpty(),
                                    "a promotion was refused after its fence")));
        world.count(
            taken > 0 ? "copies: the standby took entries" : "copies: the standby took nothing");
      }
      holders.takeOver();
      Set<Long> served;
      try (StoppedStore promoted = new LeftDisks(cluster, holders.standby.machines).open()) {
        served = writesOf(promoted);
      }
      requireKept(fallsShort ? Set.of() : yielded, served, "the promoted store");
      requireKept(
          confirmedBy(holders.storedAsOfNanos()),
          served,
          "the promoted store, of what was shipped,");
      requireCauses(served);
    }
    holders.serve();
    long sinceNanos = world.nanos();
    operator.require(
        "the promoted store confirmed nothing", () -> {}, () -> cluster.hasConfirmed(sinceNanos));
    return true;
  }

  /** The standby is copied from some of its nodes, and given with the disks, in either order. */
  private void restore(DiskContents own) throws IOException {
    World world = cluster.world;
    List<StoreMachine> nodes = holders.standby.machines;
    await(() -> new LeftoverShipping(holders.plan(), holders.link(), _ -> List.of()).emptySpare());
    if (world.chance(0.5)) {
      for (int group = 0; group < holders.plan().allGroups(); group++) {
        int sealed = group;
        await(() -> headerOf(holders.plan().region(), sealed, new StandbyRequest.Seal()));
      }
    }
    boolean whole = world.chance(0.5);
    LeftDisks disks = new LeftDisks(cluster, whole ? nodes : List.of(cluster.any(nodes)));
    disks.dropReplicas(whole ? 0 : 0.3);
    Set<Long> copied;
    DiskContents copy;
    try (StoppedStore store = disks.open()) {
      copied = writesOf(store);
      copy = DiskContents.of(store);
    }
    requireKept(inShardsNotMissing(confirmedInFiles(disks), copy), copied, "a copy of the standby");
    require(!whole || copy.missing().isEmpty(), "the whole standby lacks " + copy.missing());

    Topology.Region lost = StoreStandby.own(holders.topology());
    List<RestoreAccount.StoppedSource> sources = new ArrayList<>();
    sources.add(new RestoreAccount.StoppedSource(Path.of("standby"), lost.id(), copy));
    sources.add(new RestoreAccount.StoppedSource(Path.of("disks"), lost.id(), own));
    Collections.shuffle(sources, world.random());
    if (RestoreAccount.objections(holders.topology(), lost, sources, Set.of()).isEmpty()) {
      world.count("copies: a restore went on");
      requireKept(
          confirmedBy(Math.max(settledNanos, holders.storedAsOfNanos())),
          copied,
          "a copy of the standby that a restore took for whole");
    } else {
      world.count("copies: a restore was refused");
      require(
          !whole || !copy.cutShort().isEmpty(), "a restore refused a whole copy of the standby");
    }
  }

  /** No write may be served without those that led to it, in whichever group. */
  private void requireCauses(Set<Long> served) {
    List<AskedWrite> lost =
        cluster.writes.values().stream()
            .filter(it -> it.isConfirmed() && !served.contains(it.id()))
            .toList();
    for (long id : served) {
      AskedWrite effect = requireNonNull(cluster.writes.get(id));
      for (AskedWrite cause : lost) {
        if (effect.restsOn(cause)) {
          throw new Violation(
              "CutIsWhole",
              "the promoted store has %s without %s".formatted(name(effect), name(cause)));
        }
      }
    }
  }

  private Set<Long> confirmedInFiles(LeftDisks disks) throws IOException {
    List<Set<Long>> groups = new ArrayList<>();
    for (int group = 0; group < GroupLayout.MOST_GROUPS; group++) {
      groups.add(disks.writesInFiles(group));
    }
    return where(it -> it.isConfirmed() && groups.get(it.group()).contains(it.id()));
  }

  private Set<Long> inShardsNotMissing(Set<Long> writes, DiskContents contents) {
    return where(it -> writes.contains(it.id()) && !contents.missing().contains(it.shard()));
  }

  private Set<Long> confirmed(Set<Long> writes) {
    return where(it -> it.isConfirmed() && writes.contains(it.id()));
  }

  private Set<Long> confirmedBy(long nanos) {
    return where(it -> it.confirmedNanos() < nanos);
  }

  private Set<Long> where(Predicate<AskedWrite> test) {
    return cluster.writes.values().stream()
        .filter(test)
        .map(AskedWrite::id)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private Set<Long> writesOf(StoppedStore store) {
    Set<Long> found = new TreeSet<>();
    for (int shard : cluster.shape.shards()) {
      Stream.concat(Stream.of(store.entries(shard)), store.rivals(shard).stream())
          .flatMapToLong(
              it -> Arrays.stream(StoreClient.writesIn(StoppedStore.valueIn(it, StoreClient.KEY))))
          .forEach(found::add);
    }
    return found;
  }

  private List<StandbyHeader> headers() {
    Standby plan = holders.plan();
    List<StandbyHeader> all = new ArrayList<>();
    for (int holder :
        plan.hasSpare() ? List.of(plan.region(), plan.spare()) : List.of(plan.region())) {
      for (int group = 0; group < plan.allGroups(); group++) {
        int asked = group;
        // The answer to an Ask may not show all that is settled.
        all.add(await(() -> headerOf(holder, asked, new StandbyRequest.ReadTail(0))));
      }
    }
    return all;
  }

  private CompletableFuture<StandbyHeader> headerOf(int holder, int group, StandbyRequest request) {
    CompletableFuture<StandbyHeader> header = new CompletableFuture<>();
    holders
        .link()
        .request(
            holder,
            group,
            request,
            result -> {
              if (result instanceof Result.Ok<StandbyReply>(StandbyReply it)) {
                header.complete(it.header());
              } else {
                header.completeExceptionally(new IOException(result.toString()));
              }
            });
    return header;
  }

  /** Repeats an attempt that finds no leader, as the commands do. */
  private <T> T await(Supplier<CompletableFuture<T>> attempt) {
    for (int left = 100; ; left--) {
      CompletableFuture<T> outcome = attempt.get();
      require(cluster.world.runUntil(outcome::isDone, 60_000), "a command hangs");
      if (!outcome.isCompletedExceptionally()) {
        return outcome.join();
      } else if (outcome.exceptionNow() instanceof Violation broken) {
        throw broken;
      }
      require(left > 0, "a command keeps failing: " + outcome.exceptionNow());
      cluster.world.runForMs(250);
    }
  }

  private void requireKept(Set<Long> held, Set<Long> kept, String by) {
    List<String> lost =
        held.stream()
            .filter(it -> !kept.contains(it))
            .map(it -> name(requireNonNull(cluster.writes.get(it))))
            .toList();
    require(
        lost.isEmpty(),
        "%s lacks %d of %d confirmed writes, as %s"
            .formatted(by, lost.size(), held.size(), lost.stream().limit(3).toList()));
  }

  private static String name(AskedWrite write) {
    return "write %d of shard %d from %d ms"
        .formatted((int) write.id(), write.shard(), write.askedNanos() / World.MS);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation("LastCopiesAreKept", otherwise);
    }
  }
}
