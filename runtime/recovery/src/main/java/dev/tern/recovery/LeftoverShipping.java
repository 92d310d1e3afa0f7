package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.standby.StandbyTakeover;
import dev.tern.core.store.LogVector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to account for a region's stopped disks against its standby and its spare, or to give
 * the standby what they hold. It may be cut short, repeated, or run beside another promotion.
 */
public final class LeftoverShipping {
  /** A connection may have timed out while this loop read the disks, which must not begin anew. */
  private static final int TRIES = 3;

  /**
   * How the holders of one group stand.
   *
   * @param held the last entry that either has
   */
  private record Holders(int group, StandbyHeader standby, LogPoint held) {}

  /** The same, with what is to follow. */
  private record Group(Holders holders, LeftoverPlan left) {}

  private final Standby plan;
  private final StandbyLink link;
  private final IntFunction<List<LeftoverLog>> logs;

  /**
   * @param logs for each store group, those of the replicas that are left, the furthest first
   */
  public LeftoverShipping(Standby plan, StandbyLink link, IntFunction<List<LeftoverLog>> logs) {
    this.plan = plan;
    this.link = link;
    this.logs = logs;
  }

  /** The groups of which a promotion would lose updates that the disks hold. It changes nothing. */
  public CompletableFuture<List<Integer>> findShortfalls() {
    return survey(new StandbyRequest.Ask()).thenCompose(this::shortfallsOf);
  }

  /**
   * The old site must be fenced by now, and the directory must say that it is being promoted.
   *
   * @param check is told the shortfalls before the standby is changed, and may throw
   * @return how many entries the standby took from the disks
   */
  public CompletableFuture<Long> ship(Consumer<List<Integer>> check) {
    // A spare that took more could have them added behind a tail that they do not follow.
    return survey(new StandbyRequest.Seal())
        .thenCompose(
            groups ->
                shortfallsOf(groups)
                    .thenAccept(check)
                    .thenCompose(_ -> ShardSweep.together(groups, this::ship)))
        .thenApply(each -> each.stream().mapToLong(it -> it).sum());
  }

  /**
   * Gives the standby all that only the spare holds, and nothing of the disks. A copy of it then
   * has all that a promotion without them would have kept.
   */
  public CompletableFuture<Void> emptySpare() {
    return ShardSweep.together(allGroups(), this::emptySpare).thenAccept(_ -> {});
  }

  /** The same for one group. Only a promotion adds to a standby that is sealed. */
  CompletableFuture<Void> emptySpare(int group) {
    return askHolders(group, new StandbyRequest.Ask())
        .thenCompose(
            it ->
                it.standby().sealed() && plan.phase() != Standby.Phase.PROMOTING
                    ? completedFuture(null)
                    : relay(it, it.standby().through().position()));
  }

  private List<Integer> allGroups() {
    return IntStream.range(0, plan.allGroups()).boxed().toList();
  }

  private CompletableFuture<List<Group>> survey(StandbyRequest toSpare) {
    return ShardSweep.together(allGroups(), it -> askHolders(it, toSpare))
        .thenApply(all -> all.stream().map(this::planFor).toList());
  }

  private CompletableFuture<Holders> askHolders(int group, StandbyRequest toSpare) {
    return ask(plan.region(), group, new StandbyRequest.Ask())
        .thenApply(StandbyReply::header)
        .thenCompose(
            standby ->
                heldOf(group, standby, toSpare)
                    .thenApply(held -> new Holders(group, standby, held)));
  }

  private CompletableFuture<LogPoint> heldOf(
      int group, StandbyHeader standby, StandbyRequest toSpare) {
    if (!plan.hasSpare() || standby.role() == StandbyHeader.Role.PROMOTED) {
      return completedFuture(standby.through());
    }
    return ask(plan.spare(), group, toSpare)
        .thenApply(StandbyReply::header)
        .thenApply(
            spare ->
                spare.term() == plan.term()
                        && StandbyTakeover.goesOnFrom(spare.through(), standby.through())
                    ? spare.through()
                    : standby.through());
  }

  private Group planFor(Holders holders) {
    List<LeftoverLog> left = logs.apply(holders.group());
    return new Group(
        holders,
        holders.standby().sealed()
            ? LeftoverPlan.endingAt(holders.held(), left)
            : LeftoverPlan.from(holders.held(), left, plan.allGroups() == 1));
  }

  private CompletableFuture<List<Integer>> shortfallsOf(List<Group> groups) {
    LogVector ends = endsOf(groups);
    List<Group> left = groups.stream().filter(it -> !it.left().logs().isEmpty()).toList();
    return ShardSweep.together(left, it -> cutAtHolders(it.holders(), ends))
        .thenApply(
            cuts ->
                IntStream.range(0, left.size())
                    .filter(it -> !keepsAll(left.get(it), cuts.get(it), ends))
                    .mapToObj(it -> left.get(it).holders().group())
                    .toList());
  }

