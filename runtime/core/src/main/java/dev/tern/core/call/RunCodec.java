package dev.tern.core.call;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.Pooling;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.core.call.CallMessage.Reply;
import dev.tern.core.call.CallMessage.Run;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The wire form of a run and of its replies. An entry that follows on from the one before takes
 * only what differs. Any other is written whole.
 */
final class RunCodec {
  private static final int WHOLE = 0;
  private static final int FOLLOWS = 1;
  private static final int FOLLOWS_WITH_METHOD = 2;

  /** The next of a pool, which is another socket's. */
  private static final int FOLLOWS_IN_POOL = 3;

  /** A reply with the same refusal as the last that had one. */
  private static final int REFUSED_ALIKE = 4;

  /** More than any run has. Three bytes make a reply, which takes a hundred once it is read. */
  private static final int MOST_REPLIES = 16 * Run.MOST_CALLS;

  private RunCodec() {}

  static void writeCalls(List<Call> calls, Output out) {
    out.writeVarLong(calls.size());
    Call last = null;
    for (Call call : calls) {
      if (last != null
          && last.position() instanceof StreamPosition before
          && call.position() instanceof StreamPosition position
          && position.stream() == before.stream()
          && position.mayOvertake()
          && call.pooling() == null
          && call.caller().equals(last.caller())
          && follows(call, last)) {
        if (call.method() == last.method() && call.resultMark() == last.resultMark()) {
          out.writeByte(FOLLOWS);
        } else {
          out.writeByte(FOLLOWS_WITH_METHOD)
              .writeInt(call.method())
              .writeVarLong(call.resultMark());
        }
        out.writeVarLong(position.serial() - before.serial());
        out.writeVarLong(call.ticket() - last.ticket()).writeBytes(call.arguments());
        out.writeVarLong(call.bornMs() - last.bornMs());
      } else if (last != null
          && call.pooling() instanceof Pooling.Key key
          && call.position() instanceof StreamPosition position
          && call.method() == last.method()
          && call.resultMark() == last.resultMark()
          && follows(call, last)) {
        out.writeByte(FOLLOWS_IN_POOL).writeVarLong(call.ticket() - last.ticket());
        position.write(out.writeBytes(call.arguments()));
        key.write(out.writeString(call.caller()).writeVarLong(call.bornMs()));
      } else {
        call.writeFields(out.writeByte(WHOLE));
      }
      last = call;
    }
  }

  private static boolean follows(Call call, Call last) {
    return !call.id().named()
        && !last.id().named()
        && call.id().client() == last.id().client()
        && call.id().sequence() == last.id().sequence() + 1
        && call.floor() == last.floor()
        && call.view() == last.view()
        && call.ifVersion() == last.ifVersion()
        && call.moveHere() == last.moveHere()
        && call.trace() == null
        && call.repeated() == last.repeated()
        && call.era() == last.era()
        && call.deadline() == last.deadline()
        && mayBeFollowed(last);
  }

  /** A follower costs its sender five bytes, and its receiver as much as a whole call. */
  private static boolean mayBeFollowed(Call call) {
    return call.actor().keyBytes() <= Limits.KEY_BYTES
        && call.caller().length() <= Limits.KEY_BYTES;
  }

  static List<Call> readCalls(Input in) {
    int count = in.readCount();
    if (count == 0 || count > Run.MOST_CALLS) {
      throw new Malformed("a run must have from 1 to " + Run.MOST_CALLS + " calls");
    }
    List<Call> calls = new ArrayList<>(count);
    Call last = null;
    while (calls.size() < count) {
      int form = in.readByte();
      Call call = form == WHOLE ? Call.readFields(in) : readFollower(last, form, in);
      if (last != null && form == WHOLE && !Run.mayJoin(call, last)) {
        throw new Malformed("a run's calls must be for one actor in one region");
      }
      calls.add(call);
      last = call;
    }
    return calls;
  }

