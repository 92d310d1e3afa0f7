package dev.tern.store.raft.node;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.GroupView;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What a node remembers of the nodes that its groups have left. Old disks know nothing of what came
 * after them, so these lists say whom to tell, and whom to ask. Use it on the loop.
 */
final class DepartedNodes {
  private static final String RETIRED = "retired";
  private static final String EXCUSED = "directory.spread";

  /** {@code rejoins} is the highest {@code store.rejoins} that this disk has run with. */
  private record Excuse(int rejoins, List<Address> nodes) {
    static Excuse read(Input in) {
      return new Excuse(in.readVarInt(), in.readList(Address::read));
    }

    void write(Output out) {
      out.writeVarLong(rejoins).writeList(nodes, Address::write);
    }
  }

  private final StoreFolder folder;
  private final DiskWorkers workers;
  private final String region;
  private List<Address> retired;
  private Excuse excuse = new Excuse(0, List.of());

  /**
   * @param listedAbroad the nodes of other regions in {@code store.directory}
   * @param foundedAbroad whether the directory's first members were not all in this region
   */
  DepartedNodes(
      StoreFolder folder,
      DiskWorkers workers,
      String region,
      List<Address> listedAbroad,
      int rejoins,
      boolean foundedAbroad) {
    this.folder = folder;
    this.workers = workers;
    this.region = region;
    retired = folder.readNote(RETIRED, in -> in.readList(Address::read)).orElse(List.of());
    // Up to disk format 7 the file was empty, and excused every node.
    boolean excusesAll = foundedAbroad || folder.has(EXCUSED);
    folder
        .readNote(EXCUSED, Excuse::read)
        .ifPresentOrElse(
            stored -> excuse = stored, () -> excuse(excusesAll ? listedAbroad : List.of(), 0));
    excuse(List.of(), rejoins);
  }

  /**
   * Every address that has left one of the region's groups. None is forgotten, since an old disk
   * may start there at any time. One that is dead costs a few dials a second.
   */
  List<Address> retired() {
    return retired;
  }

  /** Notes a change of one of the region's groups. */
  void moved(GroupView from, GroupView to) {
    retire(from.members().stream().filter(it -> !to.members().contains(it)).toList());
  }

  /** Adds to the list, as with what neighbours know that have been here for longer. */
  void retire(List<Address> nodes) {
    if (!retired.containsAll(nodes)) {
      List<Address> next = Stream.concat(retired.stream(), nodes.stream()).distinct().toList();
      retired = next;
      save(RETIRED, out -> out.writeList(next, Address::write));
    }
  }

  /**
   * The nodes that were ever listed while the directory spanned regions, since {@code
   * store.rejoins} was last raised. Once it is all in this region again they have left, and a
   * restart does not wait for them. None is forgotten sooner, since a copy of the disk would not.
   */
  List<Address> excused() {
    return excuse.nodes;
  }

  /** Notes where the directory is, and what the configuration now says. */
  void review(GroupView directory, List<Address> listedAbroad, int rejoins) {
    excuse(directory.isAllIn(region) ? List.of() : listedAbroad, rejoins);
  }

  private void excuse(List<Address> more, int rejoins) {
    Stream<Address> kept = rejoins > excuse.rejoins ? Stream.empty() : excuse.nodes.stream();
    Excuse next =
        new Excuse(
            Math.max(rejoins, excuse.rejoins),
            Stream.concat(kept, more.stream()).distinct().toList());
    if (!next.equals(excuse)) {
      excuse = next;
      save(EXCUSED, next::write);
    }
  }

  private void save(String name, Consumer<Output> content) {
    workers.attempt("write the file " + name, () -> folder.writeNote(name, content));
  }
}
