package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a copy's tentative answers until the updates that they show are journaled, or the store
 * proves slow. It does so if it passes a fence check while their commit is overdue. If it says
 * nothing, the fault may be this host's own, and they wait until the host would have noticed that.
 */
final class TentativeAnswers {
  /** Longer than a host takes to notice that it may have been replaced. */
  private static final int JOURNAL_WAIT_MS = 1000;

  private static final int LOOK_AGAIN_MS = 25;

  /** A call that has waited for other things is given its answer this long before it times out. */
  private static final int SPARE_MS = 50;

  private record Held(CallAttempt attempt, Answer answer, long issuedAtS) {}

  /** The answers that wait for one commit. */
  private final class Group {
    final long commit = shard.openCommit();
    final List<Held> held = new ArrayList<>();
    Loop.Timer patience = shard.site().loop().scheduleMs(CommitPipeline.SLOW_MS, this::overdue);
    long untilMs = shard.site().loop().millis() + JOURNAL_WAIT_MS;

    void add(Held next) {
      held.add(next);
      if (next.attempt().deadlineMs() - SPARE_MS < untilMs) {
        untilMs = next.attempt().deadlineMs() - SPARE_MS;
        Loop loop = shard.site().loop();
        loop.scheduleMs(Math.max(0, untilMs - loop.millis()), this::giveUp);
      }
    }

    void journaled() {
      patience.cancel();
      give();
    }

    private void overdue() {
      patience =
          shard.site().loop().scheduleMs(JOURNAL_WAIT_MS - CommitPipeline.SLOW_MS, this::giveUp);
      shard.run(() -> shard.afterCheck(this::giveUp));
    }

    private void giveUp() {
      patience.cancel();
      if (shard.closed() || held.stream().allMatch(it -> it.attempt().answered())) {
        newest = newest == this ? null : newest;
        held.clear();
      } else if (shard.tenure().held()) {
        held.forEach(it -> shard.site().unjournaledKeys().answering(it.attempt().call()));
        give();
      } else {
        patience = shard.site().loop().scheduleMs(LOOK_AGAIN_MS, this::giveUp);
      }
    }

    private void give() {
      newest = newest == this ? null : newest;
      held.forEach(it -> it.attempt().answer(it.answer(), it.issuedAtS()));
      held.clear();
    }
  }

  private final Shard shard;
  private final ActorId id;
  private @Nullable Group newest;

  TentativeAnswers(Shard shard, ActorId id) {
    this.shard = shard;
    this.id = id;
  }

  void giveToUpdate(CallAttempt attempt, Answer tentative, long issuedAtS) {
    if (shard.lane().slow()) {
      shard.site().unjournaledKeys().answering(attempt.call());
      attempt.answer(tentative, issuedAtS);
      return;
    }
    attempt.keepOnly(tentative, id);
    attempt.expose();
    openGroup().add(new Held(attempt, tentative, issuedAtS));
  }

  /** For an update that is answered otherwise. */
  void holdQueries() {
    openGroup();
  }

  private Group openGroup() {
    if (newest == null || newest.commit != shard.openCommit()) {
      newest = new Group();
      shard.afterCommit(newest::journaled);
    }
    return newest;
  }

  /** Commits are confirmed in order, so it need only go with the last update's answer. */
  void giveToQuery(CallAttempt query, Answer view) {
    if (newest == null || shard.lane().slow()) {
      query.answer(view);
    } else {
      newest.add(new Held(query, view, 0));
    }
  }
}
