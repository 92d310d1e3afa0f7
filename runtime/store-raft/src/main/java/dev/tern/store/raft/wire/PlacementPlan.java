package dev.tern.store.raft.wire;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a group is, and where it should be.
 *
 * @param fresh whether the view came from the group's leader just now; if not, it is only a hint
 * @param successor the member that should take over as leader, if one should
 */
public record PlacementPlan(
    GroupView view, boolean fresh, List<Address> wanted, @Nullable Address successor) {
  /** A plan that changes nothing, and on which nobody acts. */
  public static PlacementPlan hint(GroupView view) {
    return new PlacementPlan(view, false, view.members(), null);
  }

  public int group() {
    return view.group();
  }

  public boolean moving() {
    return !Set.copyOf(wanted).equals(Set.copyOf(view.members()));
  }

  /** Whether at most one member comes, and at most one goes. */
  public static boolean isOneStep(List<Address> members, List<Address> wanted) {
    return !wanted.isEmpty()
        && wanted.stream().filter(node -> !members.contains(node)).count() <= 1
        && members.stream().filter(node -> !wanted.contains(node)).count() <= 1;
  }

  public boolean includes(Address node) {
    return wanted.contains(node) || view.members().contains(node);
  }

  public static PlacementPlan read(Input in) {
    return new PlacementPlan(
        GroupView.read(in),
        in.readBoolean(),
        in.readList(Address::read),
        GroupView.readOptional(in));
  }

  public void write(Output out) {
    view.write(out);
    GroupView.writeOptional(successor, out.writeBoolean(fresh).writeList(wanted, Address::write));
  }
}
