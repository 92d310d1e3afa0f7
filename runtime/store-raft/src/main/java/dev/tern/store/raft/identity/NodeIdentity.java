package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.GroupView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a node says when asked who it is.
 *
 * @param fixed as its configuration has them
 * @param directory its {@code store.directory}
 * @param keepsData whether its disk is blank, but has data of some store set aside
 */
record NodeIdentity(
    DiskIdentity disk,
    FixedSettings fixed,
    List<Address> directory,
    ReplicaSummary replicas,
    boolean keepsData) {
  @Nullable StoreIdentity store() {
    return disk.store();
  }

  /** Whether its region has all of the directory, and would not ask this other one. */
  boolean overlooks(String region) {
    List<Address> members = replicas.membersOf(GroupView.DIRECTORY);
    return !members.isEmpty()
        && members.stream().allMatch(it -> it.region().equals(fixed.region()))
        && asksAbroad().stream().noneMatch(it -> it.region().equals(region));
  }

  boolean lists(String region) {
    return directory.stream().anyMatch(it -> it.region().equals(region));
  }

  /** Whom it asks after a restart, if its disk says that its region has all of the directory. */
  List<Address> asksAbroad() {
    return directory.stream()
        .filter(it -> !it.region().equals(fixed.region()) && !replicas.excused().contains(it))
        .toList();
  }

  static NodeIdentity read(Input in) {
    return new NodeIdentity(
        DiskIdentity.read(in),
        FixedSettings.read(in),
        in.readList(Address::read),
        ReplicaSummary.read(in),
        in.readBoolean());
  }

  void write(Output out) {
    disk.write(out);
    fixed.write(out);
    replicas.write(out.writeList(directory, Address::write));
    out.writeBoolean(keepsData);
  }
}
