package dev.tern.core.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.Envelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.core.store.Store;

/** The {@link Protocol#RECOVERY} protocol, between an operator's command and a host. */
public sealed interface RecoveryMessage extends Message {
  /** In place of a region: whichever the host is in. */
  int ANY_REGION = 0;

  /** It names the region by id, because another incarnation may listen at the address. */
  record Request(long ticket, int region, int shard, Errand errand) implements RecoveryMessage {
    @Override
    public void write(Output out) {
      out.writeBoolean(true).writeVarLong(ticket).writeVarLong(region).writeVarLong(shard);
      switch (errand) {
        case Errand.Look _ -> out.writeByte(0);
        case Errand.Propose it -> it.next().write(out.writeByte(1));
        case Errand.Capture _ -> out.writeByte(2);
        case Errand.Survey it ->
            out.writeByte(3).writeVarLong(it.topologyVersion()).writeVarLong(it.era());
        case Errand.Turn it -> out.writeByte(4).writeVarLong(it.session()).writeVarLong(it.page());
        case Errand.Install it ->
            new Envelope(0, region, shard, it.parcel())
                .write(out.writeByte(5).writeVarLong(it.session()));
        case Errand.Hold it ->
            out.writeByte(6).writeLong(it.backup()).writeByte(it.step().ordinal());
      }
    }

    private static Request read(Input in) {
      long ticket = in.readVarLong();
      int region = in.readVarInt();
      int shard = in.readVarInt();
      if (shard >= Limits.SHARDS) {
        throw new Malformed("there is no shard " + shard);
      }
      Errand errand =
          switch (in.readByte()) {
            case 0 -> new Errand.Look();
            case 1 -> new Errand.Propose(Topology.read(in));
            case 2 -> new Errand.Capture();
            case 3 -> new Errand.Survey(in.readVarLong(), in.readVarInt());
            case 4 -> new Errand.Turn(in.readVarLong(), in.readVarInt());
            case 5 -> new Errand.Install(in.readVarLong(), parcelFor(shard, Envelope.read(in)));
            case 6 -> new Errand.Hold(in.readLong(), in.readEnum(Errand.Hold.Step.values()));
            default -> throw new Malformed("unknown kind of errand");
          };
      return new Request(ticket, region, shard, errand);
    }

    private static ShardMessage parcelFor(int shard, Envelope envelope) {
      if (envelope.shard() != shard) {
        throw new Malformed("a parcel is for another shard than its request");
      }
      return envelope.body();
    }
  }

  record Reply(long ticket, Finding finding) implements RecoveryMessage {
    @Override
    public void write(Output out) {
      out.writeBoolean(false).writeVarLong(ticket);
      switch (finding) {
        case Finding.Outlook it -> it.topology().write(out.writeByte(0));
        case Finding.Rows it ->
            begin(1, it, out)
                .writeVarLong(it.clockS())
                .writeList(it.present(), Store.Entry::write)
                .writeList(it.deleted(), (key, to) -> to.writeBytes(key));
        case Finding.Sightings it -> begin(2, it, out).writeList(it.seen(), Sighting::write);
        case Finding.Done _ -> out.writeByte(3);
        case Finding.Elsewhere it -> it.owner().write(out.writeByte(4));
        case Finding.Trouble it ->
            out.writeByte(5).writeString(it.reason()).writeBoolean(it.lasting());
        case Finding.Lapsed _ -> out.writeByte(6);
      }
    }

    private static Output begin(int tag, Finding.Page page, Output out) {
      return out.writeByte(tag).writeVarLong(page.session()).writeBoolean(page.more());
    }

    private static Reply read(Input in) {
      long ticket = in.readVarLong();
      Finding finding =
          switch (in.readByte()) {
            case 0 -> new Finding.Outlook(Topology.read(in));
            case 1 ->
                new Finding.Rows(
                    in.readVarLong(),
                    in.readBoolean(),
                    in.readVarLong(),
                    in.readList(Store.Entry::read),
                    in.readList(Input::readBytes));
            case 2 ->
                new Finding.Sightings(
                    in.readVarLong(), in.readBoolean(), in.readList(Sighting::read));
            case 3 -> new Finding.Done();
            case 4 -> new Finding.Elsewhere(Address.read(in));
            case 5 -> new Finding.Trouble(in.readString(), in.readBoolean());
            case 6 -> new Finding.Lapsed();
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
