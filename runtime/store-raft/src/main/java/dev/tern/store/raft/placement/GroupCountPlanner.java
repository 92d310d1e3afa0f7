package dev.tern.store.raft.placement;

import dev.tern.core.store.GroupLayout;
import dev.tern.store.raft.wire.GroupLedger;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides how many groups a store has, and who founds the new ones. They double while there are
 * enough nodes, and never fall. It runs beside the {@link RegionPlanner}.
 */
public final class GroupCountPlanner {
  /** So that each node has one replica. */
  private static final int NODES_PER_GROUP = InitialMembers.REPLICAS;

  /** Nodes come in bunches, and shards should move once for each bunch. */
  private static final long STEADY_MS = 5000;

  private final RegionPlanner replicas;
  private final int founded;
  private int counted;
  private long countedSinceMs;

  public GroupCountPlanner(RegionPlanner replicas, int founded) {
    this.replicas = replicas;
    this.founded = founded;
  }

  /** The groups for so many store nodes. */
  public static int groupsFor(int founded, int nodes) {
    return GroupLayout.within(founded, nodes / NODES_PER_GROUP).open();
  }

  /** For a region's own store. */
  public int wantedGroups(long nowMs) {
    int count = groupsFor(founded, replicas.candidates().size());
    countedSinceMs = count == counted ? countedSinceMs : nowMs;
    counted = count;
    return nowMs - countedSinceMs < STEADY_MS ? founded : count;
  }

  /** For a guest store, which has the groups that its region ships. */
  public int shippedGroups() {
    return replicas.roster().shippedGroups();
  }

  /** The ledger with the next step towards so many groups, if one can be taken. */
  public GroupLedger found(GroupLedger ledger, int wanted) {
    if (!ledger.founders().isEmpty()) {
      return IntStream.range(ledger.running(), ledger.planned()).allMatch(replicas::hasCommitted)
          ? new GroupLedger(ledger.planned(), ledger.open(), List.of())
          : ledger;
    }
    return replicas.canFound()
        ? new GroupLedger(
            ledger.running(),
            ledger.open(),
            IntStream.range(ledger.running(), wanted)
                .mapToObj(_ -> replicas.chooseFounders())
                .toList())
        : ledger;
  }
}
