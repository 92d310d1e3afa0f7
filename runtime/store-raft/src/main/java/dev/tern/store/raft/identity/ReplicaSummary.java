package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.wire.GroupView;
import java.util.List;

/**
 * What a node says of its replicas, to a node that is finding out where it belongs.
 *
 * @param serving whether a replica of one of the region's groups has caught up in this run. It has
 *     then passed the guard, so its store is the one that the other members have now.
 * @param asking whether a replica needs the guard: it has neither caught up, nor a leader to do so
 *     from
 * @param groups the groups of which it has a replica
 * @param members of group 0, as far as it knows
 * @param layout where it believes each group to be, or empty if its new disk has not been told
 * @param retired the nodes that it knows to have left one of the region's groups
 * @param excused the nodes of other regions that it takes to have left, if its region is alone
 */
public record ReplicaSummary(
    boolean serving,
    boolean asking,
    List<Integer> groups,
    List<Address> members,
    List<GroupView> layout,
    List<Address> retired,
    List<Address> excused) {
  public static final ReplicaSummary NONE =
      new ReplicaSummary(false, false, List.of(), List.of(), List.of(), List.of(), List.of());

  /** The members that it knows the group to have, or none. */
  List<Address> membersOf(int group) {
    return membersSince(group, LogPosition.NONE);
  }

  /** The same, unless it knows them from before the end of a log, which knows better. */
  List<Address> membersSince(int group, LogPosition log) {
    return layout.stream()
        .filter(view -> view.group() == group)
        .filter(view -> new LogPosition(view.term(), view.committedIndex()).reaches(log))
        .flatMap(view -> view.members().stream())
        .toList();
  }

  static ReplicaSummary read(Input in) {
    return new ReplicaSummary(
        in.readBoolean(),
        in.readBoolean(),
        in.readList(Input::readVarInt),
        in.readList(Address::read),
        in.readList(GroupView::read),
        in.readList(Address::read),
        in.readList(Address::read));
  }

  void write(Output out) {
    out.writeBoolean(serving).writeBoolean(asking);
    out.writeList(groups, (group, to) -> to.writeVarLong(group));
    out.writeList(members, Address::write).writeList(layout, GroupView::write);
    out.writeList(retired, Address::write).writeList(excused, Address::write);
  }
}
