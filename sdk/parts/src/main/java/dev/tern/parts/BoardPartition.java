package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Query;
import dev.tern.api.Ranking;
import dev.tern.api.Recurrence;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The players of a {@link SeasonBoard} whose keys hash alike, with their best scores. */
@Actor(Instances.MULTI)
public class BoardPartition {
  /** The entries on both sides of one, and how many come before that. */
  public record Window(int before, List<Ranking.Entry> entries) {}

  /** How many scores are told at a time, in a recount. */
  private static final int PAGE = 1000;

  private static final String UNASKED = "unasked";

  private Ranking scores = new Ranking();
  private ScoreChanges untold = ScoreChanges.none();
  private int round;
  private long checksum;

  /** The first entry that a recount has yet to come to. */
  private Optional<Ranking.Entry> uncounted = Optional.empty();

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
    changed(context, player, List.of(score), best.stream().toList());
    return score;
  }

  @Update
  public void remove(UpdateContext context, String player) {
    if (scores.scoreOf(player).orElse(null) instanceof Long best) {
      scores.remove(player);
      changed(context, player, List.of(), List.of(best));
    }
  }

  /** For another round than its own, it tells all its scores again. */
  @Internal
  @Update
  public void report(UpdateContext context, int asked, Duration betweenChecks) {
    if (asked != round) {
      round = asked;
      checksum = 0;
      untold = ScoreChanges.none();
      uncounted = Optional.of(Partitions.TOP);
    }
    expectCheck(context, betweenChecks);
    passOn(context);
  }

  /** A collector that has been restored may not know of this partition, and so never ask it. */
  private void expectCheck(UpdateContext context, Duration betweenChecks) {
    if (scores.size() == 0) {
      context.cancel(UNASKED);
    } else {
      // The next check may come twice as late as the last.
      context.repeat(
          UNASKED,
          Recurrence.every(betweenChecks.multipliedBy(3)),
          BoardPartitionRef.self().passOn());
    }
  }

  @Internal
  @Update
  public void passOn(UpdateContext context) {
    if (!untold.isEmpty()) {
      expectCheck(context, BoardCollector.LEAST_BETWEEN_CHECKS);
    }
    if (uncounted.isPresent()) {
      List<Ranking.Entry> page =
          scores.range(Partitions.placeOf(uncounted.get(), scores), PAGE + 1);
      page.stream().limit(PAGE).forEach(it -> untold.added().add(it.score()));
      uncounted = page.stream().skip(PAGE).findFirst();
    }
    if (uncounted.isPresent()) {
      ScoreChanges.passOnSoon(context, BoardPartitionRef.self().passOn());
    }
    checksum += untold.checksum();
    int number = Integer.parseInt(context.key().substring(context.key().lastIndexOf('.') + 1));
    context.send(
        BoardCollector.above(context)
            .collect(number, new ScoreReport(round, untold, checksum, uncounted.isEmpty())));
    untold = ScoreChanges.none();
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

  private List<Long> counted(String player, List<Long> ofHis) {
    return uncounted.isEmpty()
        ? ofHis
        : ofHis.stream()
            .filter(
                it ->
                    Partitions.BEST_FIRST.compare(new Ranking.Entry(player, it), uncounted.get())
                        < 0)
            .toList();
  }

  private void changed(UpdateContext context, String player, List<Long> added, List<Long> removed) {
    ScoreChanges change = new ScoreChanges(counted(player, added), counted(player, removed));
    if (!change.isEmpty() && untold.hold(change, context, BoardPartitionRef.self().passOn())) {
      passOn(context);
    }
  }
}
