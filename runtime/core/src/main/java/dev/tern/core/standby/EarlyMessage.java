package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import java.util.List;

/** The {@link Protocol#EARLY} protocol, which an {@link EarlyInbox} takes in. */
public sealed interface EarlyMessage extends Message {
  /** Names one message of a shard. A sender counts them on from a random number. */
  long ticket();

  /**
   * A shard's message, which may be read once each of these groups of its sender's store has been
   * {@link Stored}, or once it is {@link Released}.
   */
  record Sent(long ticket, List<Integer> groups, byte[] envelope) implements EarlyMessage {}

  /** From the sender: its own gate has opened. */
  record Released(long ticket) implements EarlyMessage {}

  /** Back to the sender: the inbox has no room for the message, and will never read it. */
  record Unread(long ticket, byte[] envelope) implements EarlyMessage {}

  /** From the sender's standby: it holds all that the message needs of a group. */
  record Stored(long ticket, int group) implements EarlyMessage {}

  @Override
  default Protocol protocol() {
    return Protocol.EARLY;
  }

  @Override
  default void write(Output out) {
    switch (this) {
      case Sent it ->
          out.writeByte(0)
              .writeLong(it.ticket())
              .writeList(it.groups(), (group, to) -> to.writeVarLong(group))
              .writeBytes(it.envelope());
      case Stored it -> out.writeByte(1).writeLong(it.ticket()).writeVarLong(it.group());
      case Released it -> out.writeByte(2).writeLong(it.ticket());
      case Unread it -> out.writeByte(3).writeLong(it.ticket()).writeBytes(it.envelope());
    }
  }

  static EarlyMessage read(Input in) {
    return switch (in.readByte()) {
      case 0 -> new Sent(in.readLong(), in.readList(Input::readVarInt), in.readBytes());
      case 1 -> new Stored(in.readLong(), in.readVarInt());
      case 2 -> new Released(in.readLong());
      case 3 -> new Unread(in.readLong(), in.readBytes());
      default -> throw new Malformed("unknown kind of early message");
    };
  }
}
