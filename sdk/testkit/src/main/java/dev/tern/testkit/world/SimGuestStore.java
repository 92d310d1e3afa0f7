package dev.tern.testkit.world;

import dev.tern.core.port.Network;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.core.standby.StandbyHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a standby or a spare keeps of another region's store, on the disks of its own. */
public final class SimGuestStore {
  final SimStore host;
  final Network network;
  final ShardTables tables;
  private final int founded;
  private final List<GroupRows> groups = new ArrayList<>();
  private long bytesAMs = Long.MAX_VALUE;
  private long busyUntilNanos;

  /** {@code network} is that of the host's process. */
  public SimGuestStore(SimStore host, Network network, int groups) {
    this.network = network;
    this.host = host;
    this.tables = new ShardTables(groups);
    this.founded = groups;
    group(groups - 1);
  }

  /** Returns what puts its disks back to how they are now. */
  public Runnable copyDisks() {
    ShardTables shards = tables.copy();
    List<Runnable> each = groups.stream().map(it -> it.copyWith(shards)).toList();
    return () -> each.forEach(Runnable::run);
  }

  /** Leaves it as one that was founded anew on empty disks. */
  public void loseDisks() {
    for (GroupRows group : groups) {
      group.clear();
      group.put(StandbyHeader.EMPTY);
    }
  }

  /** Has what is shipped to any of its groups take turns on a link of this rate. */
  public void narrowTo(long mostBytesAMs) {
    bytesAMs = mostBytesAMs;
  }

  /** How one of its groups stands. */
  public StandbyHeader headerOf(int group) {
    return group(group).rows().header();
  }

  /** Puts a request on the link, and returns when it will have passed. */
  long passedAtNanos(int bytes, long nowNanos) {
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + bytes * World.MS / bytesAMs;
    return busyUntilNanos;
  }

  int groups() {
    return founded;
  }

  /** It founds the groups that it is asked for. */
  StandbyGroup group(int number) {
    while (groups.size() <= number) {
      groups.add(new GroupRows(groups.size()));
    }
    return new StandbyGroup(groups.get(number));
  }

  void endFill(int group, long term, ShardTables snapshot, LogPoint point) {
    if (group(group).filling(term)) {
      tables.replace(group, snapshot);
      group(group).endFill(term, point);
    }
  }

  private final class GroupRows implements StandbyGroup.Rows {
    private final int group;
    private final NavigableMap<Long, ShippedEntry> held = new TreeMap<>();
    private StandbyHeader header = StandbyHeader.EMPTY;

    GroupRows(int group) {
      this.group = group;
    }

    Runnable copyWith(ShardTables shards) {
      StandbyHeader oldHeader = header;
      Map<Long, ShippedEntry> oldHeld = Map.copyOf(held);
      return () -> {
        header = oldHeader;
        held.clear();
        held.putAll(oldHeld);
        tables.replace(group, shards);
      };
    }

    @Override
    public int foundingGroups() {
      return founded;
    }

    @Override
    public StandbyHeader header() {
      return header;
    }

    @Override
    public void put(StandbyHeader next) {
      header = next;
    }

    @Override
    public void hold(ShippedEntry entry) {
      held.put(entry.position(), entry);
    }

    @Override
    public @Nullable ShippedEntry heldAfter(long position) {
      Map.Entry<Long, ShippedEntry> next = held.higherEntry(position);
      return next == null ? null : next.getValue();
    }

    @Override
    public void release(long after, long through) {
      held.subMap(after, false, through, true).clear();
    }

    @Override
    public void apply(ShippedEntry entry) {
      SimLogEntry.apply(entry.bytes(), group, tables);
    }

    @Override
    public void clear() {
      held.clear();
      tables.clear(group);
    }

    @Override
    public void takeOver(int promotedGroups) {
      tables.skipEpochs(group, StandbyGroup.EPOCHS_SKIPPED);
    }
  }
}
