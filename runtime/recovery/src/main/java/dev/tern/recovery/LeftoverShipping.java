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
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to account for a region's stopped disks against its standby and its spare, or to give
 * the standby what they hold. It may be cut short, repeated, or run beside another promotion.
 */
public final class LeftoverShipping {
  /** How the holders of one group stand, and what is to follow. */
  private record Group(int number, StandbyHeader standby, LogPoint held, LeftoverPlan left) {}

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

  private CompletableFuture<List<Group>> survey(StandbyRequest toSpare) {
    return ShardSweep.together(
        IntStream.range(0, plan.allGroups()).boxed().toList(),
        group ->
            ask(plan.region(), group, new StandbyRequest.Ask())
                .thenApply(StandbyReply::header)
                .thenCompose(
                    standby ->
                        heldOf(group, standby, toSpare)
                            .thenApply(held -> planFor(group, standby, held))));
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

  private Group planFor(int group, StandbyHeader standby, LogPoint held) {
    LeftoverPlan left =
        standby.sealed()
            ? LeftoverPlan.endingAt(held, logs.apply(group))
            : LeftoverPlan.from(held, logs.apply(group), plan.allGroups() == 1);
    return new Group(group, standby, held, left);
  }

  private CompletableFuture<List<Integer>> shortfallsOf(List<Group> groups) {
    LogVector ends = plan.start();
    for (Group it : groups) {
      ends = ends.raised(it.number(), it.left().end().position(), it.left().end().history());
    }
    LogVector all = ends;
    List<Group> left = groups.stream().filter(it -> !it.left().logs().isEmpty()).toList();
    return ShardSweep.together(left, it -> cutOf(it, all).thenApply(it.left()::keepsAll))
        .thenApply(
            kept ->
                IntStream.range(0, left.size())
                    .filter(it -> !kept.get(it))
                    .mapToObj(it -> left.get(it).number())
                    .toList());
  }

  /** The last position that a takeover would apply, if the groups then end so. */
  private CompletableFuture<Long> cutOf(Group group, LogVector ends) {
    return group.standby().role() == StandbyHeader.Role.PROMOTED
        ? completedFuture(group.standby().settled())
        : cutAfter(group.standby().settled(), group, ends);
  }

  private CompletableFuture<Long> cutAfter(long position, Group group, LogVector ends) {
    if (position < group.held().position()) {
      boolean atStandby = position < group.standby().through().position();
      return readTail(atStandby ? plan.region() : plan.spare(), group, position)
          .thenCompose(
              page ->
                  firstUnmet(page, ends) instanceof ShippedEntry it
                      ? completedFuture(it.position() - 1)
                      : cutAfter(page.through().position(), group, ends));
    }
    for (LeftoverPlan.Stretch stretch : group.left().stretches()) {
      if (firstUnmet(stretch.read(), ends) instanceof ShippedEntry it) {
        return completedFuture(it.position() - 1);
      }
    }
    return completedFuture(group.left().end().position());
  }

  private @Nullable ShippedEntry firstUnmet(LogSpan span, LogVector ends) {
    return span.entries().stream()
        .filter(it -> !ends.covers(it.needs().foundedWith(plan.groups())))
        .findFirst()
        .orElse(null);
  }

  private CompletableFuture<Long> ship(Group group) {
    List<LeftoverPlan.Stretch> stretches = group.left().stretches();
    if (stretches.isEmpty()) {
      return completedFuture(0L);
    }
    return relay(group, group.standby().through().position())
        .thenCompose(
            _ ->
                Batches.inTurn(
                    stretches, it -> add(group, it.read(), it.equals(stretches.getLast()))))
        .thenApply(_ -> group.left().end().position() - group.held().position());
  }

  /** What the spare holds comes first. */
  private CompletableFuture<Void> relay(Group group, long after) {
    return after >= group.held().position()
        ? completedFuture(null)
        : readTail(plan.spare(), group, after)
            .thenCompose(
                page ->
                    add(group, page, false)
                        .thenCompose(_ -> relay(group, page.through().position())));
  }

  private CompletableFuture<LogSpan> readTail(int holder, Group group, long after) {
    return ask(holder, group.number(), new StandbyRequest.ReadTail(after))
        .thenApply(
            reply -> {
              if (reply.tail().through().position() <= after
                  || reply.header().role() == StandbyHeader.Role.PROMOTED) {
                throw changedMeanwhile(group);
              }
              return reply.tail();
            });
  }

  private CompletableFuture<Void> add(Group group, LogSpan page, boolean seals) {
    return ask(plan.region(), group.number(), new StandbyRequest.AddLeftover(page, seals))
        .thenAccept(
            reply -> {
              if (!reply.header().through().equals(page.through())) {
                throw changedMeanwhile(group);
              }
            });
  }

  private static TransientFailure changedMeanwhile(Group group) {
    return new TransientFailure(
        "the standby's copy of store group " + group.number() + " keeps changing");
  }

  private CompletableFuture<StandbyReply> ask(int holder, int group, StandbyRequest request) {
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
