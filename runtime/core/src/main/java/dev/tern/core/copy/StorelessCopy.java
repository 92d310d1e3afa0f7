package dev.tern.core.copy;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.link.ShardMessage.Glimpse;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StopCause;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a copy that cannot be loaded, because the region's store is away.
 *
 * <p>The copy is known to have no journal. So the sequencer's state, which is no older than any
 * that the region has shown, is all that a view needs. If none comes, and the region has never
 * stored the copy, the empty actor will do. Updates are kept in memory, here and at the neighbours,
 * and nothing is written or submitted until the copy has been loaded and has judged them.
 */
public final class StorelessCopy {
  private static final int LOOKS_EVERY_MS = 100;

  /** A commit that takes so long shows that the load is not merely waiting its turn. */
  private static final int STORE_AWAY_MS = 900;

  private static final int GLANCES_EVERY_MS = 500;
  private static final int GLANCES_FOR_MS = 30_000;
  private static final int FIRST_GLIMPSE_WITHIN_MS = 900;

  /** They all go into the journal in one turn. */
  private static final int MOST_BYTES = 2 << 20;

  private static final int UPDATE_BYTES = 400;
  private static final long NOT_YET = Long.MAX_VALUE;

  private static final Answer NO_STATE =
      storeAway("and no other region within reach has this actor's state");
  private static final Answer MAY_BE_REPEAT =
      storeAway("and must say whether this call is a repeat, or overtaken");
  private static final Answer FULL =
      storeAway("and this actor's updates cannot wait for it in memory");

  /** An update that has had its tentative answer. */
  record Accepted(
      CallMessage.Call call, Peer caller, RecordedUpdate update, Answer.Tentative answer) {}

  private final Shard shard;
  private final Loop loop;
  private final Copy copy;
  private final ViewFloor floor;
  private final Journal journal;
  private final VerdictStore numbered;
  private final Receipts receipts;
  private final CopyCallHandler teller;
  private final CopyMemoryUsage footprint;
  private final ConfirmedPrefix prefix;
  private final List<CallAttempt> waiting = new ArrayList<>(1);
  private final Map<CallId, Accepted> accepted = new LinkedHashMap<>(0);
  private final StreamWatermarks marks = new StreamWatermarks();
  private long acceptedBytes;
  private long basePosition;
  private @Nullable Glimpse glimpse;
  private @Nullable StorelessView view;

  /** Whether a later state has come to nothing, so that asking again would only cost as much. */
  private boolean stuck;

  private boolean looking;
  private long calledAtMs;
  private long probedAtMs = NOT_YET;
  private long firstGlanceAtMs = NOT_YET;
  private long nextGlanceAtMs = Long.MIN_VALUE;

  /** When the last glance that has been answered was sent. The answer may have been held up. */
  private long glimpsedAtMs = Long.MIN_VALUE;

  StorelessCopy(
      Shard shard,
      ActorType<?> type,
      Copy copy,
      ViewFloor floor,
      Journal journal,
      VerdictStore numbered,
      Receipts receipts,
      CopyCallHandler teller,
      CopyMemoryUsage footprint) {
    this.shard = shard;
    this.loop = shard.host().loop();
    this.copy = copy;
    this.floor = floor;
    this.journal = journal;
    this.numbered = numbered;
    this.receipts = receipts;
    this.teller = teller;
    this.footprint = footprint;
    this.prefix = new ConfirmedPrefix(type, copy.id(), shard.host());
  }

  /** Whether there is room for one more. The copies that were in memory come first. */
  public static boolean fitsIn(Shard shard) {
    return !shard.host().reads().swamped()
        && shard.backlog() == null
        && !shard.host().copyMemory().awake().halfUsed();
  }

  /** Takes a call and returns true, or returns false if it should wait for the copy as well. */
  boolean serves(CallAttempt attempt) {
    if (TaskKeyStamp.isOn(attempt)) {
      // Its check needs the store, as does the task that sent it.
      return false;
    }
    calledAtMs = loop.millis();
    waiting.add(attempt);
    if (foundStoreAway()) {
      glanceIfDue();
      serveWaiting();
    }
    lookSoon();
    return waiting.isEmpty() || waiting.getLast() != attempt;
  }

