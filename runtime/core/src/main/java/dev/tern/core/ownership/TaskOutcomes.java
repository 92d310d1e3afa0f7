package dev.tern.core.ownership;

import static dev.tern.core.shard.AwaitedUpdates.UNLISTED;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.AwaitedUpdates;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.ClientOutcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a few {@linkplain CallId#awaited awaited} updates, in their actor's header. Such
 * an update so costs no row of its own. Any more, and large ones, go to the outcome store.
 *
 * <p>An outcome is <em>awaited</em> until its task releases it. The next save of the header learns
 * of that from the shard's {@link AwaitedUpdates}. It is then <em>released</em>: it has no result,
 * and only keeps a late attempt from running, for the usual term.
 */
final class TaskOutcomes {
  private static final int MOST = 8;
  private static final int MOST_PAYLOAD_BYTES = 128;

  /** Stands where an awaited outcome has the number of its list. No ticket is so low. */
  private static final long RELEASED = 1;

  private static final class Entry {
    final CallId id;
    final int method;
    Answer answer;
    long list;
    long untilS;
    long bornMs;

    Entry(CallId id, int method, Answer answer, long list, long untilS, long bornMs) {
      this.id = id;
      this.method = method;
      this.answer = answer;
      this.list = list;
      this.untilS = untilS;
      this.bornMs = bornMs;
    }

    static Entry read(Input in) {
      CallId id = new CallId(true, in.readLong(), in.readLong());
      return new Entry(
          id,
          in.readInt(),
          AnswerCodec.read(in),
          in.readVarLong(),
          in.readVarLong(),
          CallDates.read(in));
    }

    void write(Output out) {
      AnswerCodec.write(
          answer, out.writeLong(id.client()).writeLong(id.sequence()).writeInt(method));
      CallDates.write(bornMs, out.writeVarLong(list).writeVarLong(untilS));
    }
  }

  private final Shard shard;
  private final ActorId actor;

  /** The header's part, until it is needed. A query never needs it. */
  private @Nullable Input unread;

  private final List<Entry> entries = new ArrayList<>(0);

  TaskOutcomes(Shard shard, ActorId actor) {
    this.shard = shard;
    this.actor = actor;
  }

  void readHeader(Input in) {
    unread = in.readSlice();
  }

  boolean isEmpty() {
    return entries().isEmpty();
  }

  void writeHeader(Output out) {
    Output all = new Output(48 * entries().size() + MOST_PAYLOAD_BYTES);
    entries.forEach(it -> it.write(all));
    out.writeBytes(all.array(), 0, all.size());
  }

  /** What a repeat of an update is told, or null if its outcome is not here. */
  @Nullable Answer recall(CallId id, int method) {
    if (!(find(id) instanceof Entry it)) {
      return null;
    }
    return it.method == method ? it.answer : StoredOutcome.OTHER_METHOD;
  }

  /** Returns false if the outcome must be kept elsewhere. Otherwise the header must be saved. */
  boolean add(CallMessage.Call call, Answer outcome) {
    if (entries().size() == MOST
        || !(outcome instanceof Answer.Confirmed || outcome instanceof Answer.Rejected)
        || AnswerCodec.payloadBytes(outcome) > MOST_PAYLOAD_BYTES) {
      return false;
    }
    long list = awaited().add(actor, call.id());
    long untilS = shard.clockS() + StoredOutcome.LASTING_S;
    return list != UNLISTED
        && entries.add(new Entry(call.id(), call.method(), outcome, list, untilS, call.bornMs()));
  }

  /** Takes a release that no list knew of, and returns whether the header has changed. */
  boolean release(CallId id) {
    if (find(id) instanceof Entry it && it.list != RELEASED) {
      release(it);
      return true;
    }
    return false;
  }

  /**
   * Goes before each save of the header. An outcome that nobody has released in a week is passed
   * on, since only the outcome store can forget one safely.
   */
  void update(BiConsumer<CallId, StoredOutcome> abandoned) {
    long nowS = shard.clockS();
    for (int i = entries().size() - 1; i >= 0; i--) {
      Entry it = entries.get(i);
      if (it.list != RELEASED && awaited().wasReleased(it.list, actor, it.id)) {
        release(it);
      } else if (it.untilS < nowS && it.list != RELEASED) {
        awaited().remove(actor, it.id);
        abandoned.accept(it.id, asRow(entries.remove(i), nowS));
      } else if (it.untilS < nowS && shard.forgotten().tryForget(it.bornMs)) {
        entries.remove(i);
      }
    }
  }

  /** For an actor that leaves. A release that is still to come must then find it. */
  void unlist() {
    for (Entry it : entries()) {
      if (it.list != RELEASED && awaited().wasReleased(it.list, actor, it.id)) {
        release(it);
      } else if (it.list != RELEASED) {
        awaited().remove(actor, it.id);
        it.list = UNLISTED;
      }
    }
  }

  /** For a header that another shard wrote. {@code shiftS} restates its times. */
  void arrived(long shiftS) {
    for (Entry it : entries()) {
      it.list = it.list == RELEASED ? RELEASED : UNLISTED;
      it.untilS = Math.max(0, it.untilS + shiftS);
    }
  }

  void dropResults() {
    entries().forEach(it -> it.answer = ClientOutcomes.withoutPayload(it.answer));
  }

  /** The same for this part of a stored header. */
  static void copyWithoutResults(Input in, Output out) {
    Output all = new Output();
    for (Input stored = in.readSlice(); stored.remaining() > 0; ) {
      Entry it = Entry.read(stored);
      it.answer = ClientOutcomes.withoutPayload(it.answer);
      it.write(all);
    }
    out.writeBytes(all.toBytes());
  }

  private void release(Entry it) {
    it.list = RELEASED;
    it.answer = ClientOutcomes.withoutPayload(it.answer);
    it.untilS = shard.clockS() + ClientOutcomes.KEPT_S;
    // Each run of the task dated its attempts anew, and all have left by now.
    it.bornMs = Math.max(it.bornMs, shard.forgotten().dateMs());
  }

  private static StoredOutcome asRow(Entry it, long nowS) {
    long ageS = StoredOutcome.LASTING_S + nowS - it.untilS;
    return new StoredOutcome(
        nowS, it.method, it.answer, 0, ageS, StoredOutcome.Term.AWAITED, 0, false, it.bornMs);
  }

  private @Nullable Entry find(CallId id) {
    for (Entry it : entries()) {
      if (it.id.equals(id)) {
        return it;
      }
    }
    return null;
  }

  private List<Entry> entries() {
    while (unread != null && unread.remaining() > 0) {
      entries.add(Entry.read(unread));
    }
    return entries;
  }

  private AwaitedUpdates awaited() {
    return shard.outcomes().awaited();
  }
}
