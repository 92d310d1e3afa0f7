package dev.tern.core.copy;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.RegionContact;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StopCause;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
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
    if (attempt.answered()) {
      return;
    }
    if (attempt.isQuery() && wouldGuessEmpty(attempt)) {
      awaitFirstState(attempt);
    } else if (attempt.isQuery()) {
      receipts.show(attempt, query(attempt));
    } else {
      repeats().check(attempt);
    }
  }

  private RepeatCheck repeats() {
    return new RepeatCheck(shard, copy, subscription, numbered, receipts, queues, this);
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

  /**
   * A socket needs no mark while its last update is here, for that has dealt with all before it.
   */
  private @Nullable StreamPosition positionToMark(CallMessage.Call call) {
    return call.position() instanceof StreamPosition position
            && position.mayOvertake()
            && call.pooledKey() instanceof Pooling.Key key
            && (key.after() == Pooling.Key.AFTER_VERDICT
                || numbered.wasJournaled(CallId.numbered(call.id().client(), key.after())))
        ? position.passingNone()
        : call.position();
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
  void update(CallAttempt attempt, @Nullable Answer earlier, long issuedAtS) {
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
      answer = accept(update, positionToMark(attempt.call()), attempt);
    }
    if (answer instanceof Answer.Tentative && shard.meta().copiesClosed()) {
      receipts.withhold(attempt, () -> repeats().lookAgain(attempt));
    } else if (answer instanceof Answer.Tentative) {
      receipts.issue(attempt, answer, shard.clock().receiptTimeS(issuedAtS));
    } else if (earlier == null) {
      attempt.answer(answer);
    } else {
      saves.tell(attempt, earlier);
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
    list(attempt == null ? null : KeyPage.Entry.of(attempt.call()));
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
    Map<CallId, KeyPage.Entry> keys = new HashMap<>();
    part.pooled().forEach(it -> keys.put(it.number(), it));
    part.updates()
        .forEach(
            (update, _) -> {
              record(
                  update,
                  marks.hasNext() ? marks.next() : null,
                  update.id().named() ? (Answer.Tentative) answers.next() : stillQueued());
              list(keys.get(update.id()));
            });
    numbered.restore(part.updates());
    TaskStorage records = TaskStorage.inRegion(shard, copy.id());
    part.stamps().forEach(it -> it.stamp().leave(shard, records, it.key()));
    shard.host().stats().add(HostStats.Event.UPDATE_RECOVERED, part.updates().count());
  }

  /** Lists the key of the update that has just been recorded, if it is pooled. */
  private void list(KeyPage.@Nullable Entry key) {
    if (key != null) {
      numbered.list(key, copy.usedAtS());
      receipts.answers().addKey(key);
    }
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
