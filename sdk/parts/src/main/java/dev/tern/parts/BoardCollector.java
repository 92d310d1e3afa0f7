package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Recurrence;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.RestoreEra;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gathers the changes of a board's partitions, so that its large tallies change seldom. If it ever
 * disagrees with either, or hears of a restore, it begins a new round, in which all scores are
 * counted afresh.
 */
@Actor(Instances.SINGLE)
public class BoardCollector {
  static final Duration LEAST_BETWEEN_CHECKS = Duration.ofMinutes(1);
  private static final Duration MOST_BETWEEN_CHECKS = Duration.ofDays(30);

  private ScoreChanges untold = ScoreChanges.none();
  private int round;

  /** The {@link RestoreEra} in which that began. */
  private int era;

  private long[] partitionChecksums = new long[SeasonBoard.PARTITIONS];
  private long[] tallyChecksums = new long[BoardTally.COUNT];

  /** For each partition, whether it has yet to tell all its scores in this round. */
  private boolean[] isBehind = new boolean[SeasonBoard.PARTITIONS];

  /** For each partition, how many checks there have been since it was heard. */
  private int[] silences = new int[SeasonBoard.PARTITIONS];

  /** It doubles while no score changes, so that a past season costs next to nothing. */
  private Duration betweenChecks = Duration.ZERO;

  private boolean hasChangedSinceCheck;

  /** The collector of the partition or the tally whose context this is. */
  static BoardCollectorRef.Letters above(Context context) {
    return BoardCollectorRef.to(context.key().substring(0, context.key().lastIndexOf('.')));
  }

  @Internal
  @Update
  public void collect(UpdateContext context, int partition, ScoreReport report) {
    boolean isOfRound = report.round() == round;
    if (!isOfRound && isBehind[partition]) {
      // It was sent before the partition heard of this round.
      return;
    }
    partitionChecksums[partition] += report.changes().checksum();
    if (!isOfRound
        || era < RestoreEra.of(context)
        || partitionChecksums[partition] != report.checksum()) {
      recount(context);
      return;
    }
    boolean wasWhole = isWhole();
    isBehind[partition] = !report.isWhole();
    silences[partition] = 0;
    if (!report.changes().isEmpty()) {
      checkSoon(context);
      if (untold.hold(report.changes(), context, BoardCollectorRef.self().passOn())) {
        passOn(context);
      }
    }
    if (wasWhole != isWhole()) {
      tellTallies(context, true);
    }
  }

  @Internal
  @Update
  public void passOn(UpdateContext context) {
    tellTallies(context, false);
  }

  @Internal
  @Update
  public void tallyDisagrees(UpdateContext context, int inRound) {
    if (inRound == round) {
      recount(context);
    }
  }

  /** Compares notes with each partition and tally. */
  @Internal
  @Update
  public void check(UpdateContext context) {
    if (era < RestoreEra.of(context)) {
      recount(context);
      return;
    }
    for (int i = 0; i < SeasonBoard.PARTITIONS; i++) {
      // One that seems empty speaks up if it is not. Letters to one that is cut off must not pile
      // up.
      if ((partitionChecksums[i] != 0 || isBehind[i]) && Integer.bitCount(silences[i]++) <= 1) {
        context.send(BoardPartitionRef.to(context.key() + "." + i).report(round, betweenChecks));
      }
    }
    tellTallies(context, true);
    if (!hasChangedSinceCheck && !betweenChecks.isZero()) {
      checkEvery(
          context, Collections.min(List.of(betweenChecks.multipliedBy(2), MOST_BETWEEN_CHECKS)));
    }
    hasChangedSinceCheck = false;
  }

  /** Harmless at any time. An operator need not wait for the next check after a restore. */
  @Update
  public void recount(UpdateContext context) {
    round++;
    era = Math.max(era, RestoreEra.of(context));
    untold = ScoreChanges.none();
    Arrays.fill(partitionChecksums, 0);
    Arrays.fill(tallyChecksums, 0);
    Arrays.fill(isBehind, true);
    Arrays.fill(silences, 0);
    checkSoon(context);
    check(context);
  }

  private void checkSoon(UpdateContext context) {
    hasChangedSinceCheck = true;
    if (!betweenChecks.equals(LEAST_BETWEEN_CHECKS)) {
      checkEvery(context, LEAST_BETWEEN_CHECKS);
    }
  }

  private void checkEvery(UpdateContext context, Duration time) {
    betweenChecks = time;
    context.repeat("check", Recurrence.every(time), BoardCollectorRef.self().check());
  }

  private void tellTallies(UpdateContext context, boolean evenOfNothing) {
    for (int i = 0; i < BoardTally.COUNT; i++) {
      int tally = i;
      ScoreChanges share = untold.only(it -> Partitions.of(it, BoardTally.COUNT) == tally);
      tallyChecksums[tally] += share.checksum();
      if (evenOfNothing || !share.isEmpty()) {
        context.send(
            BoardTallyRef.to(context.key() + "." + tally)
                .count(
                    new ScoreReport(round, share, tallyChecksums[tally], isWhole()),
                    Optional.of(era)));
      }
    }
    untold = ScoreChanges.none();
  }

  private boolean isWhole() {
    return IntStream.range(0, isBehind.length).noneMatch(it -> isBehind[it]);
  }
}
