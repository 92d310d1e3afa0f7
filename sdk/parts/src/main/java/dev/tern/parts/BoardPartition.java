package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Query;
import dev.tern.api.Ranking;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The players of a {@link SeasonBoard} whose keys hash alike, with their best scores. */
@Actor(Instances.MULTI)
public class BoardPartition {
  /** The entries on both sides of one, and how many come before that. */
  public record Window(int before, List<Ranking.Entry> entries) {}

  private Ranking scores = new Ranking();
  private ScoreChanges untold = ScoreChanges.none();

  /** Returns his best score. */
  @Update
  public long post(UpdateContext context, String player, long score, Instant closes) {
    if (!context.now().isBefore(closes)) {
      throw new Rejected("the season is over");
    }
    Optional<Long> best = scores.scoreOf(player);
    if (best.isPresent() && best.get() >= score) {
      return best.get();
    }
    scores.put(player, score);
    changed(context, new ScoreChanges(List.of(score), best.stream().toList()));
    return score;
  }

  @Update
  public void remove(UpdateContext context, String player) {
    if (scores.scoreOf(player).orElse(null) instanceof Long best) {
      scores.remove(player);
      changed(context, new ScoreChanges(List.of(), List.of(best)));
    }
  }

  @Internal
  @Update
  public void passOn(UpdateContext context) {
    if (!untold.isEmpty()) {
      String board = context.key().substring(0, context.key().lastIndexOf('.'));
      context.send(BoardCollectorRef.to(board).collect(untold));
      untold = ScoreChanges.none();
    }
  }

  @Query
  public Optional<Long> scoreOf(String player) {
    return scores.scoreOf(player);
  }

  @Query
  public int countAbove(long score) {
    return scores.countAbove(score);
  }

  @Query
  public Window around(Ranking.Entry middle, int above, int from) {
    int place = Partitions.placeOf(middle, scores);
    int first = Math.max(0, place - Partitions.checkedRows(above));
    return new Window(place, scores.range(first, place - first + Partitions.checkedRows(from)));
  }

  private void changed(UpdateContext context, ScoreChanges change) {
    if (untold.hold(change, context, BoardPartitionRef.self().passOn())) {
      passOn(context);
    }
  }
}
