package dev.tern.testkit.world;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Result;
import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.ShippedLog;
import dev.tern.core.standby.Shipper;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.GroupClock;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.StoredNotice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The log of one group of a simulated store, and its leader's {@link Shipper}. */
public final class SimGroupLog {
  /** All that goes back when the group's disks do. */
  record Copy(long first, List<Stamped> entries, GroupClock clock) {}

  private record Stamped(ShippedEntry entry, long stamp) {}

  private record Leader(Standby plan, SimStandbyLink link, Shipper shipper) {}

  private final World world;
  private final SimStore store;
  private final int group;
  private final List<Stamped> entries = new ArrayList<>();

  /** The position before the first entry that is kept. None is before anything is shipped. */
  private long first;

  private long stamp = 1;
  private GroupClock clock = GroupClock.START;
  private @Nullable Leader leader;
  private long delayNanos;
  private long fillNanos;

  SimGroupLog(World world, SimStore store, int group) {
    this.world = world;
    this.store = store;
    this.group = group;
  }

  /**
   * Ships under this plan from now on, unless it already does under that revision or a later one.
   */
  public void follow(Standby plan, Supplier<SimStandbyLink> link) {
    if (plan.revision() > (leader == null ? 0 : leader.plan().revision())) {
      lead(plan, link.get());
    }
  }

  /** As a disk that outlives its region shows it. */
  public LeftoverLog asStopped() {
    return new SimLeftoverLog(
        new View(Objects.requireNonNull(leader).link()),
        first,
        clock.history(),
        entries.stream().map(Stamped::stamp).toList());
  }

  /** Another replica leads, which has to ask the holders where to go on. */
  public void changeLeader() {
    stamp++;
    if (leader != null) {
      lead(leader.plan(), leader.link());
    }
  }

  /** Has all that it ships from now on take so much longer. */
  public void delayShippingMs(long ms) {
    delayNanos = ms * World.MS;
  }

  /** Has each fill that begins from now on take so much longer. */
  public void delayFillsMs(long ms) {
    fillNanos = ms * World.MS;
  }

  /** Drops every entry, as a snapshot does once a holder is too far behind. */
  public void truncate() {
    first = end();
    entries.clear();
  }

  /** Logs an entry that has been applied, and returns the group's vector after it. */
  LogVector append(LogVector needs, Supplier<byte[]> bytes) {
    long position = end() + 1;
    clock = clock.afterEntry(group, position, needs);
    if (leader == null) {
      first++;
    } else {
      entries.add(new Stamped(new ShippedEntry(position, needs, bytes.get()), stamp));
      leader.shipper().grew();
    }
    return clock.vector();
  }

  void coldStart(long id) {
    changeLeader();
    clock = clock.afterColdStart(end() + 1, id);
    append(LogVector.NONE, SimLogEntry::ofColdStart);
  }

  @Nullable Shipper shipper() {
    return leader == null ? null : leader.shipper();
  }

  Copy copy() {
    return new Copy(first, List.copyOf(entries), clock);
  }

  void putBack(Copy copy) {
    first = copy.first();
    entries.clear();
    entries.addAll(copy.entries());
    clock = copy.clock();
  }

  private long end() {
    return first + entries.size();
  }

  private void lead(Standby plan, SimStandbyLink link) {
    if (leader != null) {
      leader.shipper().close();
    }
    StandbyLink delayed =
        new StandbyLink() {
          @Override
          public void request(
              int holder, int number, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
            delay(() -> link.request(holder, number, request, done));
          }

          @Override
          public DiskRoom roomAt(int holder, int number) {
            return link.roomAt(holder, number);
          }

          @Override
          public void passOn(int holder, int number, List<StoredNotice> notices) {
            delay(() -> link.passOn(holder, number, notices));
          }
        };
    Shipper shipper = new Shipper(store.process().newLoop(), group, plan, new View(link), delayed);
    shipper.onStored(this::tellGatherer);
    leader = new Leader(plan, link, shipper);
  }

  private void tellGatherer(LogVector stored) {
    if (!store.losesMessage()) {
      store
          .process()
          .at(
              world.nanos() + World.MS / 2,
              () -> {
                if (store.logs().get(Shipping.GATHERER).shipper() instanceof Shipper gatherer) {
                  gatherer.learn(stored);
                }
              });
    }
  }

  private void delay(Runnable sending) {
    store.process().at(world.nanos() + delayNanos, sending);
  }

  private final class View implements ShippedLog {
    private final SimStandbyLink link;

    View(SimStandbyLink link) {
      this.link = link;
    }

    @Override
    public long end() {
      return SimGroupLog.this.end();
    }

    @Override
    public LogVector vector() {
      return clock.vector();
    }

    @Override
    public boolean isColdStart(ShippedEntry entry) {
      return Arrays.equals(entry.bytes(), SimLogEntry.ofColdStart());
    }

    @Override
    public int commitAt(ShippedEntry entry) {
      return SimLogEntry.commitAt(entry.bytes());
    }

    @Override
    public boolean mayHold(LogPoint point) {
      return point.position() <= first
          || (point.position() <= end() && point.stamp() == pointAt(point.position()).stamp());
    }

    @Override
    public @Nullable LogSpan read(long after, int maxBytes) {
      if (after < first) {
        return null;
      }
      List<ShippedEntry> span = new ArrayList<>();
      long bytes = 0;
      for (Stamped it : entries.subList((int) (after - first), entries.size())) {
        bytes += it.entry().bytes().length;
        if (bytes > maxBytes && !span.isEmpty()) {
          break;
        }
        span.add(it.entry());
      }
      return new LogSpan(after, pointAt(after + span.size()), span).in(clock.history());
    }

    @Override
    public void fill(int holder, long term, Runnable ended) {
      world.count(term > 2 ? "standby: filled in a later term" : "standby: filled");
      ShardTables snapshot = store.snapshot(group);
      LogPoint point = pointAt(end());
      Runnable finish =
          () ->
              link.run(
                  holder,
                  true,
                  () -> "end the fill of group " + group + " at " + point,
                  guest -> {
                    guest.endFill(group, term, snapshot, point);
                    return true;
                  },
                  _ -> ended.run());
      link.run(
          holder,
          true,
          () -> "begin to fill group " + group,
          guest -> guest.group(group).beginFill(term),
          begun ->
              store
                  .process()
                  .at(
                      world.nanos() + fillNanos + world.random().nextLong(500 * World.MS),
                      begun.equals(new Result.Ok<>(true)) ? finish : ended));
    }

    private LogPoint pointAt(long position) {
      return new LogPoint(
          position, position == first ? 0 : entries.get((int) (position - first - 1)).stamp());
    }
  }
}