  void take(Glimpse next) {
    if (next.epoch() != shard.epoch() || next.askedMs() < firstGlanceAtMs) {
      // It answers an earlier stand-in, and may lack what the region has shown since.
      return;
    }
    if (next.keys().lastVersion() > 0 && shard.batchFull()) {
      return;
    }
    boolean restored = glimpse != null && next.sequencer().era() != glimpse.sequencer().era();
    if (stuck || restored || (glimpse != null && next.version() < glimpse.version())) {
      return;
    }
    if (glimpse == null || next.version() > glimpse.version()) {
      if (next.state() == null || !rebase(next, next.state())) {
        return;
      }
    }
    glimpsedAtMs = Math.max(glimpsedAtMs, next.askedMs());
    serveWaiting();
  }

  /** Gives the copy, which has been loaded, all that callers were told. */
  void handOver(PushedState pushed) {
    if (glimpse != null) {
      copy.learn(glimpse.sequencer());
      copy.follow();
      if (glimpse.sequencer().era() == copy.sequencer().era()) {
        pushed.catchUpWith(glimpse.version(), glimpse.position(), prefix.state());
      }
    } else if (view != null) {
      copy.follow();
    }
    accepted.values().forEach(teller::adopt);
    receipts.answers().loaded();
  }

  private boolean rebase(Glimpse next, byte[] state) {
    byte[] before = prefix.state();
    prefix.restore(next.version(), state);
    long versionBefore = glimpse == null ? 0 : glimpse.version();
    ConfirmedKeys keys = copy.confirmedKeys();
    keys.add(copy.id(), next.sequencer().era(), next.keys().keys());
    keys.lack(copy.id(), next.sequencer(), versionBefore, next.keys().omittedThrough());
    floor.noteKeyAt(next.keys().lastVersion());
    StorelessView rebased =
        StorelessView.of(
            loop,
            prefix.instantiate(),
            () -> keys.of(copy.id(), next.sequencer(), next.version()),
            accepted.values());
    if (rebased == null) {
      prefix.restore(versionBefore, before);
      stuck = true;
      return false;
    }
    shard.missedPushes().unsaved().show(copy.id(), next.version());
    floor.raise(next.sequencer(), next.version(), next.position(), state);
    view = rebased;
    glimpse = next;
    charge();
    copy.changed();
    return true;
  }

  private void lookSoon() {
    if (!looking) {
      looking = true;
      shard.schedule(LOOKS_EVERY_MS, this::look);
    }
  }

  private void look() {
    looking = false;
    if (copy.loaded()) {
      return;
    }
    if (foundStoreAway() || loop.millis() - STORE_AWAY_MS >= probedAtMs) {
      glanceIfDue();
    } else if (probedAtMs == NOT_YET) {
      probedAtMs = loop.millis();
      shard.afterCommit(() -> probedAtMs = NOT_YET);
    }
    serveWaiting();
    if (!waiting.isEmpty() || (view != null && loop.millis() - calledAtMs < GLANCES_FOR_MS)) {
      lookSoon();
    }
  }

  private boolean foundStoreAway() {
    return firstGlanceAtMs != NOT_YET || shard.storeTrouble() != null;
  }

  private void glanceIfDue() {
    long nowMs = loop.millis();
    if (nowMs < nextGlanceAtMs || stuck || (view == null && !fitsIn(shard))) {
      return;
    }
    nextGlanceAtMs = nowMs + GLANCES_EVERY_MS;
    firstGlanceAtMs = Math.min(firstGlanceAtMs, nowMs);
    charge();
    SequencerReadClient.sendToAll(
        shard, copy.id(), glimpse == null ? Step.NO_BASE : glimpse.version());
  }

