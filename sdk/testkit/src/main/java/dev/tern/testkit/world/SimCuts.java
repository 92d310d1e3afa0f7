package dev.tern.testkit.world;

import dev.tern.core.port.Result;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.GroupCuts;
import dev.tern.core.store.PinnedViews;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cuts of a {@link SimStore}, which has one replica of each group, or is a database. */
final class SimCuts {
  private static final String NO_VIEW = "the view of the cut is gone";

  private final World world;
  private final SimStore store;
  private final List<GroupCuts<ShardTables>> groups = new ArrayList<>();

  /** Of a database: until when each cut has it take no write. */
  private final Map<Long, Long> pausedUntilMs = new HashMap<>();

  SimCuts(World world, SimStore store, int count) {
    this.world = world;
    this.store = store;
    IntStream.range(0, count).forEach(_ -> addGroup());
  }

  void addGroup() {
    groups.add(new GroupCuts<>(store.process().cutNumber(), 0));
  }

  /** By group. */
  List<Long> passed() {
    return groups.stream().map(GroupCuts::passed).toList();
  }

  /** Every replica has started again on rows that lie beyond these cuts, and has no view. */
  void restart(List<Long> passed) {
    IntStream.range(0, groups.size())
        .forEach(
            it ->
                groups.set(
                    it,
                    new GroupCuts<>(
                        store.process().cutNumber(), it < passed.size() ? passed.get(it) : 0)));
  }

  /** How many its groups keep. */
  int views() {
    return groups.stream().mapToInt(it -> it.views().all().size()).sum();
  }

  boolean paused() {
    return pausedUntilMs.values().stream().anyMatch(it -> it > world.millis());
  }

  /** As a leader does, before it logs a commit or a fence. */
  void beforeEntry(int group) {
    if (groups.get(group).lags()) {
      world.count("cut: a group passed it before it was asked to");
      pass(group, store.process().cutNumber().get());
    }
  }

  Cuts connect(SimStoreRequests writes, SimStoreRequests reads) {
    return store.isDatabase() ? new OfDatabase(reads) : new OfGroups(writes, reads);
  }

  private void pass(int group, long cut) {
    PinnedViews<ShardTables> views = groups.get(group).views();
    boolean idle = views.isEmpty();
    if (groups.get(group).pass(cut, () -> store.snapshot(group)) && idle) {
      ageLater(views);
    }
  }

  private void ageLater(PinnedViews<ShardTables> views) {
    world.after(
        1000 * World.MS,
        () -> {
          views.age(1);
          if (!views.isEmpty()) {
            ageLater(views);
          }
        });
  }

  private @Nullable ShardTables viewWith(int shard, long cut) {
    for (GroupCuts<ShardTables> group : groups.reversed()) {
      if (group.views().get(cut) instanceof ShardTables view && view.groupOf(shard) >= 0) {
        return view;
      }
    }
    return null;
  }

  private static Result<Cuts.Rows> read(@Nullable ShardTables view, int shard, byte[] from) {
    return view == null
        ? new Result.Failed<>(NO_VIEW, true)
        : new Result.Ok<>(view.rows(shard, from));
  }

  private final class OfGroups implements Cuts {
    private final SimStoreRequests writes;
    private final SimStoreRequests reads;

    OfGroups(SimStoreRequests writes, SimStoreRequests reads) {
      this.writes = writes;
      this.reads = reads;
    }

    @Override
    public long latestHeard() {
      return writes.cutHeard();
    }

    @Override
    public void step(long cut, Step step, Consumer<Result<Status>> done) {
      Cuts.inEveryGroup(
          groups.size(),
          (group, answer) ->
              writes.run(
                  () -> step + " cut " + cut + " in group " + group,
                  store.writeNanos(),
                  () -> apply(group, cut, step),
                  answer),
          done);
    }

    private Result<Status> apply(int group, long cut, Step step) {
      switch (step) {
        case SURVEY, PAUSE -> {}
        case PIN, KEEP -> pass(group, cut);
        case RELEASE -> groups.get(group).views().release(cut);
      }
      return new Result.Ok<>(
          Status.ofGroup(
              groups.get(group).passed(), group < store.groups() ? store.coldStartOf(group) : 0));
    }

    @Override
    public void scan(long cut, int shard, byte[] from, Consumer<Result<Rows>> done) {
      reads.run(
          () -> "scan shard " + shard + " at cut " + cut,
          0,
          () -> read(viewWith(shard, cut), shard, from),
          done);
    }
  }

  /** Its views are one loop's own, as transactions are. */
  private final class OfDatabase implements Cuts {
    private final SimStoreRequests requests;
    private final PinnedViews<ShardTables> views = new PinnedViews<>();

    OfDatabase(SimStoreRequests requests) {
      this.requests = requests;
    }

    @Override
    public void step(long cut, Step step, Consumer<Result<Status>> done) {
      requests.run(() -> step + " cut " + cut, 0, () -> apply(cut, step), done);
    }

    private Result<Status> apply(long cut, Step step) {
      switch (step) {
        case SURVEY, PIN -> {}
        case PAUSE -> pause(cut);
        case KEEP -> {
          if (views.get(cut) == null
              || (pausedUntilMs.remove(cut) instanceof Long untilMs && untilMs <= world.millis())) {
            views.release(cut);
            views.age(0);
            return new Result.Failed<>(NO_VIEW, true);
          }
          views.renew(cut);
        }
        case RELEASE -> {
          pausedUntilMs.remove(cut);
          views.release(cut);
        }
      }
      return new Result.Ok<>(Status.OF_DATABASE);
    }

    private void pause(long cut) {
      if (views.get(cut) == null) {
        world.count("cut: a database was paused");
        if (views.isEmpty()) {
          ageLater(views);
        }
        views.pin(cut, store.snapshot());
        pausedUntilMs.put(cut, world.millis() + PAUSE_MS);
      }
    }

    @Override
    public void scan(long cut, int shard, byte[] from, Consumer<Result<Rows>> done) {
      requests.run(
          () -> "scan shard " + shard + " at cut " + cut,
          0,
          () -> read(views.get(cut), shard, from),
          done);
    }
  }
}
