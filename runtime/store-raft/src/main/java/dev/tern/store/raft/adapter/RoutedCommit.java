package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.RegionRequests.Redirect;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A commit or a check on its way to the groups that serve its shards. A shard keeps its epoch as it
 * moves, so a batch that finds it gone only has to follow it.
 */
final class RoutedCommit {
  /** A shard is between two groups for about two commits. */
  static final long FOLLOW_GAP_MS = 2;

  static final int MOST_FOLLOWS = 25;
  static final String BETWEEN_GROUPS = "a shard is between two groups of the store";

  /** One group's answer. */
  record GroupAnswer(boolean tooEarly, int[] stale, List<Redirect> redirects) {}

  interface Sender {
    void send(int group, Commit part, Consumer<Result<GroupAnswer>> done);
  }

  private final Loop loop;
  private final ShardRoutes routes;
  private final Sender sender;
  private final Consumer<Result<int[]>> done;
  private final IntArrayList stale = new IntArrayList(0);
  private Result.@Nullable Failed<int[]> failure;
  private boolean tooEarly;
  private int unanswered;

  RoutedCommit(Loop loop, ShardRoutes routes, Sender sender, Consumer<Result<int[]>> done) {
    this.loop = loop;
    this.routes = routes;
    this.sender = sender;
    this.done = done;
  }

  /** One with no batch goes to {@code group}. */
  void start(int group, Commit commit) {
    partsOf(group, commit).forEach((to, part) -> send(to, part, 0));
  }

  private Map<Integer, Commit> partsOf(int group, Commit commit) {
    try {
      if (routes.layout().open() > routes.layout().founded()
          && !commit.allShards(shard -> routes.groupOf(shard) == group)) {
        return commit.split(routes::groupOf);
      }
    } catch (Malformed _) {
      // The leader refuses it, and says why.
    }
    return Map.of(group, commit);
  }

  private void send(int group, Commit part, int follows) {
    unanswered++;
    sender.send(
        group,
        part,
        result -> {
          switch (result) {
            case Result.Ok<GroupAnswer>(GroupAnswer answer) -> {
              tooEarly |= answer.tooEarly();
              stale.addElements(stale.size(), answer.stale());
              if (!answer.redirects().isEmpty()) {
                follow(part, answer.redirects(), follows);
              }
            }
            case Result.Failed<GroupAnswer>(String reason, boolean forGood) ->
                failure = new Result.Failed<>(reason, forGood);
          }
          answered();
        });
  }

  private void follow(Commit part, List<Redirect> redirects, int follows) {
    BitSet shards = new BitSet();
    for (Redirect it : redirects) {
      shards.set(it.shard());
      routes.found(it.shard(), it.group());
    }
    if (follows == MOST_FOLLOWS) {
      failure = new Result.Failed<>(BETWEEN_GROUPS);
      return;
    }
    unanswered++;
    loop.scheduleMs(
        follows * FOLLOW_GAP_MS,
        () -> {
          part.split(shard -> shards.get(shard) ? routes.groupOf(shard) : -1)
              .forEach((to, rest) -> send(to, rest, follows + 1));
          answered();
        });
  }

  private void answered() {
    if (--unanswered > 0) {
      return;
    }
    if (tooEarly) {
      GroupClient.failSoon(loop, Store.TOO_EARLY, done);
    } else {
      done.accept(failure != null ? failure : new Result.Ok<>(stale.toIntArray()));
    }
  }
}
