package dev.tern.store.raft.wire;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How far a store has come in adding groups. Group 0 logs it, and it only advances.
 *
 * @param running how many groups have been founded
 * @param open how many of those may take shards
 * @param founders the first members of each further group, which are chosen only once
 */
public record GroupLedger(int running, int open, List<List<Address>> founders) {
  public static GroupLedger of(int groups) {
    return new GroupLedger(groups, groups, List.of());
  }

  /** With those that are being founded. */
  public int planned() {
    return running + founders.size();
  }

  /** None unless the group is being founded. */
  public List<Address> foundersOf(int group) {
    return group >= running && group < planned() ? founders.get(group - running) : List.of();
  }

  /** Of two choices of founders, this one stands. */
  public GroupLedger merge(GroupLedger other) {
    int all = Math.max(running, other.running);
    List<List<Address>> first =
        IntStream.range(all, Math.max(planned(), other.planned()))
            .mapToObj(it -> it < planned() ? foundersOf(it) : other.foundersOf(it))
            .toList();
    return new GroupLedger(all, Math.max(open, other.open), first);
  }

  public static GroupLedger read(Input in) {
    GroupLedger ledger =
        new GroupLedger(
            in.readVarInt(), in.readVarInt(), in.readList(it -> it.readList(Address::read)));
    if (ledger.open > ledger.running || ledger.planned() > Limits.SHARDS) {
      throw new Malformed("no store has such groups: " + ledger);
    }
    return ledger;
  }

  public Output write(Output out) {
    return out.writeVarLong(running)
        .writeVarLong(open)
        .writeList(founders, (nodes, to) -> to.writeList(nodes, Address::write));
  }
}