  private LogVector endsOf(List<Group> groups) {
    LogVector ends = plan.start();
    for (Group it : groups) {
      ends =
          ends.raised(it.holders().group(), it.left().end().position(), it.left().end().history());
    }
    return ends;
  }

  /** The last of the holders' positions that a takeover would apply, if the groups then end so. */
  private CompletableFuture<Long> cutAtHolders(Holders holders, LogVector ends) {
    return holders.standby().role() == StandbyHeader.Role.PROMOTED
        ? completedFuture(holders.standby().settled())
        : cutAfter(holders.standby().settled(), holders, ends);
  }

  private CompletableFuture<Long> cutAfter(long position, Holders holders, LogVector ends) {
    if (position >= holders.held().position()) {
      return completedFuture(position);
    }
    boolean atStandby = position < holders.standby().through().position();
    return readTail(atStandby ? plan.region() : plan.spare(), holders.group(), position)
        .thenCompose(
            page ->
                firstUnmet(page, ends) instanceof ShippedEntry it
                    ? completedFuture(it.position() - 1)
                    : cutAfter(page.through().position(), holders, ends));
  }

  private boolean keepsAll(Group group, long cutAtHolders, LogVector ends) {
    if (cutAtHolders < group.holders().held().position()) {
      return group.left().keepsAll(cutAtHolders);
    }
    for (LeftoverPlan.Stretch stretch : group.left().stretches()) {
      if (firstUnmet(stretch.read(), ends) instanceof ShippedEntry it) {
        return group.left().keepsAll(it.position() - 1);
      }
    }
    return group.left().keepsAll(group.left().end().position());
  }

  private @Nullable ShippedEntry firstUnmet(LogSpan span, LogVector ends) {
    return span.entries().stream()
        .filter(it -> !ends.covers(it.needs().foundedWith(plan.groups())))
        .findFirst()
        .orElse(null);
  }

  private CompletableFuture<Long> ship(Group group) {
    Holders holders = group.holders();
    List<LeftoverPlan.Stretch> stretches = group.left().stretches();
    if (stretches.isEmpty()) {
      return completedFuture(0L);
    }
    Function<LeftoverPlan.Stretch, CompletableFuture<?>> send =
        it -> {
          LogSpan page = it.read();
          return add(
              holders.group(),
              page,
              new StandbyRequest.AddLeftover(page, it.equals(stretches.getLast())));
        };
    return relay(holders, holders.standby().through().position())
        .thenCompose(_ -> Batches.inTurn(stretches, send))
        .thenApply(_ -> group.left().end().position() - holders.held().position());
  }

  /** Passes on what the spare holds beyond a position. */
  private CompletableFuture<Void> relay(Holders holders, long after) {
    if (after >= holders.held().position()) {
      return completedFuture(null);
    }
    return readTail(plan.spare(), holders.group(), after)
        .thenCompose(
            page ->
                add(
                        holders.group(),
                        page,
                        holders.standby().sealed()
                            ? new StandbyRequest.AddTail(page)
                            : new StandbyRequest.AddLeftover(page, false))
                    .thenCompose(_ -> relay(holders, page.through().position())));
  }

  private CompletableFuture<LogSpan> readTail(int holder, int group, long after) {
    return ask(holder, group, new StandbyRequest.ReadTail(after))
        .thenApply(
            reply -> {
              if (reply.tail().through().position() <= after
                  || reply.header().role() == StandbyHeader.Role.PROMOTED) {
                throw changedMeanwhile(group);
              }
              return reply.tail();
            });
  }

  private CompletableFuture<Void> add(int group, LogSpan page, StandbyRequest adding) {
    return ask(plan.region(), group, adding)
        .thenAccept(
            reply -> {
              if (!reply.header().through().equals(page.through())) {
                throw changedMeanwhile(group);
              }
            });
  }

  private static TransientFailure changedMeanwhile(int group) {
    return new TransientFailure("the standby's copy of store group " + group + " keeps changing");
  }

  private CompletableFuture<StandbyReply> ask(int holder, int group, StandbyRequest request) {
    CompletableFuture<StandbyReply> reply = askOnce(holder, group, request);
    for (int tries = 1; tries < TRIES; tries++) {
      reply = reply.exceptionallyCompose(_ -> askOnce(holder, group, request));
    }
    return reply;
  }

  private CompletableFuture<StandbyReply> askOnce(int holder, int group, StandbyRequest request) {
    CompletableFuture<StandbyReply> reply = new CompletableFuture<>();
    link.request(
        holder,
        group,
        request,
        result -> {
          switch (result) {
            case Result.Ok<StandbyReply>(StandbyReply it) -> reply.complete(it);
            case Result.Failed<StandbyReply>(String reason, _) ->
                reply.completeExceptionally(new TransientFailure(reason));
          }
        });
    return reply;
  }
}
