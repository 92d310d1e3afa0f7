package dev.tern.core.data;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One step of a change feed.
 *
 * @param changes at most one for each actor, and perhaps none
 * @param cursor to keep once these changes are dealt with, and to go on from
 * @param round counts from 1, and rises with each restart
 * @param restart null unless this batch, which then has no changes, begins a new round
 * @param caughtUp whether the round has now given all that was confirmed before this step began
 * @param endsLap whether the round has now given all that was confirmed before its present lap
 *     began. A lap begins with the round, and after each batch that ends one. A batch that has
 *     caught up always does. Laps also end where more keeps changing than one batch holds.
 * @param <C> a change
 */
public record FeedBatch<C>(
    List<C> changes,
    String cursor,
    int round,
    @Nullable FeedRestart restart,
    boolean caughtUp,
    boolean endsLap) {
  /** How long to wait after catching up. Even an idle step asks every shard of every region. */
  public static final long PAUSE_MS = 500;

  public <D> FeedBatch<D> map(Function<C, D> each) {
    return new FeedBatch<>(
        changes.stream().map(each).toList(), cursor, round, restart, caughtUp, endsLap);
  }
}
