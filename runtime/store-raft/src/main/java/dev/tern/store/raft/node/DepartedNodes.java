package dev.tern.store.raft.node;

import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.GroupView;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a node remembers of the nodes that its groups have left. Old disks know nothing of what came
 * after them, so these lists say whom to tell, and whom to ask. Use it on the loop.
 */
final class DepartedNodes {
  private static final String RETIRED = "retired";
  private static final String EXCUSED = "directory.spread";

  private final StoreFolder folder;
  private final DiskWorkers workers;
  private final String region;
  private List<Address> retired;
  private List<Address> excused;

  /**
   * @param listedAbroad the nodes of other regions in {@code store.directory}
   * @param foundedAbroad whether the directory's first members were not all in this region
   */
  DepartedNodes(
      StoreFolder folder,
      DiskWorkers workers,
      String region,
      List<Address> listedAbroad,
      boolean foundedAbroad) {
    this.folder = folder;
    this.workers = workers;
    this.region = region;
    retired = folder.readNodes(RETIRED).orElse(List.of());
    // Up to disk format 7 the file was empty, and excused every node.
    boolean excusesAll = foundedAbroad || folder.has(EXCUSED);
    excused =
        folder
            .readNodes(EXCUSED)
            .orElseGet(() -> excusesAll ? save(EXCUSED, listedAbroad) : List.of());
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
    if (!nodes.isEmpty()) {
      List<Address> next = Stream.concat(retired.stream(), nodes.stream()).distinct().toList();
      retired = next.equals(retired) ? retired : save(RETIRED, next);
    }
  }

  /**
   * The nodes that were listed when the directory last spanned regions, and have been ever since.
   * Once it is all in this region again they have left, and a restart does not wait for them.
   */
  List<Address> excused() {
    return excused;
  }

  /** Notes where the directory is, and what the configuration now lists. */
  void review(GroupView directory, List<Address> listedAbroad) {
    List<Address> next =
        directory.isAllIn(region)
            ? listedAbroad.stream().filter(excused::contains).toList()
            : listedAbroad;
    excused = next.equals(excused) ? excused : save(EXCUSED, next);
  }

  private List<Address> save(String name, List<Address> nodes) {
    workers.attempt("write the file " + name, () -> folder.writeNodes(name, nodes));
    return nodes;
  }
}
