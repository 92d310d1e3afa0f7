package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.ClientOutcomes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a resident remembers of the clients that number their calls. The first of them are in its
 * header, which every update writes. Any more go to an {@link ClientTableOverflow}, so that an
 * update costs no more however many clients have called. Its {@link TaskOutcomes} lie beside them.
 */
final class ClientTable {
  /** Going through this many in a header costs about a tenth of one read of the store. */
  private static final int MOST_IN_HEADER = 128;

  /** A host with little room for idle actors keeps fewer, and at least one. */
  private static final int SHELF_BYTES_A_CLIENT = 512 << 10;

  /** Outcomes above one client's floor. A header full of such clients still fits a batch. */
  private static final int MOST_OF_A_CLIENT = 32_768;

  private static final Answer FLOOR_TOO_LOW =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "the actor keeps too many outcomes for this client; let its oldest call end first");

  /** Flags of the header. Disk formats before 6 have only the first. */
  private static final int HAS_ANNEX = 1;

  private static final int ANNEX_HAS_DATES = 2;
  private static final int HAS_NAMED_DATE = 4;
  private static final int HAS_TASK_OUTCOMES = 8;

  private final OwnershipRecord home;
  private final Shard shard;
  private final ActorId id;

  /** The header's part, until it is needed. A query never needs it. */
  private @Nullable Input unread;

  private @Nullable ClientOutcomes inHeader;
  private @Nullable ClientTableOverflow annex;
  private @Nullable TaskOutcomes ofTasks;

  /** The latest date among the actor's named outcomes, which lie under keys of their own. */
  private long namedBornMs;

  ClientTable(OwnershipRecord home, Shard shard, ActorId id) {
    this.id = id;
    this.home = home;
    this.shard = shard;
  }

  /** Takes the rest of a header. {@code shiftS} restates its times on this shard's clock. */
  void readHeader(Input in, long shiftS) {
    int flags = in.readByte();
    if ((flags & HAS_ANNEX) != 0) {
      annex().readHeader(in, shiftS, (flags & ANNEX_HAS_DATES) != 0);
    }
    namedBornMs = (flags & HAS_NAMED_DATE) == 0 ? 0 : CallDates.read(in);
    if ((flags & HAS_TASK_OUTCOMES) != 0) {
      ofTasks().readHeader(in);
    }
    unread = in;
    if (shiftS != 0) {
      inHeader().shiftClock(shiftS);
    }
  }

  void writeHeader(Output out) {
    long nowS = shard.clockS();
    if (annex != null && annex.expire(nowS)) {
      annex = null;
    }
    boolean hasNamed = hasNamed();
    ofTasks = ofTasks == null || ofTasks.isEmpty() ? null : ofTasks;
    out.writeByte(
        (annex == null ? 0 : HAS_ANNEX | ANNEX_HAS_DATES)
            | (hasNamed ? HAS_NAMED_DATE : 0)
            | (ofTasks == null ? 0 : HAS_TASK_OUTCOMES));
    if (annex != null) {
      annex.writeHeader(out);
    }
    if (hasNamed) {
      CallDates.write(namedBornMs, out);
    }
    if (ofTasks != null) {
      ofTasks.writeHeader(out);
    }
    inHeader().forgetExpired(nowS, shard.forgotten()::tryForget);
    inHeader().shedResults(Limits.RESULT_BYTES);
    inHeader().write(out);
  }

  /** Whether each call was applied is still known afterwards. */
  void dropResults() {
    inHeader().dropResults();
    ofTasks().dropResults();
  }

  /** The same for the rest of a stored header. */
  static void copyWithoutResults(Input in, Output out) {
    int flags = in.readByte();
    out.writeByte((flags & HAS_ANNEX) == 0 ? flags : flags | ANNEX_HAS_DATES);
    if ((flags & HAS_ANNEX) != 0) {
      ClientTableOverflow.copyHeader(in, (flags & ANNEX_HAS_DATES) != 0, out);
    }
    if ((flags & HAS_NAMED_DATE) != 0) {
      CallDates.write(CallDates.read(in), out);
    }
    if ((flags & HAS_TASK_OUTCOMES) != 0) {
      TaskOutcomes.copyWithoutResults(in, out);
    }
    ClientOutcomes.copyWithoutResults(in, out);
  }

  TaskOutcomes ofTasks() {
    if (ofTasks == null) {
      ofTasks = new TaskOutcomes(shard, id);
    }
    return ofTasks;
  }

  boolean hasTaskOutcomes() {
    return ofTasks != null;
  }

  /** Whether the store may hold some of this under keys that a handover must take along. */
  boolean hasAnnex() {
    return annex != null;
  }

  /** Whether a named outcome would be missed, were it left behind. */
  boolean hasNamed() {
    return !shard.forgotten().cover(namedBornMs);
  }

  /** Notes the date of a named outcome, and returns whether the header has changed. */
  boolean addNamed(long bornMs) {
    boolean later = bornMs > namedBornMs;
    namedBornMs = Math.max(namedBornMs, CallDates.rounded(bornMs));
    return later;
  }

  /** Whether all that is known of a client is in memory. If not, {@link #fetch} it. */
  boolean atHand(long client) {
    return annex == null || annex.holds(client) || inHeader().knows(client);
  }

  /** Reads a client. It stays at hand until the next {@link #save}. */
  void fetch(long client, Runnable then) {
    annex().fetch(client, then);
  }

  /** What a call that has been seen before is told, or null. A named one may also have a row. */
  @Nullable Answer recall(CallId call, int method) {
    if (call.named()) {
      return ofTasks == null ? null : ofTasks.recall(call, method);
    }
    ClientOutcomes outcomes = Objects.requireNonNullElse(annexed(call.client()), inHeader());
    Answer earlier = outcomes.recall(call);
    return earlier != null && outcomes.usedForOtherMethod(call, method)
        ? StoredOutcome.OTHER_METHOD
        : earlier;
  }

  /** Why a new call may not run, or null. A client's oldest always may, so its floor can rise. */
  @Nullable Answer refusal(CallMessage.Call call) {
    long client = call.id().client();
    ClientOutcomes outcomes = Objects.requireNonNullElse(annexed(client), inHeader());
    return call.id().sequence() > call.floor()
            && outcomes.countFrom(client, call.floor()) >= MOST_OF_A_CLIENT
        ? FLOOR_TOO_LOW
        : null;
  }

  void add(CallMessage.Call call, Answer outcome, long nowS) {
    long client = call.id().client();
    boolean annexed =
        annexed(client) != null
            || (inHeader().clientCount() >= mostInHeader() && !inHeader().knows(client));
    ClientOutcomes outcomes = annexed ? annex().toChange(client, call.bornMs(), nowS) : inHeader();
    outcomes.raiseFloor(client, call.floor(), nowS);
    outcomes.add(call.id(), outcome, call.bornMs(), nowS);
    outcomes.noteMethod(call.id(), call.method());
  }

  /** Ends a run of calls, none of which may still be queued. The header must be saved with it. */
  void save() {
    if (annex != null) {
      annex.save();
    }
  }

  private @Nullable ClientOutcomes annexed(long client) {
    return annex == null ? null : annex.of(client);
  }

  private long mostInHeader() {
    return Math.clamp(
        shard.host().resting().limitBytes() / SHELF_BYTES_A_CLIENT, 1, MOST_IN_HEADER);
  }

  private ClientOutcomes inHeader() {
    if (inHeader == null) {
      inHeader = unread == null ? new ClientOutcomes() : ClientOutcomes.read(unread);
    }
    return inHeader;
  }

  private ClientTableOverflow annex() {
    if (annex == null) {
      annex = new ClientTableOverflow(home, shard, id);
    }
    return annex;
  }
}
