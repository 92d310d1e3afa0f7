package dev.tern.core.witness;

import dev.tern.core.link.CommitMark;
import dev.tern.core.link.CommitMarkMessage;
import dev.tern.core.link.CommitStamp;
import dev.tern.core.shard.Shard;
import dev.tern.core.standby.HostStandby;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Writes one open shard's notes to its witnesses in other regions, and paces them. */
final class RemoteNotes {
  private static final int ASK_AGAIN_MS = 300;
  private static final int MARK_EVERY_MS = 1000;

  private final Shard shard;
  private final CommitMarkGossip exchange;
  private final CommitHistory history;
  private final long run;
  private final BooleanSupplier trusted;
  private final BooleanSupplier contradicted;

  /** The last two give the {@link RollbackDetector}'s present verdict on the store. */
  RemoteNotes(
      Shard shard,
      CommitMarkGossip exchange,
      CommitHistory history,
      long run,
      BooleanSupplier trusted,
      BooleanSupplier contradicted) {
    this.shard = shard;
    this.exchange = exchange;
    this.history = history;
    this.run = run;
    this.trusted = trusted;
    this.contradicted = contradicted;
  }

  /** Sends a note if one is due. {@code settled} says that nothing waits for any witness. */
  void tell(RemoteWitness witness, CommitMark toSave, boolean settled) {
    long nowMs = shard.host().loop().millis();
    boolean urgent = witness.answered && !toSave.equals(CommitMark.NONE);
    // One that is being written to says what it holds in its own next note.
    boolean asks = urgent || !witness.movedOn || !witness.answered || !settled;
    if ((nowMs >= witness.nextNoteMs || (urgent && toSave.isAfter(witness.askedToSave)))
        && reachable(witness.region)
        && exchange.send(witness.region, write(witness, asks ? run : 0, null, urgent))) {
      witness.movedOn = false;
      witness.askedToSave = urgent ? history.committed() : witness.askedToSave;
      witness.nextNoteMs = nowMs + (witness.answered && !urgent ? MARK_EVERY_MS : ASK_AGAIN_MS);
    }
  }

  /** A handover waits for this, and should not for this region's standby too. */
  void tellSaved(int region, CommitMarkMessage saved) {
    if (shard.exit().wouldWait() && shard.exit().mayLeaveAtOnce()) {
      exchange.send(region, saved.sentNoLaterThan(shard.exit().stampAtOnce()), true);
    } else {
      exchange.send(region, saved);
    }
  }

  /**
   * A shard that restarts confirms nothing until it has this answer, so a gate that is shut here
   * must not keep it. With no mark and no question it rests on no commit.
   */
  void answerPastGate(int region, CommitMarkMessage answer) {
    HostStandby standby = shard.host().standby();
    if (standby.gate().mayDrop()) {
      CommitMarkMessage bare = answer.bare();
      standby.site().ifCurrent(() -> exchange.send(region, bare, true));
    }
  }

  CommitMarkMessage write(
      RemoteWitness witness, long question, @Nullable CommitMarkMessage asked, boolean onDisk) {
    CommitMark own =
        witness.answered && !contradicted.getAsBoolean() ? history.committed() : CommitMark.NONE;
    boolean opens = asked != null && asked.showsNoMark();
    return new CommitMarkMessage(
        shard.number(),
        new CommitStamp(shard.epoch(), own),
        new CommitStamp(witness.epoch, witness.mark),
        question,
        asked == null ? 0 : asked.question(),
        trusted.getAsBoolean(),
        onDisk,
        0,
        opens
            ? shard.missedPushes().owed().owedFromHere(witness.region)
            : CommitMarkMessage.ANY_ACTOR);
  }

  boolean reachable(int region) {
    return shard.host().links().reachable(region, shard.number());
  }
}
