package dev.tern.core.copy;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.OutcomeStore;
import dev.tern.core.shard.RegionContact;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StopCause;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Answers a copy's callers: it runs their queries, and takes their updates into the journal. */
record CopyCallHandler(
    Shard shard,
    Copy copy,
    ConfirmedPrefix prefix,
    Journal journal,
    TentativeView view,
    Subscription subscription,
    VerdictStore numbered,
    Receipts receipts,
    CopyCheckpointer saves,
    StreamQueues queues,
    RunReadings readings,
    CopyRuns runs) {

  private static final int LOOK_AGAIN_MS = 50;

  private static final Answer TOO_MANY_STREAMS =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "too many clients and sockets have sent this actor several updates at once lately; share clients, or await each verdict");

  void serve(CallAttempt attempt) {
    RegionContact.noteIfOfTask(
        shard, attempt, RegionContact.Kind.UPDATED_THERE, subscription.sequencer().region());
    if (TaskKeyStamp.isOn(attempt)) {
      TaskStorage records = TaskStorage.inRegion(shard, copy.id());
      TaskKeyStamp.check(shard, attempt, records, copy.pinned(() -> take(attempt)));
    } else {
      take(attempt);
    }
  }

  private void take(CallAttempt attempt) {
    CallId call = attempt.call().id();
    StreamPosition position = attempt.call().position();
    if (attempt.answered()) {
      return;
    }
    if (attempt.isQuery() && wouldGuessEmpty(attempt)) {
      awaitFirstState(attempt);
    } else if (attempt.isQuery()) {
      receipts.show(attempt, query(attempt));
    } else if (!call.named() && numbered.lookUpWouldStall(call)) {
      attempt.answer(StreamQueues.LOOKUP_GIVEN_UP);
    } else if (mayHaveAlias(call)) {
      queueWithAlias(attempt, position == null ? call.client() : position.stream());
    } else if (position == null && call.named()) {
      receipts.recall(attempt.call(), memory -> updateNamed(attempt, memory));
    } else if (position == null) {
      numbered.lookUp(call, archived -> updateNumbered(attempt, archived));
    } else if (call.named()) {
      queues.add(position.stream(), attempt, namedStep(attempt, position.stream()));
    } else if (queues.isEmpty(position.stream()) && numbered.atHand(call)) {
      updateNumbered(attempt, null);
    } else {
      queues.add(
          position.stream(),
          attempt,
          numberedStep(call, position.stream(), archived -> updateNumbered(attempt, archived)));
    }
  }

  /** The answer for a numbered update that is in the journal. */
  Answer.Tentative stillQueued() {
    return new Answer.Tentative(
        prefix.version(), null, null, shard.epoch(), 0, subscription.staleMs(), null);
  }

  /**
   * Asks the sequencer to reject a key as lost. A region cannot do so itself, for another may have
   * taken the same one. The answer is tentative, or a refusal.
   */
  Answer withdraw(CallId named, int method) {
    return withdraw(named, method, shard.forgotten().dateMs());
  }

  private Answer withdraw(CallId named, int method, long bornMs) {
    shard.host().stats().add(HostStats.Event.KEY_WITHDRAWN);
    copy.follow();
    return accept(RecordedUpdate.withdrawal(named, method, bornMs), null, null);
  }

  /** The lookup starts at once, so that a stream's lookups are under way side by side. */
  private StreamQueues.Step namedStep(CallAttempt attempt, long stream) {
    OutcomeStore.Lookup lookup =
        shard
            .outcomes()
            .lookUp(receipts.key(attempt.call().id()), Receipts.unheardOf(attempt.call()));
    if (!lookup.known()) {
      lookup.whenKnown(copy.pinned(() -> queues.advance(stream)));
    }
    return new StreamQueues.Step() {
      @Override
      public boolean tryServe() {
        if (lookup.known()) {
          updateNamed(attempt, lookup.memory());
        }
        return lookup.known();
      }

      @Override
      public void end() {
        lookup.close();
      }
    };
  }

  /** A copy that was closed may have opened again, but its shard stays sealed. */
  private boolean mayHaveAlias(CallId call) {
    return NumberedKey.spells(call) && shard.sealed();
  }

  /** Looks for an update under its number and under its {@linkplain NumberedKey#aliasOf alias}. */
  private void queueWithAlias(CallAttempt attempt, long stream) {
    CallId call = attempt.call().id();
    OutcomeStore.Lookup alias = shard.outcomes().lookUp(receipts.key(NumberedKey.aliasOf(call)));
    if (!alias.known()) {
      alias.whenKnown(copy.pinned(() -> queues.advance(stream)));
    }
    StreamQueues.Step byNumber =
        numberedStep(
            call,
            stream,
            archived -> {
              if (alias.memory() instanceof StoredOutcome memory) {
                repeatOfAlias(attempt, memory);
              } else {
                updateNumbered(attempt, archived);
              }
            });
    queues.add(
        stream,
        attempt,
        new StreamQueues.Step() {
          @Override
          public boolean tryServe() {
            return alias.known() && byNumber.tryServe();
          }

          @Override
          public void end() {
            alias.close();
          }
        });
  }

  /** It never gets a receipt, which would name a number that no journal has. */
  private void repeatOfAlias(CallAttempt attempt, StoredOutcome memory) {
    if (memory.answerTo(attempt.call()) instanceof Answer.Tentative) {
      receipts.withhold(attempt, () -> lookAgain(attempt));
    } else {
      updateNamed(attempt, memory);
    }
  }

  /** What the archive gives is soon out of date, so it is read only in the update's turn. */
  private StreamQueues.Step numberedStep(
      CallId call, long stream, Consumer<@Nullable VerdictRuns> serve) {
    return new StreamQueues.Step() {
      private boolean reading;
      private boolean served;

      @Override
      public boolean tryServe() {
        if (!reading) {
          numbered.lookUp(call, this::found);
          reading = true;
        }
        return served;
      }

      private void found(@Nullable VerdictRuns archived) {
        serve.accept(archived);
        served = true;
        if (reading) {
          queues.advance(stream);
        }
      }
    };
  }

  private void updateNamed(CallAttempt attempt, @Nullable StoredOutcome memory) {
    if (memory == null) {
      update(attempt, null, shard.clockS());
    } else if (doubtAfterRestore(memory::outdatedIn) instanceof Answer doubt) {
      attempt.answer(doubt);
    } else {
      update(attempt, memory.answerTo(attempt.call()), memory.keptAtS());
    }
  }

  /**
   * A verdict is kept here and the state elsewhere, so a restore takes back the one and not the
   * other. Null if none has, since this verdict was given.
   */
  private @Nullable Answer doubtAfterRestore(IntPredicate outdatedIn) {
    if (outdatedIn.test(subscription.sequencer().era())) {
      shard.host().stats().add(HostStats.Event.OUTCOME_OUTDATED);
      return new Answer.InDoubt(
          "this update was confirmed, and the actor has since been restored from a backup that may lack it; read the actor, and if need be submit it under a new key");
    }
    // An heir has the verdicts of a region that left, and may never have had a copy of its own.
    return !subscription.current() && outdatedIn.test(shard.host().cluster().topology().era())
        ? new Answer.InDoubt("the actor's region has yet to say whether it was restored; try again")
        : null;
  }

  private void updateNumbered(CallAttempt attempt, @Nullable VerdictRuns archived) {
    CallId call = attempt.call().id();
    if (!numbered.admits(call.client())) {
      attempt.answer(VerdictStore.TOO_MANY_CLIENTS);
      return;
    }
    ClientVerdicts account =
        numbered.hear(call.client(), attempt.call().floor(), attempt.from(), copy.usedAtS());
    account.noteDate(attempt.call().bornMs());
    Answer earlier =
        numbered.isQueued(call)
            ? stillQueued()
            : VerdictStore.recall(account, call.sequence(), archived);
    if (earlier != null && account.usedForOtherMethod(call.sequence(), attempt.call().method())) {
      attempt.answer(StoredOutcome.OTHER_METHOD);
    } else if (earlier instanceof Answer.Confirmed
        && doubtAfterRestore(era -> account.outdatedIn(era, call.sequence()))
            instanceof Answer doubt) {
      attempt.answer(doubt);
    } else {
      update(attempt, earlier, copy.usedAtS());
    }
  }

  /** Whether a query would be told that the actor is empty, only because its sequencer is late. */
  private boolean wouldGuessEmpty(CallAttempt query) {
    return prefix.version() == 0
        && !showsTentative(query)
        && (subscription.current()
            ? subscription.catchingUp()
            : !copy.emptyView().allows(subscription.sequencer().region(), false));
  }

  /** The query waits by itself, so that the copy goes on taking updates. */
  private void awaitFirstState(CallAttempt query) {
    if (query.deadlineMs() - shard.host().loop().millis() < 2 * LOOK_AGAIN_MS) {
      query.answer(EmptyViewGuard.NOT_HEARD);
    } else {
      shard.schedule(LOOK_AGAIN_MS, copy.pinned(() -> copy.enter(query)));
    }
  }

  private boolean showsTentative(CallAttempt query) {
    return query.call().view() == View.TENTATIVE && !journal.isEmpty();
  }

  private Answer query(CallAttempt attempt) {
    if (runs.objectionToQuery(attempt) instanceof Answer objection) {
      return objection;
    }
    boolean tentative = showsTentative(attempt);
    LiveState source = tentative ? view.current() : prefix.live();
    if (source == null) {
      return view.absence();
    }
    return copy.age().objectionTo(tentative ? view.baseVersion() : prefix.version())
            instanceof Answer refusal
        ? refusal
        : runs.query(attempt, source, result -> shown(result, tentative));
  }

  private Answer shown(byte @Nullable [] result, boolean tentative) {
    return tentative
        ? tentative(result, null, journal.accepted())
        : new Answer.Confirmed(prefix.version(), result, subscription.staleMs());
  }

  /** {@code earlier} is what an earlier attempt at the call came to, if there was one. */
  private void update(CallAttempt attempt, @Nullable Answer earlier, long issuedAtS) {
    Answer answer = earlier;
    StreamPosition position = attempt.call().position();
    if (attempt.answered()) {
      return;
    }
    if (earlier != null) {
      shard.host().stats().add(HostStats.Event.CALL_REPEATED);
    } else if (shard.forgotten().mayInclude(attempt.call().bornMs())) {
      shard.host().stats().add(HostStats.Event.CALL_TOO_OLD);
      answer = CallDates.TOO_OLD;
    } else if (RegionalKeys.mayInclude(attempt.call(), shard.host().cluster())) {
      answer = RegionalKeys.DOUBT;
    } else if ((position != null && journal.marks().overtaken(position))
        || shard.host().unjournaledKeys().include(attempt.call())) {
      CallMessage.Call call = attempt.call();
      if (!call.id().named()) {
        rejectOvertaken(attempt);
        return;
      }
      answer = withdraw(call.id(), call.method(), call.bornMs());
    } else if (shard.host().bans().objection(attempt) instanceof Answer banned) {
      answer = banned;
    } else {
      RecordedUpdate update = attempt.toJournal(readings.wallMs());
      if (NumberedKey.spells(update.id()) && shard.meta().copiesClosed()) {
        update = update.withId(NumberedKey.aliasOf(update.id()));
      }
      answer = accept(update, position, attempt);
    }
    if (answer instanceof Answer.Tentative && shard.meta().copiesClosed()) {
      receipts.withhold(attempt, () -> lookAgain(attempt));
    } else if (answer instanceof Answer.Tentative) {
      receipts.issue(attempt, answer, shard.clock().receiptTimeS(issuedAtS));
    } else if (earlier == null) {
      attempt.answer(answer);
    } else {
      saves.tell(attempt, earlier);
    }
  }

  private void lookAgain(CallAttempt attempt) {
    CallId call = attempt.call().id();
    if (call.named()) {
      receipts.recall(call, memory -> updateNamed(attempt, memory));
    } else if (mayHaveAlias(call)) {
      take(attempt);
    } else {
      numbered.lookUp(call, archived -> updateNumbered(attempt, archived));
    }
  }

  /** The rejection is told once it is stored, for it rests on an update that may yet be lost. */
  private void rejectOvertaken(CallAttempt attempt) {
    if (shard.backlog() instanceof Answer.Refused refusal) {
      attempt.answer(refusal);
    } else if (shard.meta().copiesClosed()) {
      attempt.answer(Receipts.LEAVING);
    } else {
      shard.host().stats().add(HostStats.Event.UPDATE_OVERTAKEN);
      receipts.lose(attempt.call().id(), attempt.call().method());
      saves.beforeTelling();
      saves.then(() -> attempt.answer(VerdictRun.LOST));
    }
  }

  private Answer accept(
      RecordedUpdate update, @Nullable StreamPosition position, @Nullable CallAttempt attempt) {
    if (position != null && !journal.marks().hasRoomFor(position)) {
      // Marks expire only when they are saved.
      saves.soon();
      return TOO_MANY_STREAMS;
    }
    if (shard.meta().copiesClosed()
        && (attempt == null
            || !subscription.reachable()
            || !receipts.canWithhold(attempt, journal.accepted() + 1))) {
      return Receipts.LEAVING;
    }
    if (readings.lackOfRoom() instanceof Answer refusal) {
      return refusal;
    }
    if (runs.paused()) {
      return StopCause.REFUSAL;
    }
    LiveState state = view.current();
    if (state == null) {
      return view.absence();
    }
    if (view.refusalOf(update) instanceof Answer refusal) {
      return refusal;
    }
    Answer outcome = copy.age().objectionTo(view.baseVersion());
    outcome = outcome != null ? outcome : state.unreadable();
    outcome = outcome != null ? outcome : state.refusalOfArguments(update);
    outcome = outcome != null ? outcome : view.apply(update);
    runs.pauseIfStopped(state, attempt);
    if (refusalIfStopped(state) instanceof Answer refusal) {
      return refusal;
    }
    Answer.Tentative answer;
    switch (outcome) {
      case Answer.Confirmed it -> answer = tentative(it.result(), null, journal.accepted() + 1);
      // The view may be behind, so only the sequencer can reject for good.
      case Answer.Rejected it ->
          answer =
              tentative(
                  null,
                  update.isWithdrawal() ? VerdictRun.WITHDRAWN : it.reason(),
                  journal.accepted() + 1);
      case Answer invalid -> {
        return invalid;
      }
    }
    record(update, position, answer);
    if (attempt != null && TaskKeyStamp.isOn(attempt)) {
      receipts.answers().addStamp(update.id(), TaskKeyStamp.on(attempt.call()));
    }
    return answer;
  }

  /**
   * Journals an update that a {@link StorelessCopy} has answered. It cannot be refused any more,
   * but what has now been loaded may show it to be a repeat, or overtaken.
   */
  void adopt(StorelessCopy.Accepted it) {
    CallId id = it.call().id();
    receipts.watch(id, it.caller());
    if (!id.named()) {
      ClientVerdicts account =
          numbered.hear(id.client(), it.call().floor(), it.caller(), copy.usedAtS());
      account.noteDate(it.call().bornMs());
      if (!numbered.atHand(id) || VerdictStore.recall(account, id.sequence(), null) != null) {
        // Its client's next track finds the verdict that it has, or has it rejected as lost.
        return;
      }
    }
    StreamPosition position = it.call().position();
    if (position == null || !journal.marks().overtaken(position)) {
      record(it.update(), position, it.answer());
    } else if (id.named()) {
      record(
          RecordedUpdate.withdrawal(id, it.call().method(), it.call().bornMs()), null, it.answer());
    } else {
      receipts.lose(id, it.call().method());
      saves.beforeTelling();
    }
  }

  /**
   * Journals what the epoch before accepted, if the journal ends just before it. Otherwise the
   * store took it after all, or an earlier part is missing and this one is lost with it.
   */
  void inherit(TailPart part) {
    if (part.updates().first() != journal.accepted() + 1 || shard.batchFull()) {
      return;
    }
    Iterator<Answer> answers = part.answers().iterator();
    // A part has no more marks than updates, which share a commit, so any of them may bear one.
    Iterator<StreamPosition> marks =
        part.marks().stream().filter(it -> !journal.marks().overtaken(it)).toList().iterator();
    part.updates()
        .forEach(
            (update, _) ->
                record(
                    update,
                    marks.hasNext() ? marks.next() : null,
                    update.id().named() ? (Answer.Tentative) answers.next() : stillQueued()));
    numbered.restore(part.updates());
    TaskStorage records = TaskStorage.inRegion(shard, copy.id());
    part.stamps().forEach(it -> it.stamp().leave(shard, records, it.key()));
    shard.host().stats().add(HostStats.Event.UPDATE_RECOVERED, part.updates().count());
  }

  private void record(
      RecordedUpdate update, @Nullable StreamPosition position, Answer.Tentative answer) {
    receipts.answers().await(journal, update, position, answer);
    append(update, position, answer);
  }

  private void append(
      RecordedUpdate update, @Nullable StreamPosition position, Answer.Tentative answer) {
    if (position != null) {
      numbered.recent().accepted(position, copy.usedAtS());
      journal.marks().note(shard, copy.id(), position, copy.usedAtS());
      journal.marks().raise(position, copy.usedAtS());
    }
    journal.add(update);
    numbered.noteMethod(update);
    if (update.id().named()) {
      shard.outcomes().keep(receipts.key(update.id()), update.method(), answer);
    }
    shard.host().stats().add(HostStats.Event.UPDATE_TENTATIVE);
    copy.changed();
  }

  /** The sequencer might confirm such an update, and no view here would have shown it. */
  static @Nullable Answer refusalIfStopped(LiveState state) {
    return state.stop() instanceof StopCause stop && stop.during() == StopCause.During.METHOD
        ? new Answer.Refused(Answer.Cause.OVERLOADED, stop.verdict().reason())
        : null;
  }

  private Answer.Tentative tentative(
      byte @Nullable [] result, @Nullable String objection, long position) {
    return new Answer.Tentative(
        view.baseVersion(), result, objection, shard.epoch(), position, readings.staleMs(), null);
  }
}
