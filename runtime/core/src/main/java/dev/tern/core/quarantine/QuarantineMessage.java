package dev.tern.core.quarantine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import java.util.List;

/** Between each host and its region's {@link BanRegistry}. The keeper answers with its bans. */
sealed interface QuarantineMessage extends Message {
  /** Offences that the keeper has not acknowledged. With none, it only asks for the bans. */
  record Report(List<StopReport> offences) implements QuarantineMessage {}

  /** From a node that is about to die of a run, to every host, which reports it as its own. */
  record Fatal(StopReport offence) implements QuarantineMessage {}

  /** Lifts the ban with this id, or {@link Quarantine#ALL}. */
  record Release(String id) implements QuarantineMessage {}

  /**
   * All the region's bans, as stored.
   *
   * @param version rises with each change, and with each keeper
   * @param counted the ids of the offences in the report that this answers
   */
  record Bans(long version, List<Ban> bans, List<Long> counted) implements QuarantineMessage {}

  @Override
  default Protocol protocol() {
    return Protocol.QUARANTINE;
  }

  @Override
  default void write(Output out) {
    switch (this) {
      case Report it -> out.writeByte(0).writeList(it.offences(), StopReport::write);
      case Release it -> out.writeByte(1).writeString(it.id());
      case Fatal it -> it.offence().write(out.writeByte(3));
      case Bans it ->
          out.writeByte(2)
              .writeLong(it.version())
              .writeList(it.bans(), Ban::write)
              .writeList(it.counted(), (id, to) -> to.writeLong(id));
    }
  }

  static QuarantineMessage read(Input in) {
    return switch (in.readByte()) {
      case 0 -> new Report(in.readList(StopReport::read));
      case 1 -> new Release(in.readString());
      case 2 -> new Bans(in.readLong(), in.readList(Ban::read), in.readList(Input::readLong));
      case 3 -> new Fatal(StopReport.read(in));
      default -> throw new Malformed("unknown kind of quarantine message");
    };
  }
}
