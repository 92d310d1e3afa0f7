package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.shard.ExpiryTerms;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.Effect;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.RecordedUpdate;
import java.util.List;

/**
 * The reminders that the runtime itself sets at the end of one actor's life. A deletion cannot be
 * taken back, so the wall clock only says when to look. The term must have run on the shard's
 * clock, which is never fast.
 */
final class ActorExpiry {
  private static final String IDLENESS = Reminder.RESERVED + "expiry";
  private static final String REQUEST = Reminder.RESERVED + "delete";
  private static final String TIDYING = Reminder.RESERVED + "tidying";
  private static final long TIDY_AFTER_MS = (ClientOutcomes.KEPT_S + 120) * 1000;

  private static final long SOONEST_RETRY_MS = 5000;
  private static final long LATEST_RETRY_MS = 3_600_000;

  /** A crash may lengthen a term by one part in this many, for a clock that was not saved. */
  private static final int PRECISION = 100;

  /**
   * What such a reminder holds in place of arguments.
   *
   * @param beganMs on the shard's clock
   * @param version of the actor then, if a later update voids the term
   * @param change how many {@link ExpiryTerms#changes} there had been then
   */
  private record Term(long beganMs, long lengthMs, long version, int change) {
    static Term of(Reminder reminder) {
      Input in = new Input(reminder.letter().arguments());
      long beganMs = in.readLong();
      long lengthMs = in.readVarLong();
      long version = in.readVarLong();
      if (in.remaining() > 0) {
        return new Term(beganMs, lengthMs, version, in.readVarInt());
      }
      // Disk format 6 ends here. It did not record whether a later build had a longer term, or
      // none.
      boolean idleness = reminder.name().equals(IDLENESS);
      return new Term(beganMs, idleness ? ExpiryTerms.FOR_EVER : lengthMs, version, 0);
    }

    byte[] toBytes() {
      return new Output(24)
          .writeLong(beganMs)
          .writeVarLong(lengthMs)
          .writeVarLong(version)
          .writeVarLong(change)
          .toBytes();
    }
  }

  private final Shard shard;
  private final ActorType<?> type;
  private final ActorId id;
  private final Reminders agenda;

  ActorExpiry(Shard shard, ActorType<?> type, ActorId id, Reminders agenda) {
    this.shard = shard;
    this.type = type;
    this.id = id;
    this.agenda = agenda;
  }

  /** Starts the type's term afresh, if it has one. */
  void updated(long version) {
    if (type.expiryMs() > 0) {
      begin(IDLENESS, type.expiryMs(), version);
    }
  }

  void deleteAfter(long delayMs) {
    begin(REQUEST, delayMs, 0);
  }

  /** A deletion that may have been made before a restore. It takes over the doubt of the first. */
  static List<Effect> repeated(ActorId id, Effect.LaterDeletion asked) {
    Send deletion = new Send(id, RecordedUpdate.DELETE, new Term(0, 0, 0, 0).toBytes(), null);
    return List.of(new Reminder(REQUEST, 1, 0, deletion.with(Send.Doubt.REPEATED)), asked);
  }

  /** Has the actor saved once more, when the outcomes of its last calls can be dropped. */
  void deleted() {
    begin(TIDYING, TIDY_AFTER_MS, 0);
  }

  /** That save is made by deleting the actor again. */
  void revived() {
    agenda.cancel(TIDYING);
  }

  /**
   * Whether a reminder that was taken as due may delete the actor. One that is early is put back. A
   * later build may have given the type a longer term or none, and one that had none may have
   * updated the actor since.
   */
  boolean ripe(Reminder due, long version) {
    Term term = Term.of(due);
    boolean idleness = due.name().equals(IDLENESS);
    long lengthMs = idleness ? longestMs(term, shard.meta().expiryTerms()) : term.lengthMs();
    if (idleness && (lengthMs == ExpiryTerms.FOR_EVER || version != term.version())) {
      return false;
    }
    long leftMs = term.beganMs() + lengthMs - shard.clock().nowMs();
    if (leftMs > 0) {
      putOff(due, leftMs);
    }
    return leftMs <= 0;
  }

  /** Puts back a ripe deletion that could not be made, for as long again as it is overdue. */
  void tryAgain(Reminder due) {
    Term term = Term.of(due);
    long overdueMs = shard.clock().nowMs() - term.beganMs() - term.lengthMs();
    putOff(due, Math.clamp(overdueMs, SOONEST_RETRY_MS, LATEST_RETRY_MS));
  }

  void putOff(Reminder due, long delayMs) {
    agenda.add(new Reminder(due.name(), wallMs() + delayMs, due.letter()));
  }

  /** Restates the terms on this shard's clock. The shift is in whole seconds, so one is added. */
  void shiftClock(long byS) {
    for (String name : List.of(IDLENESS, REQUEST, TIDYING)) {
      if (agenda.find(name) instanceof Reminder set) {
        Term term = Term.of(set);
        long beganMs = term.beganMs() + 1000 * (byS + 1);
        set(name, set.dueMs(), new Term(beganMs, term.lengthMs(), term.version(), changes()));
      }
    }
  }

  /** For an actor that is handed over, to a shard that has not had the same builds. */
  void retire() {
    lengthenBy(shard.meta().expiryTerms());
  }

  /** Gives the actor for good the term that it has under those of the shard that it comes from. */
  void lengthenBy(ExpiryTerms terms) {
    if (agenda.find(IDLENESS) instanceof Reminder set) {
      Term term = Term.of(set);
      set(
          IDLENESS,
          set.dueMs(),
          new Term(term.beganMs(), longestMs(term, terms), term.version(), terms.changes()));
    }
  }

  private long longestMs(Term term, ExpiryTerms terms) {
    long sinceMs = terms.longestSinceMs(type.id(), term.change());
    return Math.max(term.lengthMs(), sinceMs);
  }

  private int changes() {
    return shard.meta().expiryTerms().changes();
  }

  private void begin(String name, long lengthMs, long version) {
    set(name, wallMs() + lengthMs, new Term(shard.clock().nowMs(), lengthMs, version, changes()));
  }

  /** A new term does not change that the actor may have been deleted once before a restore. */
  private void set(String name, long dueMs, Term term) {
    Send.Doubt doubt =
        agenda.find(name) instanceof Reminder it ? it.letter().doubt() : Send.Doubt.NONE;
    Send deletion = new Send(id, RecordedUpdate.DELETE, term.toBytes(), null);
    agenda.add(new Reminder(name, dueMs, deletion.with(doubt)));
    // Or the next host's clock would start from long before the term began.
    shard.meta().saveClockIfAheadS(term.lengthMs() / PRECISION / 1000);
  }

  private long wallMs() {
    return shard.host().regionClock().nowMs();
  }
}
