package dev.tern.core.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.core.store.StoredShard;
import dev.tern.core.trade.TradeRecord;
import java.util.List;

/** The {@link Protocol#RECOVERY} protocol, between an operator's command and a host. */
public sealed interface RecoveryMessage extends Message {
  /** In place of a region: whichever the host is in. */
  int ANY_REGION = 0;

  /** It names the region by id, because another incarnation may listen at the address. */
  record Request(long ticket, int region, int shard, RecoveryRequest errand)
      implements RecoveryMessage {
    @Override
    public void write(Output out) {
      out.writeBoolean(true).writeVarLong(ticket).writeVarLong(region).writeVarLong(shard);
      switch (errand) {
        case RecoveryRequest.Look _ -> out.writeByte(0);
        case RecoveryRequest.Propose it -> it.next().write(out.writeByte(1));
        case RecoveryRequest.ListHomes _ -> out.writeByte(2);
        case RecoveryRequest.Survey it ->
            out.writeByte(3)
                .writeVarLong(it.topologyVersion())
                .writeVarLong(it.era())
                .writeBoolean(it.together());
        case RecoveryRequest.Turn it ->
            out.writeByte(4).writeVarLong(it.session()).writeVarLong(it.page());
        case RecoveryRequest.Install it ->
            new ShardEnvelope(0, region, shard, it.parcel())
                .write(out.writeByte(5).writeVarLong(it.session()));

        case RecoveryRequest.Order it -> {
          it.actor().write(out.writeByte(7).writeVarLong(it.session()));
          out.writeVarLong(it.region())
              .writeList(it.batches(), (batch, to) -> to.writeBytes(batch.bytes()));
        }
        case RecoveryRequest.Bind it ->
            out.writeByte(8).writeVarLong(it.topologyVersion()).writeBoolean(it.serving());
        case RecoveryRequest.CheckCommits it -> out.writeByte(12).writeBoolean(it.awaitsStandby());
        case RecoveryRequest.NoteBackup _ -> out.writeByte(20);
        case RecoveryRequest.Load it -> it.part().write(out.writeByte(30).writeLong(it.backup()));
        case RecoveryRequest.CheckNames _ -> out.writeByte(31);
        case RecoveryRequest.StepCut it ->
            out.writeByte(21).writeLong(it.cut()).writeByte(it.step().ordinal());
        case RecoveryRequest.ReadCut it ->
            out.writeByte(22).writeLong(it.cut()).writeBytes(it.from());
        case RecoveryRequest.ListTrades _ -> out.writeByte(9);
        case RecoveryRequest.ListHeard it -> out.writeByte(11).writeVarLong(it.withinMs());
        case RecoveryRequest.Redo it -> {
          it.actor().write(out.writeByte(10).writeVarLong(it.session()));
          out.writeList(it.missed(), TradeRecord::write).writeBoolean(it.handover() != null);
          if (it.handover() instanceof ShardMessage handover) {
            new ShardEnvelope(0, region, shard, handover).write(out);
          }
        }
      }
    }

    private static Request read(Input in) {
      long ticket = in.readVarLong();
      int region = in.readVarInt();
      int shard = in.readVarInt();
      if (shard >= Limits.SHARDS) {
        throw new Malformed("there is no shard " + shard);
      }
      RecoveryRequest errand =
          switch (in.readByte()) {
            case 0 -> new RecoveryRequest.Look();
            case 1 -> new RecoveryRequest.Propose(Topology.read(in));
            case 2 -> new RecoveryRequest.ListHomes();
            case 3 ->
                new RecoveryRequest.Survey(in.readVarLong(), in.readVarInt(), in.readBoolean());
            case 4 -> new RecoveryRequest.Turn(in.readVarLong(), in.readVarInt());
            case 5 ->
                new RecoveryRequest.Install(
                    in.readVarLong(), parcelFor(shard, ShardEnvelope.read(in)));

            case 7 -> orderFor(shard, in);
            case 8 -> new RecoveryRequest.Bind(in.readVarLong(), in.readBoolean());
            case 9 -> new RecoveryRequest.ListTrades();
            case 10 -> redoFor(shard, in);
            case 11 -> new RecoveryRequest.ListHeard(in.readVarInt());
            case 12 -> new RecoveryRequest.CheckCommits(in.readBoolean());
            case 20 -> new RecoveryRequest.NoteBackup();
            case 30 -> new RecoveryRequest.Load(in.readLong(), StoredShard.read(in));
            case 31 -> new RecoveryRequest.CheckNames();
            case 21 -> new RecoveryRequest.StepCut(in.readLong(), in.readEnum(Cuts.Step.values()));
            case 22 -> new RecoveryRequest.ReadCut(in.readLong(), in.readBytes());
            default -> throw new Malformed("unknown kind of errand");
          };
      return new Request(ticket, region, shard, errand);
    }

    private static RecoveryRequest orderFor(int shard, Input in) {
      RecoveryRequest.Order order =
          new RecoveryRequest.Order(
              in.readVarLong(),
              ActorId.read(in),
              in.readVarInt(),
              in.readList(it -> UpdateBatch.of(it.readBytes())));
      if (order.actor().shard() != shard || order.batches().isEmpty()) {
        throw new Malformed("a journal is empty, or for another shard than its request");
      }
      return order;
    }

    private static RecoveryRequest redoFor(int shard, Input in) {
      long session = in.readVarLong();
      ActorId actor = ActorId.read(in);
      List<TradeRecord> missed = in.readList(TradeRecord::read);
      if (actor.shard() != shard || !missed.stream().allMatch(it -> it.includes(actor))) {
        throw new Malformed("a trade is for another shard or actor than its request");
      }
      if (!in.readBoolean()) {
        return new RecoveryRequest.Redo(session, actor, null, missed);
      }
      if (ShardEnvelope.read(in).body() instanceof ShardMessage.Handover it
          && it.actor().equals(actor)) {
        return new RecoveryRequest.Redo(session, actor, it, missed);
      }
      throw new Malformed("trades came with something other than their actor");
    }

    private static ShardMessage parcelFor(int shard, ShardEnvelope envelope) {
      if (envelope.shard() != shard) {
        throw new Malformed("a parcel is for another shard than its request");
      }
      return envelope.body();
    }
  }

