package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Added;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.RestoreEra;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** How many players of a board have each of the scores that hash alike. It knows no names. */
@Actor(Instances.MULTI)
public class BoardTally {
  static final int COUNT = 4;
  private static final int BLOCK = 128;

  /** Highest first. */
  private long[] scores = {};

  private int[] counts = {};

  /** How many players come before each block of scores. */
  private int[] beforeBlock = {0};

  private int round;
  private long checksum;
  private boolean isWhole = true;

  /** The {@link RestoreEra} in which its round began. */
  private int era;

  @Internal
  @Update
  public void count(UpdateContext context, ScoreReport report, @Added Optional<Integer> roundsEra) {
    era = roundsEra.orElse(0);
    if (report.round() != round) {
      round = report.round();
      checksum = 0;
      scores = new long[0];
      counts = new int[0];
    }
    merge(report.changes());
    checksum += report.changes().checksum();
    isWhole = report.isWhole() && checksum == report.checksum();
    if (checksum != report.checksum()) {
      context.send(BoardCollector.above(context).tallyDisagrees(round));
    }
  }

  private void merge(ScoreChanges changes) {
    SortedMap<Long, Integer> net = new TreeMap<>(Comparator.reverseOrder());
    changes.added().forEach(it -> net.merge(it, 1, Integer::sum));
    changes.removed().forEach(it -> net.merge(it, -1, Integer::sum));
    long[] newScores = new long[scores.length + net.size()];
    int[] newCounts = new int[newScores.length];
    int read = 0;
    int written = 0;
    for (Map.Entry<Long, Integer> change : net.entrySet()) {
      int kept = placeOf(change.getKey()) - read;
      System.arraycopy(scores, read, newScores, written, kept);
      System.arraycopy(counts, read, newCounts, written, kept);
      read += kept;
      written += kept;
      boolean isKnown = read < scores.length && scores[read] == change.getKey();
      int count = change.getValue() + (isKnown ? counts[read++] : 0);
      if (count != 0) {
        newScores[written] = change.getKey();
        newCounts[written++] = count;
      }
    }
    int rest = scores.length - read;
    System.arraycopy(scores, read, newScores, written, rest);
    System.arraycopy(counts, read, newCounts, written, rest);
    scores = Arrays.copyOf(newScores, written + rest);
    counts = Arrays.copyOf(newCounts, written + rest);
    sumBlocks();
  }

  /** Empty during a recount, and from a restore until the next. */
  @Query
  public Optional<Integer> countAbove(Context context, long score) {
    int place = placeOf(score);
    int above = beforeBlock[place / BLOCK];
    for (int i = place / BLOCK * BLOCK; i < place; i++) {
      above += counts[i];
    }
    // Spelled out, so that the compiler can prove that this only reads.
    boolean isOutdated = context instanceof RestoreEra it && era < it.restoreEra();
    return isWhole && !isOutdated ? Optional.of(above) : Optional.empty();
  }

  private void sumBlocks() {
    beforeBlock = new int[counts.length / BLOCK + 1];
    for (int block = 1; block < beforeBlock.length; block++) {
      beforeBlock[block] =
          beforeBlock[block - 1] + Arrays.stream(counts, (block - 1) * BLOCK, block * BLOCK).sum();
    }
  }

  private int placeOf(long score) {
    int low = 0;
    for (int high = scores.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (scores[middle] > score) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
