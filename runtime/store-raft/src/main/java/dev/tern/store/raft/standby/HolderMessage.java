package dev.tern.store.raft.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.StoredNotice;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.ReplicaReply;
import java.util.List;
import java.util.function.Consumer;

/** What the nodes' standby loops say to each other. Each starts with a tag. */
sealed interface HolderMessage extends Message {
  @Override
  default Protocol protocol() {
    return Protocol.STANDBY;
  }

  static HolderMessage read(Input in) {
    int tag = in.readByte();
    return switch (tag) {
      case ToLog.TAG -> Arrived.read(in);
      case Logged.TAG ->
          new Logged(
              ReplicaReply.read(in), in.readList(Address::read), in.readEnum(DiskRoom.values()));
      case KeepLog.TAG -> new KeepLog(in.readVarInt(), in.readVarLong());
      case AskObjection.TAG -> new AskObjection(in.readVarLong());
      case PassOn.TAG -> new PassOn(in.readVarInt(), Arrived.read(in));
      case Notices.TAG ->
          new Notices(GuestId.read(in), in.readVarInt(), in.readList(StoredNotice::read));
      default -> throw new Malformed("no standby message is numbered " + tag);
    };
  }

  /** An entry for a group of a guest store. It is large, so it is written only into the frame. */
  record ToLog(long id, GuestId guest, int group, Consumer<Output> entry) implements HolderMessage {
    static final int TAG = 0;

    @Override
    public void write(Output out) {
      writeBody(out.writeByte(TAG));
    }

    private void writeBody(Output out) {
      entry.accept(guest.write(out.writeVarLong(id)).writeVarLong(group));
    }
  }

  /** A {@link ToLog}, as it is read. */
  record Arrived(long id, GuestId guest, int group, byte[] entry) implements HolderMessage {
    private static Arrived read(Input in) {
      return new Arrived(
          in.readVarLong(), GuestId.read(in), in.readVarInt(), in.readRaw(in.remaining()));
    }

    ToLog asSent() {
      return new ToLog(id, guest, group, to -> to.writeRaw(entry));
    }

    @Override
    public void write(Output out) {
      asSent().write(out);
    }
  }

  /** An entry for another holder, which its sender cannot reach. */
  record PassOn(int holder, Arrived request) implements HolderMessage {
    static final int TAG = 4;

    @Override
    public void write(Output out) {
      request.asSent().writeBody(out.writeByte(TAG).writeVarLong(holder));
    }
  }

  /** See {@link dev.tern.core.standby.StandbyLink#passOn}. It gets no answer. */
  record Notices(GuestId guest, int group, List<StoredNotice> notices) implements HolderMessage {
    static final int TAG = 5;

    @Override
    public void write(Output out) {
      guest.write(out.writeByte(TAG)).writeVarLong(group).writeList(notices, StoredNotice::write);
    }
  }

  /** Asks for {@link GuestDesk#objectionToHosting}. */
  record AskObjection(long id) implements HolderMessage {
    static final int TAG = 3;

    @Override
    public void write(Output out) {
      out.writeByte(TAG).writeVarLong(id);
    }
  }

  /** The answer, and if this is not the node to ask, some that may be. */
  record Logged(ReplicaReply reply, List<Address> others, DiskRoom room) implements HolderMessage {
    static final int TAG = 1;

    /** Of an answer that says nothing of a guest's disks. */
    Logged(ReplicaReply reply) {
      this(reply, List.of(), DiskRoom.AMPLE);
    }

    @Override
    public void write(Output out) {
      reply.write(out.writeByte(TAG));
      out.writeList(others, Address::write).writeByte(room.ordinal());
    }
  }

  /** From a leader to its followers, any of which may have to go on shipping from this index. */
  record KeepLog(int group, long fromIndex) implements HolderMessage {
    static final int TAG = 2;

    @Override
    public void write(Output out) {
      out.writeByte(TAG).writeVarLong(group).writeVarLong(fromIndex);
    }
  }
}