  record Reply(long ticket, RecoveryResponse finding) implements RecoveryMessage {
    @Override
    public void write(Output out) {
      out.writeBoolean(false).writeVarLong(ticket);
      switch (finding) {
        case RecoveryResponse.Outlook it -> it.topology().write(out.writeByte(0));
        case RecoveryResponse.Rows it ->
            begin(1, it, out).writeVarLong(it.clockS()).writeList(it.present(), Store.Entry::write);
        case RecoveryResponse.Sightings it ->
            begin(2, it, out).writeList(it.seen(), LocationReport::write);
        case RecoveryResponse.Done _ -> out.writeByte(3);
        case RecoveryResponse.Elsewhere it -> it.owner().write(out.writeByte(4));
        case RecoveryResponse.Trouble it ->
            out.writeByte(5).writeString(it.reason()).writeBoolean(it.lasting());
        case RecoveryResponse.CommitsChecked it ->
            out.writeByte(9).writeBoolean(it.trusted()).writeBoolean(it.shipped());

        case RecoveryResponse.CutStatus it -> it.status().write(out.writeByte(21));
        case RecoveryResponse.CutRows it -> it.rows().write(out.writeByte(22));
        case RecoveryResponse.Heard it ->
            out.writeByte(8).writeList(it.regions(), (id, to) -> to.writeVarLong(id));
        case RecoveryResponse.Verdicts it ->
            out.writeByte(7)
                .writeBoolean(it.all())
                .writeList(it.pages(), (page, to) -> to.writeBytes(page.bytes()));
      }
    }

    private static Output begin(int tag, RecoveryResponse.Page page, Output out) {
      return out.writeByte(tag).writeVarLong(page.session()).writeBoolean(page.more());
    }

    private static Reply read(Input in) {
      long ticket = in.readVarLong();
      RecoveryResponse finding =
          switch (in.readByte()) {
            case 0 -> new RecoveryResponse.Outlook(Topology.read(in));
            case 1 ->
                new RecoveryResponse.Rows(
                    in.readVarLong(),
                    in.readBoolean(),
                    in.readVarLong(),
                    in.readList(Store.Entry::read));
            case 2 ->
                new RecoveryResponse.Sightings(
                    in.readVarLong(), in.readBoolean(), in.readList(LocationReport::read));
            case 3 -> new RecoveryResponse.Done();
            case 4 -> new RecoveryResponse.Elsewhere(Address.read(in));
            case 5 -> new RecoveryResponse.Trouble(in.readString(), in.readBoolean());

            case 7 ->
                new RecoveryResponse.Verdicts(
                    in.readBoolean(), in.readList(it -> VerdictPage.of(it.readBytes())));
            case 8 -> new RecoveryResponse.Heard(in.readList(Input::readVarInt));
            case 9 -> new RecoveryResponse.CommitsChecked(in.readBoolean(), in.readBoolean());
            case 21 -> new RecoveryResponse.CutStatus(Cuts.Status.read(in));
            case 22 -> new RecoveryResponse.CutRows(Cuts.Rows.read(in));
            default -> throw new Malformed("unknown kind of finding");
          };
      return new Reply(ticket, finding);
    }
  }

  @Override
  default Protocol protocol() {
    return Protocol.RECOVERY;
  }

  static RecoveryMessage read(Input in) {
    return in.readBoolean() ? Request.read(in) : Reply.read(in);
  }
}
