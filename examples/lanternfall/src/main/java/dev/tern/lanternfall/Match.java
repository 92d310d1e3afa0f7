package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Expires;
import dev.tern.api.Instances;
import dev.tern.api.OnCreate;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One game, in which a few players catch falling lanterns. It is single-instance, so that all of
 * them see one score.
 *
 * <p>Key it with {@code tern.mintKey()}: a region can then start matches even while it is cut off.
 * A match that nobody has played for a week is deleted.
 */
@Expires(after = 7, unit = ChronoUnit.DAYS)
@Actor(Instances.SINGLE)
public class Match {
  static final int MAX_PLAYERS = 8;
  static final long GOLD_PER_POINT = 10;
  static final Duration LENGTH = Duration.ofHours(1);
  static final Duration SPARK_GAP = Duration.ofMillis(100);

  /** Where a player stands. */
  public record Standing(String player, int points) {}

  private final Map<String, Integer> points = new LinkedHashMap<>();
  private boolean over;
  private int sparks;

  /** A match that nobody ends is ended by the clock. */
  @OnCreate
  void startTheClock(UpdateContext context) {
    context.remind("time is up", LENGTH, MatchRef.self().end());
  }

  /** Adds a player, and returns how many there are. */
  @Update
  public int enter(String player) {
    if (over) {
      throw new Rejected("the match is over");
    }
    if (points.size() >= MAX_PLAYERS && !points.containsKey(player)) {
      throw new Rejected("the match is full");
    }
    points.putIfAbsent(player, 0);
    return points.size();
  }

  /** Scores a lantern, which is worth one to three points, and returns the player's total. */
  @Update
  public int catchLantern(Context context, String player) {
    if (over) {
      throw new Rejected("the match is over");
    }
    if (!points.containsKey(player)) {
      throw new Rejected(player + " is not in this match");
    }
    return points.merge(player, context.random().nextInt(1, 4), Integer::sum);
  }

  /**
   * Drops a spark, and so many more after it. They are only for show, so a timer will do: a crash
   * just ends the shower early.
   */
  @Update
  public void shower(UpdateContext context, int more) {
    sparks++;
    if (more > 0 && !over) {
      context.startTimer("shower", SPARK_GAP, MatchRef.self().shower(more - 1));
    }
  }

  @Query
  public int sparks() {
    return sparks;
  }

  /** Throws the match away, after a delay in which its players can still look at the scores. */
  @Update
  public void discard(UpdateContext context, Duration delay) {
    over = true;
    context.deleteAfter(delay);
  }

  /** Freezes the scores. Ending a match twice does no harm. */
  @Update
  public List<Standing> end() {
    over = true;
    return standings();
  }

  /** The players, best first. */
  @Query
  public List<Standing> standings() {
    return points.entrySet().stream()
        .map(entry -> new Standing(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingInt(Standing::points).reversed())
        .toList();
  }

  /**
   * Ends the match and pays its players, wherever they live.
   *
   * <p>A task is not atomic: it may fail with some players paid. Each step is therefore harmless to
   * repeat, and the caller just calls it again.
   */
  @Task
  public static CompletableFuture<List<Standing>> payOut(TaskContext context) {
    return MatchRef.of(context, context.key())
        .end()
        .thenCompose(standings -> payAll(context, standings).thenApply(_ -> standings));
  }

  private static CompletableFuture<Void> payAll(TaskContext context, List<Standing> standings) {
    return CompletableFuture.allOf(
        standings.stream()
            .map(
                standing ->
                    PlayerRef.of(context, standing.player())
                        .collectPrize(context.key(), standing.points() * GOLD_PER_POINT))
            .toArray(CompletableFuture<?>[]::new));
  }
}
