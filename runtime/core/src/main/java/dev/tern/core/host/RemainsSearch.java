package dev.tern.core.host;

import dev.tern.api.Instances;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.copy.Copy;
import dev.tern.core.data.ActorRemains;
import dev.tern.core.directory.Topology;
import dev.tern.core.ownership.ErasureMark;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import dev.tern.core.task.StoredTasks;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Looks for what is left of an erased actor in this region's rows, and asks the other regions.
 * Whatever a promise rests on is only reported, and goes when its own time comes.
 */
public final class RemainsSearch {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int MOST_TASKS_NAMED = 20;

  private record RowKind(byte[] prefix, Predicate<Store.Entry> holdsData, String words) {}

  private final Shard shard;
  private final Counterparts counterparts;
  private final CallAttempt attempt;
  private final Runnable eraseCopy;
  private final Topology topology;
  private final RowKind copy;
  private final ArrayDeque<RowKind> unread = new ArrayDeque<>();
  private final List<String> left = new ArrayList<>();
  private final List<ActorRemains> answers = new ArrayList<>();
  private final List<Topology.Region> others;

  RemainsSearch(Shard shard, Counterparts counterparts, CallAttempt attempt, Runnable eraseCopy) {
    this.shard = shard;
    this.counterparts = counterparts;
    this.attempt = attempt;
    this.eraseCopy = eraseCopy;
    this.topology = shard.host().cluster().topology();
    this.others =
        topology.regions().stream()
            .filter(
                it ->
                    !attempt.forwarded()
                        && it.id() != shard.host().cluster().region()
                        && !it.standing().succeeded())
            .toList();
    ActorId actor = attempt.call().actor();
    this.copy =
        new RowKind(
            StoreKeys.image(StoreKeys.Role.COPY, actor),
            it ->
                LiveState.isIn(it.value())
                    || Copy.hasResults(StoredState.load(it.value()).header()),
            "a copy, which is catching up");
    // In the order in which data passes from one kind of row to another.
    for (StoreKeys.Role role : StoreKeys.Role.values()) {
      unread.add(
          new RowKind(
              StoreKeys.outbox(role, actor),
              it -> !onlyLooks() || StoreKeys.isTaskMark(it.key()),
              "unfinished letters, updates or tasks; if they stay, see 'tern letters' and 'tern tasks'"));
    }
    byte[] home = StoreKeys.image(StoreKeys.Role.HOME, actor);
    if (onlyLooks()) {
      unread.add(new RowKind(home, this::wasUsed, "the actor"));
      unread.add(new RowKind(StoreKeys.memories(actor), _ -> true, "outcomes of its calls"));
      return;
    }
    unread.add(new RowKind(home, it -> LiveState.isIn(it.value()), "its state"));
    unread.add(copy);
    for (byte[] prefix : StoreKeys.allOf(actor)) {
      if (!Arrays.equals(prefix, StoreKeys.memories(actor))
          && unread.stream().noneMatch(it -> it.prefix[0] == prefix[0])) {
        unread.add(
            new RowKind(
                prefix,
                StoreKeys.isTrade(prefix) ? ErasureMark::holdsResult : _ -> true,
                "records of recent updates or trades, which expire in about a week at most"));
      }
    }
    unread.add(
        new RowKind(
            StoreKeys.memories(actor),
            ErasureMark::holdsResult,
            "results of recent calls, which expire in half an hour, or at most a week"));
  }

  private boolean onlyLooks() {
    return attempt.call().arguments().length == 0;
  }

  /** A mere query leaves a pointer, or gives a multi-instance actor its sequencer. */
  private boolean wasUsed(Store.Entry home) {
    return attempt.method().type().instances() == Instances.SINGLE
        ? LocationReport.ofHome(home).holdsState()
        : OwnershipHeader.hasAffairs(home.value());
  }

  void start() {
    for (Topology.Region region : others) {
      ActorRemains unknown =
          new ActorRemains(region.id(), 0, List.of(region.name() + " does not answer"));
      if (region.standing().gone()) {
        gather(unknown);
      } else {
        counterparts.ask(
            region.id(),
            attempt,
            answer ->
                gather(
                    answer instanceof Answer.Confirmed it
                        ? ActorRemains.listIn(Objects.requireNonNull(it.result())).getFirst()
                        : unknown));
      }
    }
    shard.afterCommit(this::readNextKind);
  }

  private void readNextKind() {
    if (unread.poll() instanceof RowKind kind) {
      read(kind, kind.prefix);
      return;
    }
    long mark = shard.nextTicket();
    if (!onlyLooks()) {
      ActorId actor = attempt.call().actor();
      shard.outcomes().keepErasure(StoreKeys.erasure(actor), attempt.call().arguments());
      shard.put(StoreKeys.erasureMark(), new Output().writeLong(mark).toBytes());
    }
    shard.afterCommit(() -> gather(new ActorRemains(shard.host().cluster().region(), mark, left)));
  }

  private void read(RowKind kind, byte[] from) {
    shard.scanInTurn(
        from,
        StoreKeys.beyond(kind.prefix),
        PAGE_BYTES,
        page -> {
          if (page.entries().stream().anyMatch(kind.holdsData)) {
            found(kind);
            nameTasksIn(page.entries());
            readNextKind();
          } else if (page.more()) {
            read(kind, StoreKeys.after(page.entries().getLast().key()));
          } else {
            readNextKind();
          }
        });
  }

  /** One may sleep for weeks, and is not listed meanwhile. */
  private void nameTasksIn(List<Store.Entry> rows) {
    rows.stream()
        .flatMap(it -> StoredTasks.in(attempt.call().actor(), it))
        .limit(MOST_TASKS_NAMED)
        .map(
            it ->
                "%s has the task %s, which began at %s and goes on to its end; 'tern tasks drop %2$s' would leave it half done"
                    .formatted(regionName(), it.id(), Instant.ofEpochMilli(it.beganWallMs())))
        .forEach(left::add);
  }

  private String regionName() {
    return Objects.requireNonNull(topology.region(shard.host().cluster().region())).name();
  }

  private void found(RowKind kind) {
    left.add(regionName() + " has " + kind.words);
    if (kind.equals(copy)) {
      eraseCopy.run();
    }
  }

  private void gather(ActorRemains remains) {
    answers.add(remains);
    if (answers.size() > others.size()) {
      attempt.answer(new Answer.Confirmed(0, ActorRemains.toResult(answers)));
    }
  }
}
