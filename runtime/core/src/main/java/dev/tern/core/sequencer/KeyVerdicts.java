package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.link.ConfirmedKey;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.OutcomeStore;
import dev.tern.core.shard.RegionContact;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.UnjournaledKeys;
import dev.tern.core.state.RecordedUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer's verdicts on idempotency keys, which any number of regions may submit. The first to
 * arrive decides the key, be it the update or its {@link RecordedUpdate#withdrawal}, and any later
 * one gets the same verdict.
 *
 * <p>The verdicts are saved with the state, and move and are restored with it.
 */
final class KeyVerdicts {
  private static final Answer OTHER_METHOD =
      new Answer.Rejected("this idempotency key was used for another method; use a new key", false);

  /** The verdicts all go in one commit, beside the state. */
  private static final int MAX_UNSAVED_BYTES = 2 << 20;

  /** The keys of a batch that is soon to be ordered. */
  private static final class Reading {
    final Map<CallId, OutcomeStore.Lookup> lookups = new LinkedHashMap<>();
    int unknown;

    void close() {
      lookups.values().forEach(OutcomeStore.Lookup::close);
    }
  }

  /**
   * Decides the keys of one batch. The loop leaves it alone meanwhile, so it can go with the state.
   */
  static final class Judge {
    private final Map<CallId, StoredOutcome> earlier = new HashMap<>();
    private final Map<CallId, StoredOutcome> decided = new LinkedHashMap<>();
    private Set<CallId> resent = Set.of();
    private int repeats;
    private int tooOld;
    private long forgottenThroughMs;

    /** The verdicts of the batch's whole stint, of which the loop may not know yet. */
    private final Map<CallId, StoredOutcome> ofStint;

    private Judge(Map<CallId, StoredOutcome> ofStint) {
      this.ofStint = ofStint;
    }

    /** Gives a named update the verdict that its key has, or else has it run. */
    Answer decide(RecordedUpdate update, Supplier<Answer> run) {
      StoredOutcome first = earlier.getOrDefault(update.id(), ofStint.get(update.id()));
      if (first == null && update.bornMs() != 0 && update.bornMs() <= forgottenThroughMs) {
        tooOld++;
        return CallDates.TOO_OLD;
      }
      if (first == null) {
        Answer verdict = update.isWithdrawal() ? VerdictRun.LOST : run.get();
        StoredOutcome outcome =
            new StoredOutcome(0, update.method(), verdict).bornAt(update.bornMs());
        decided.put(update.id(), outcome);
        ofStint.put(update.id(), outcome);
        return verdict;
      }
      repeats++;
      if (first.method() != update.method()) {
        return OTHER_METHOD;
      }
      return first.answer();
    }

    /**
     * Whether its first attempt was answered and then lost, so that it would take a later place.
     */
    boolean isResent(RecordedUpdate update) {
      return !resent.isEmpty() && resent.contains(update.id());
    }

    /** Takes back the verdict of an update that has just been run, and changed nothing. */
    void reopen(CallId id) {
      decided.remove(id);
      ofStint.remove(id);
    }
  }

  private final Shard shard;
  private final ActorId actor;
  private final Sequencer.Seat seat;
  private final Supplier<Runnable> whenRead;
  private final IdentityHashMap<UpdateBatch, Reading> readings = new IdentityHashMap<>(2);
  private final Map<CallId, StoredOutcome> unsaved = new LinkedHashMap<>();
  private long unsavedBytes;

  /** Those of a checkpoint that has yet to be saved. */
  private final Map<CallId, StoredOutcome> saving = new LinkedHashMap<>();

  /** Of both, the chosen keys that were confirmed. */
  private final List<RecentKeys.Key> unsavedChosen = new ArrayList<>(0);

  private final List<RecentKeys.Key> savingChosen = new ArrayList<>(0);

  /** {@code whenRead} supplies what to run after a key has been read from the store. */
  KeyVerdicts(Shard shard, ActorId actor, Sequencer.Seat seat, Supplier<Runnable> whenRead) {
    this.actor = actor;
    this.shard = shard;
    this.seat = seat;
    this.whenRead = whenRead;
  }

  /** Whether all the keys of a batch have been looked up. If not, they are being read. */
  boolean known(UpdateBatch batch) {
    return !batch.hasKeys() || readings.computeIfAbsent(batch, this::read).unknown == 0;
  }

  /** A judge that has the verdicts so far on a batch's keys, which are {@link #known}. */
  Judge judgeOf(int region, UpdateBatch batch, Map<CallId, StoredOutcome> ofStint) {
    Judge judge = new Judge(ofStint);
    judge.forgottenThroughMs = shard.meta().keysForgottenThroughMs();
    UnjournaledKeys notes = shard.host().unjournaledKeys();
    if (notes.anyLeftOverIn(shard.number())) {
      judge.resent = new HashSet<>();
      batch.forEach(
          (update, _) -> {
            if (notes.isResent(region, actor, update)) {
              judge.resent.add(update.id());
            }
          });
    }
    if (readings.get(batch) instanceof Reading reading) {
      reading.lookups.forEach(
          (id, lookup) -> {
            @Nullable StoredOutcome first =
                lookup.memory() != null
                    ? lookup.memory()
                    : unsaved.getOrDefault(id, saving.get(id));
            if (first != null) {
              judge.earlier.put(id, first);
            }
          });
    }
    return judge;
  }

  /** Ends the lookups for a batch that has been run. */
  void ordered(UpdateBatch batch) {
    if (readings.remove(batch) instanceof Reading reading) {
      reading.close();
    }
  }

  /** Takes up the verdicts of a batch that has been run. */
  void adopt(Judge judge, int region) {
    unsaved.putAll(judge.decided);
    // A key that a task has chosen looks like any other here.
    if (judge.decided.keySet().stream().anyMatch(it -> !it.drawn())) {
      RegionContact.note(shard, actor, RegionContact.Kind.UPDATED_HERE, region);
    }
    judge.decided.forEach(
        (id, outcome) -> {
          unsavedBytes += AnswerCodec.payloadBytes(outcome.answer());
          if (id.chosen() && outcome.answer() instanceof Answer.Confirmed it) {
            unsavedChosen.add(
                new RecentKeys.Key(ConfirmedKey.hashOf(id), it.version(), region, shard.clockS()));
          }
        });
    shard.host().stats().add(HostStats.Event.KEY_ORDERED_BEFORE, judge.repeats);
    shard.host().stats().add(HostStats.Event.KEY_TOO_OLD, judge.tooOld);
  }

  boolean saveIsDue() {
    return unsavedBytes >= MAX_UNSAVED_BYTES;
  }

  /** Forgets the verdicts since the last checkpoint, which are about to be given again. */
  void revert() {
    unsaved.clear();
    unsavedChosen.clear();
    unsavedBytes = 0;
  }

  /** Sets the verdicts so far aside for the next {@link #save}. */
  void checkpoint() {
    saving.putAll(unsaved);
    if (savingChosen.addAll(unsavedChosen)) {
      seat.noteKeys();
    }
    revert();
  }

  /** Adds the verdicts of the checkpoint to the open batch, which must also hold its state. */
  void save(RecentKeys recent) {
    saving.forEach((id, it) -> shard.outcomes().keep(key(id), it.arrivingAt(shard.clockS())));
    saving.clear();
    recent.add(savingChosen);
    savingChosen.clear();
  }

  /** Ends the lookups that are under way. */
  void close() {
    readings.values().forEach(Reading::close);
    readings.clear();
  }

  private Reading read(UpdateBatch batch) {
    Reading reading = new Reading();
    batch.forEach(
        (update, _) -> {
          if (update.id().named()) {
            reading.lookups.computeIfAbsent(update.id(), id -> shard.outcomes().lookUp(key(id)));
          }
        });
    for (OutcomeStore.Lookup lookup : reading.lookups.values()) {
      if (!lookup.known()) {
        reading.unknown++;
        Runnable then = whenRead.get();
        lookup.whenKnown(
            () -> {
              reading.unknown--;
              then.run();
            });
      }
    }
    return reading;
  }

  /**
   * A task's records are among the same outcomes, so an id is changed to keep clear of them. This
   * undoes itself.
   */
  static CallId storedAs(CallId id) {
    return id.withClient(~id.client());
  }

  private byte[] key(CallId id) {
    return seat.outcomeKey(storedAs(id));
  }
}