  void serveWaiting() {
    if (view == null && !stuck && awaitedLongEnough() && neverShown()) {
      view = StorelessView.of(loop, prefix.instantiate(), () -> _ -> null, List.of());
    }

    boolean mayShow = !floor.awaitsNeighbour() || aCallIsShortOfTime();
    if (view != null && shard.lease().uncontested() && mayShow) {
      List<CallAttempt> due = List.copyOf(waiting);
      waiting.clear();
      for (CallAttempt attempt : due) {
        if (waiting.isEmpty() && teller.runs().briefPauseMs() == 0) {
          serve(attempt);
        } else {
          waiting.add(attempt);
        }
      }
    } else if (view == null
        && shard.storeTrouble() != null
        && (firstGlanceAtMs == NOT_YET
            || loop.millis() - FIRST_GLIMPSE_WITHIN_MS >= firstGlanceAtMs)) {
      waiting.forEach(it -> it.answer(NO_STATE));
    }
    waiting.removeIf(CallAttempt::answered);
  }

  private boolean awaitedLongEnough() {
    return firstGlanceAtMs != NOT_YET
        && (loop.millis() - FIRST_GLIMPSE_WITHIN_MS >= firstGlanceAtMs || aCallIsShortOfTime());
  }

  private boolean aCallIsShortOfTime() {
    return !waiting.isEmpty()
        && waiting.getFirst().deadlineMs() - loop.millis() < 2 * LOOKS_EVERY_MS;
  }

  /** A region that has joined again may have shown the actor before it left. */
  private boolean neverShown() {
    Cluster cluster = shard.host().cluster();
    return shard.meta().storedCopies().surelyLacks(copy.id())
        && ViewFloor.of(shard, copy.id()) == null
        && cluster.topology().previousIncarnation(cluster.region()) == 0
        && !FirstPushWait.underWay(shard, 0);
  }

  private void serve(CallAttempt attempt) {
    if (attempt.answered()) {
      return;
    }
    shard.host().stats().add(HostStats.Event.STAND_IN_SERVED);
    Answer answer = attempt.isQuery() ? query(attempt) : update(attempt);
    if (attempt.isQuery()) {
      receipts.show(attempt, answer);
    } else if (answer instanceof Answer.Tentative) {
      receipts.answers().give(attempt, answer, shard.clock().receiptTimeS(shard.clockS()));
    } else {
      attempt.answer(answer);
    }
  }

  private Answer query(CallAttempt attempt) {
    if (objection(attempt) instanceof Answer objection) {
      return objection;
    }
    CallMessage.Call call = attempt.call();
    boolean tentative = call.view() == View.TENTATIVE && !accepted.isEmpty();
    if (!tentative && glimpse == null && !copy.emptyView().allows(0, true)) {
      return EmptyViewGuard.NOT_HEARD;
    }
    LiveState source = tentative ? view().state() : prefix.live();
    Answer answer = source.unreadable();
    if (answer == null) {
      answer =
          source.query(
              call.method(),
              call.arguments(),
              shard.host().regionClock().nowMs(),
              shard.host().loop().random());
    }
    if (teller.runs().pauseIfStopped(source, attempt)) {
      return StopCause.REFUSAL;
    }
    return switch (answer) {
      case Answer.Confirmed it -> shown(it.result(), tentative);
      case Answer.Rejected it when source.stop() == null ->
          new Answer.Rejected(it.reason(), false, AnswerCodec.basisOf(shown(null, tentative)));
      default -> answer;
    };
  }

  private Answer shown(byte @Nullable [] result, boolean tentative) {
    return tentative
        ? tentative(result, null, accepted.size())
        : new Answer.Confirmed(prefix.version(), result, staleMs());
  }

