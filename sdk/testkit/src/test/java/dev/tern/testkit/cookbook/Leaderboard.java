package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Ranking;
import dev.tern.api.Tern;
import dev.tern.api.Update;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

@Actor(Instances.SINGLE)
public class Leaderboard {
  /** Each holds up to 250,000 names of 15 bytes. Choose it once for each board. */
  private static final int PARTS = 4;

  private Ranking scores = new Ranking();

  @Update
  public long keepBest(String player, long score) {
    long best = Math.max(score, scores.scoreOf(player).orElse(score));
    scores.put(player, best);
    return best;
  }

  /** Not a query, since each turn from updates to queries costs a large actor a load. */
  @Update
  public int countAbove(long score) {
    return scores.countAbove(score);
  }

  @Query
  public List<Ranking.Entry> best(int count) {
    return scores.range(0, Math.min(count, 1000));
  }

  /** Submits a score, and returns the player's rank on the whole board. */
  public static CompletableFuture<Integer> submit(
      Tern tern, String board, String player, long score) {
    return part(tern, board, Math.floorMod(player.hashCode(), PARTS))
        .keepBest(player, score)
        .thenCompose(best -> askAll(tern, board, it -> it.countAbove(best)))
        .thenApply(counts -> counts.reduce(1, Integer::sum));
  }

  public static CompletableFuture<List<Ranking.Entry>> top(Tern tern, String board, int count) {
    var bestFirst = Comparator.comparingLong(Ranking.Entry::score).reversed();
    return askAll(tern, board, it -> it.best(count))
        .thenApply(all -> all.flatMap(List::stream).sorted(bestFirst).limit(count).toList());
  }

  private static <T> CompletableFuture<Stream<T>> askAll(
      Tern tern, String board, Function<LeaderboardRef, CompletableFuture<T>> query) {
    var calls = IntStream.range(0, PARTS).mapToObj(i -> query.apply(part(tern, board, i))).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> calls.stream().map(CompletableFuture::resultNow));
  }

  private static LeaderboardRef part(Tern tern, String board, int number) {
    return LeaderboardRef.of(tern, board + "." + number);
  }
}