  private static Call readFollower(@Nullable Call last, int form, Input in) {
    if (form > FOLLOWS_IN_POOL || last == null || last.id().named() || !mayBeFollowed(last)) {
      throw new Malformed("a call of a run has nothing to follow on from");
    }
    if (form == FOLLOWS_IN_POOL) {
      return readPooled(last, in);
    }
    if (!(last.position() instanceof StreamPosition before)) {
      throw new Malformed("a call of a run has no position to follow on from");
    }
    int method = form == FOLLOWS ? last.method() : in.readInt();
    int resultMark = form == FOLLOWS ? last.resultMark() : in.readVarInt();
    long serial = before.serial() + in.readVarLong();
    if (serial < StreamPosition.OVERTAKEN) {
      throw new Malformed("the serial of an update is negative");
    }
    return new Call(
        last.ticket() + in.readVarLong(),
        last.actor(),
        method,
        CallId.numbered(last.id().client(), last.id().sequence() + 1),
        last.floor(),
        last.view(),
        last.ifVersion(),
        last.moveHere(),
        in.readBytes(),
        null,
        last.region(),
        new StreamPosition(before.stream(), serial, true),
        last.repeated(),
        last.era(),
        last.caller(),
        last.bornMs() + in.readVarLong(),
        resultMark,
        null,
        last.deadline());
  }

  private static Call readPooled(Call last, Input in) {
    return new Call(
        last.ticket() + in.readVarLong(),
        last.actor(),
        last.method(),
        CallId.numbered(last.id().client(), last.id().sequence() + 1),
        last.floor(),
        last.view(),
        last.ifVersion(),
        last.moveHere(),
        in.readBytes(),
        null,
        last.region(),
        StreamPosition.read(in),
        last.repeated(),
        last.era(),
        in.readString(),
        in.readVarLong(),
        last.resultMark(),
        Pooling.Key.read(in),
        last.deadline());
  }

  static void writeReplies(List<Reply> replies, Output out) {
    out.writeVarLong(replies.size());
    Reply last = null;
    Answer refusal = null;
    for (Reply reply : replies) {
      if (last != null && resultIfItFollows(reply, last) instanceof byte[] result) {
        out.writeByte(FOLLOWS).writeVarLong(reply.ticket() - last.ticket()).writeBytes(result);
      } else if (last != null && reply.issuedAtS() == 0 && reply.answer().equals(refusal)) {
        out.writeByte(REFUSED_ALIKE).writeVarLong(reply.ticket() - last.ticket());
      } else {
        refusal = reply.answer() instanceof Answer.Refused it ? it : refusal;
        AnswerCodec.writeForCaller(
            reply.answer(), out.writeByte(WHOLE).writeVarLong(reply.ticket()));
        out.writeVarLong(reply.issuedAtS());
      }
      last = reply;
    }
  }

  private static byte @Nullable [] resultIfItFollows(Reply reply, Reply last) {
    return reply.answer() instanceof Answer.Tentative it
            && last.answer() instanceof Answer.Tentative before
            && reply.issuedAtS() == last.issuedAtS()
            && it.objection() == null
            && it.version() == before.version()
            && it.epoch() == before.epoch()
            && it.position() == before.position() + 1
            && it.staleMs() == before.staleMs()
        ? it.result()
        : null;
  }

  static List<Reply> readReplies(Input in) {
    int count = in.readCount();
    if (count > MOST_REPLIES) {
      throw new Malformed("a message has at most " + MOST_REPLIES + " replies");
    }
    List<Reply> replies = new ArrayList<>(count);
    Reply last = null;
    Answer refusal = null;
    while (replies.size() < count) {
      int form = in.readByte();
      if (form == WHOLE) {
        last = new Reply(in.readVarLong(), AnswerCodec.read(in), in.readVarLong());
        refusal = last.answer() instanceof Answer.Refused it ? it : refusal;
      } else if (form == REFUSED_ALIKE && last != null && refusal != null) {
        last = new Reply(last.ticket() + in.readVarLong(), refusal, 0);
      } else if (form == FOLLOWS && last != null && last.answer() instanceof Answer.Tentative it) {
        long ticket = last.ticket() + in.readVarLong();
        Answer answer =
            new Answer.Tentative(
                it.version(),
                in.readBytes(),
                null,
                it.epoch(),
                it.position() + 1,
                it.staleMs(),
                null);
        last = new Reply(ticket, answer, last.issuedAtS());
      } else {
        throw new Malformed("a reply of a run has nothing to follow on from");
      }
      replies.add(last);
    }
    return replies;
  }
}
