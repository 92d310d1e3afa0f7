package dev.tern.core.call;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Call;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.CallMessage.Inquiry;
import dev.tern.core.call.CallMessage.Limited;
import dev.tern.core.call.CallMessage.Missing;
import dev.tern.core.call.CallMessage.Renew;
import dev.tern.core.call.CallMessage.Renewed;
import dev.tern.core.call.CallMessage.Replies;
import dev.tern.core.call.CallMessage.Reply;
import dev.tern.core.call.CallMessage.RollCall;
import dev.tern.core.call.CallMessage.Run;
import dev.tern.core.call.CallMessage.Track;
import dev.tern.core.call.CallMessage.Unwatch;
import dev.tern.core.call.CallMessage.Verdict;
import dev.tern.core.call.CallMessage.Verdicts;
import java.util.List;

/** The form of each {@link CallMessage} on the wire. */
final class CallCodec {
  private CallCodec() {}

  static void write(CallMessage message, Output out) {
    switch (message) {
      case Call it -> it.writeFields(out.writeByte(0));
      case Reply it -> {
        AnswerCodec.writeForCaller(it.answer(), out.writeByte(1).writeVarLong(it.ticket()));
        out.writeVarLong(it.issuedAtS());
      }
      case Verdict it -> {
        it.actor().write(out.writeByte(2));
        it.id().write(out);
        AnswerCodec.write(it.answer(), out);
      }
      case Track it -> {
        it.actor().write(out.writeByte(3).writeVarLong(it.region()));
        out.writeLong(it.client()).writeVarLong(it.from()).writeVarLong(it.to());
        out.writeList(it.except(), (number, to) -> to.writeVarLong(number));
        out.writeVarLong(it.issuedAtS()).writeVarLong(it.laterFrom());
      }
      case Await it -> {
        it.question().write(out.writeByte(20).writeLong(it.watch()));
        it.seen().write(out);
        it.audience().write(out);
        it.place().write(out.writeVarLong(it.askedMs()).writeVarLong(it.credit()));
      }
      case Change it -> {
        AnswerCodec.writeForCaller(it.answer(), out.writeByte(21).writeLong(it.watch()));
        it.mark().write(out);
        it.place().write(out.writeVarLong(it.askedMs()));
      }
      case Unwatch it ->
          it.place().write(out.writeByte(22).writeLong(it.watch()).writeVarLong(it.silentMs()));
      case Renew it -> {
        it.silences().write(out.writeByte(23));
        it.place().write(out);
      }
      case Renewed it -> it.place().write(out.writeByte(24));
      case RollCall it -> {
        writeIds(it.holds(), out.writeByte(25));
        writeIds(it.relays(), out);
        it.digests().forEach(out::writeLong);
      }
      case Missing it -> writeIds(it.ids(), out.writeByte(26));
      case Limited _ -> out.writeByte(8);
      case Run it -> RunCodec.writeCalls(it.calls(), out.writeByte(6));
      case Replies it -> RunCodec.writeReplies(it.replies(), out.writeByte(7));
      case Inquiry it -> it.receipt().write(out.writeByte(4).writeVarLong(it.ticket()));
      case Verdicts it -> {
        it.actor().write(out.writeByte(5));
        it.run().write(out);
      }
    }
  }

  private static void writeIds(List<Long> ids, Output out) {
    out.writeList(ids, (id, to) -> to.writeLong(id));
  }

  static CallMessage read(Input in) {
    return switch (in.readByte()) {
      case 0 -> Call.readFields(in);
      case 1 -> new Reply(in.readVarLong(), AnswerCodec.read(in), in.readVarLong());
      case 2 -> new Verdict(ActorId.read(in), CallId.read(in), AnswerCodec.read(in));
      case 3 ->
          new Track(
              in.readVarInt(),
              ActorId.read(in),
              in.readLong(),
              in.readVarLong(),
              in.readVarLong(),
              in.readList(Input::readVarLong),
              in.readVarLong(),
              in.readVarLong());
      case 4 -> new Inquiry(in.readVarLong(), UpdateReceipt.read(in));
      case 5 -> new Verdicts(ActorId.read(in), VerdictRun.read(in));
      case 6 -> new Run(RunCodec.readCalls(in));
      case 7 -> new Replies(RunCodec.readReplies(in));
      case 8 -> new Limited();
      case 20 ->
          new Await(
              in.readLong(),
              WatchKey.read(in),
              WatchCursor.read(in),
              Audience.read(in),
              in.readVarLong(),
              in.readVarInt(),
              LeasePlace.read(in));
      case 21 ->
          new Change(
              in.readLong(),
              AnswerCodec.read(in),
              WatchCursor.read(in),
              in.readVarLong(),
              LeasePlace.read(in));
      case 22 -> new Unwatch(in.readLong(), in.readVarInt(), LeasePlace.read(in));
      case 23 -> new Renew(Silences.read(in), LeasePlace.read(in));
      case 24 -> new Renewed(LeasePlace.read(in));
      case 25 -> {
        List<Long> holds = in.readList(Input::readLong);
        List<Long> relays = in.readList(Input::readLong);
        yield new RollCall(holds, relays, relays.stream().map(_ -> in.readLong()).toList());
      }
      case 26 -> new Missing(in.readList(Input::readLong));
      default -> throw new Malformed("unknown kind of call message");
    };
  }
}
