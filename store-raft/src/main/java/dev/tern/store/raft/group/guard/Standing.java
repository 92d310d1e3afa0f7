package dev.tern.store.raft.group.guard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import java.util.List;

/**
 * What a replica says of itself when asked.
 *
 * @param log where its log ends; a leader counts entries that it has not fsynced yet
 * @param lost where its log ended before damage was cut out, until it has caught up again
 * @param gone the members that an operator has told this replica not to wait for
 * @param syncMs how long its fsyncs take just now
 * @param supports whether it would vote for the one who asked
 */
public record Standing(
    Role role,
    long term,
    Position log,
    Position lost,
    Roster roster,
    List<Address> gone,
    long syncMs,
    boolean supports) {
  /** Ordinals are on the wire. */
  public enum Role {
    /** Restarted and not caught up: its term and its log may be older than they once were. */
    RETURNING,
    VOTING,
    LEADING
  }

  public static Standing read(Input in) {
    return new Standing(
        in.readEnum(Role.values()),
        in.readVarLong(),
        Position.read(in),
        Position.read(in),
        Roster.read(in),
        in.readList(Address::read),
        in.readVarLong(),
        in.readBoolean());
  }

  public void write(Output out) {
    out.writeByte(role.ordinal()).writeVarLong(term);
    log.write(out);
    lost.write(out);
    roster.write(out);
    out.writeList(gone, Address::write).writeVarLong(syncMs).writeBoolean(supports);
  }
}
