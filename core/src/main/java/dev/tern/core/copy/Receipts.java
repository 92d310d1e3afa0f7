package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.Answers;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.port.Loop;
import dev.tern.core.sequencer.Verdicts;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Memory;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Issues the receipts for a region's updates of one actor, and records how each ended. */
final class Receipts {
  /** Longer than a host takes to notice that it may have been replaced. */
  private static final int JOURNAL_WAIT_MS = 1000;

  private final Shard shard;
  private final ActorId id;
  private final Copy copy;
  private final Bookkeeper numbered;
  private final Deliveries deliveries;

  /** How many updates have an answer that waits for the journal. */
  private int unanswered;

  Receipts(Shard shard, ActorId id, Copy copy, Bookkeeper numbered, Deliveries deliveries) {
    this.shard = shard;
    this.id = id;
    this.copy = copy;
    this.numbered = numbered;
    this.deliveries = deliveries;
  }

  /** Where a named update's outcome is remembered. */
  byte[] key(CallId call) {
    return Keys.memory(id, shard.site().cluster().region(), call);
  }

  void recall(CallId named, Consumer<@Nullable Memory> then) {
    shard.memories().recall(key(named), copy.pinned(then));
  }

  /**
   * Gives an update its tentative answer. A named one may be sent again by anyone, and if this host
   * died unjournaled the next could not tell the repeat from a new update. So its answer waits for
   * the journal, unless the store is so slow that serving on matters more.
   */
  void issue(Attempt attempt, Answer tentative, long issuedAtS) {
    CallId call = attempt.call().id();
    if (call.named()) {
      deliveries.watch(call, attempt.from());
    }
    if (!call.named() || shard.storeSlow()) {
      attempt.answer(tentative, issuedAtS);
      return;
    }
    attempt.expose();
    unanswered++;
    shard.afterCommit(() -> unanswered--);
    answerOnceJournaled(attempt, tentative, issuedAtS);
  }

  /**
   * Answers a query. A view must not show an update whose own answer waits, and may yet be retried.
   */
  void show(Attempt query, Answer answer) {
    boolean tentative = Answers.basisOf(answer) instanceof Answer.Basis it && it.tentative();
    if (unanswered > 0 && tentative && !shard.storeSlow()) {
      answerOnceJournaled(query, answer, 0);
    } else {
      query.answer(answer);
    }
  }

  private void answerOnceJournaled(Attempt attempt, Answer tentative, long issuedAtS) {
    Loop.Timer patience =
        shard
            .site()
            .loop()
            .scheduleMs(
                JOURNAL_WAIT_MS,
                () -> {
                  if (!shard.closed() && shard.tenure().uncontested()) {
                    attempt.answer(tentative, issuedAtS);
                  }
                });
    shard.afterCommit(
        () -> {
          patience.cancel();
          attempt.answer(tentative, issuedAtS);
        });
  }

  /** Records the ends of a page of updates. The copy must be saved afterwards. */
  void decide(Verdicts page) {
    page.forEach(this::decide);
  }

  /**
   * Rejects a numbered update that no epoch journaled or may still accept, so that a late repeat of
   * it cannot be accepted either.
   */
  void lose(CallId call, int method) {
    shard.site().stats().add(Stats.Event.UPDATE_LOST);
    decide(VerdictRun.bare(VerdictRun.Kind.LOST, call, 1), method);
  }

  private void decide(VerdictRun run, int method) {
    if (run.first().named()) {
      shard
          .memories()
          .keep(
              key(run.first()),
              new Memory(
                  shard.clockS(),
                  method,
                  run.verdictOn(run.start()),
                  copy.sequencer().era(),
                  Memory.Term.of(run.first())));
      deliveries.add(run, null);
    } else {
      numbered.decide(run);
    }
  }
}