  private Answer update(CallAttempt attempt) {
    CallMessage.Call call = attempt.call();
    if (accepted.get(call.id()) instanceof Accepted earlier) {
      return earlier.call().method() == call.method() ? earlier.answer() : MAY_BE_REPEAT;
    }
    if (!surelyNew(call)) {
      return MAY_BE_REPEAT;
    }
    if (acceptedBytes > MOST_BYTES || view().full() || footprint.refusal() != null) {
      return FULL;
    }
    if (shard.meta().copiesClosed()) {
      return Receipts.LEAVING;
    }
    Answer objection = journal.refusal() instanceof Answer it ? it : objection(attempt);
    if (objection != null) {
      return objection;
    }
    RecordedUpdate update = attempt.toJournal(shard.host().regionClock().nowMs());
    LiveState state = view().state();
    Answer outcome = state.unreadable();
    outcome = outcome != null ? outcome : state.refusalOfArguments(update);
    outcome = outcome != null ? outcome : view().apply(update);
    copy.confirmedKeys()
        .askIfEvicted(outcome, copy.id(), glimpse == null ? 0 : glimpse.sequencer().era(), update);
    teller.runs().pauseIfStopped(state, attempt);
    return switch (CopyCallHandler.refusalIfStopped(state) instanceof Answer it ? it : outcome) {
      case Answer.Confirmed it -> accept(attempt, update, it.result(), null);
      case Answer.Rejected it -> accept(attempt, update, null, it.reason());
      case Answer other -> other;
    };
  }

  /** A task numbers its calls anew in each run, and gives them no place in a stream. */
  private boolean surelyNew(CallMessage.Call call) {
    StreamPosition position = call.position();
    if (shard.forgotten().mayInclude(call.bornMs())
        || RegionalKeys.mayInclude(call, shard.host().cluster())
        || (position != null && mayBeOvertaken(position))) {
      return false;
    }
    return call.id().named()
        ? !shard.host().unjournaledKeys().include(call)
            && (!call.id().chosen() || copy.confirmedKeys().loaded())
            && shard.outcomes().surelyAbsent(receipts.key(call.id()), receipts.unheardOf(call))
        : position != null
            && call.pooling() == null
            && !call.repeated()
            && !numbered.mayKnow(call.id().client());
  }

  private boolean mayBeOvertaken(StreamPosition position) {
    return marks.overtaken(position)
        || (numbered.recent().mayHaveOvertaken(position)
            && !StreamWatermarks.noneStored(shard, copy.id(), position));
  }

  private Answer accept(
      CallAttempt attempt,
      RecordedUpdate update,
      byte @Nullable [] result,
      @Nullable String objection) {
    CallMessage.Call call = attempt.call();
    Answer.Tentative answer = tentative(result, objection, accepted.size() + 1);
    if (accepted.isEmpty()) {
      basePosition = glimpse == null ? 0 : glimpse.position();
    }
    receipts
        .answers()
        .awaitUnloaded(basePosition, accepted.size() + 1, update, call.position(), answer);
    accepted.put(call.id(), new Accepted(call, attempt.from(), update, answer));
    acceptedBytes += UPDATE_BYTES + call.weightBytes() + 2L * AnswerCodec.payloadBytes(answer);
    if (call.position() instanceof StreamPosition position) {
      marks.raise(position, shard.clockS());
    }
    if (shard.clock().pastSlack()) {
      shard.meta().saveClockIfAheadS(ShardClock.SLACK_S);
    }
    charge();
    copy.changed();
    return answer;
  }

  private @Nullable Answer objection(CallAttempt attempt) {
    return shard.host().bans().objection(attempt) instanceof Answer banned
        ? banned
        : teller.runs().paused() ? StopCause.REFUSAL : null;
  }

  private Answer.Tentative tentative(
      byte @Nullable [] result, @Nullable String objection, int count) {
    long position = (glimpse == null ? 0 : glimpse.position()) + count;
    return new Answer.Tentative(
        prefix.version(), result, objection, shard.epoch(), position, staleMs(), null);
  }

  private long staleMs() {
    long ageMs = glimpse == null ? loop.wallMs() : loop.millis() - glimpsedAtMs;
    return ageMs < Cluster.OUTAGE_MS ? 0 : ageMs;
  }

  private void charge() {
    footprint.charge(3L * prefix.state().length + acceptedBytes);
  }

  private StorelessView view() {
    return Objects.requireNonNull(view);
  }

  private static Answer storeAway(String consequence) {
    return new Answer.Refused(
        Answer.Cause.STORE_UNAVAILABLE,
        "the region's store is not answering, " + consequence + "; try again shortly");
  }
}
