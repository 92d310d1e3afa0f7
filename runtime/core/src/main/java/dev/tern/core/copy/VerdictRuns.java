package dev.tern.core.copy;

import dev.tern.core.call.VerdictRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some of one client's runs of verdicts, in the order of their numbers. */
final class VerdictRuns {
  private final List<VerdictRun> sorted = new ArrayList<>(2);

  /** Confirmed ranges that were read from the archive. They overlap the runs that hold results. */
  private final List<VerdictRun> ranges = new ArrayList<>(0);

  /** The runs themselves. They may be removed, or replaced by ones of the same numbers. */
  List<VerdictRun> list() {
    return sorted;
  }

  /** A number has one verdict, so a run that is already here is ignored. */
  void add(VerdictRun run) {
    List<VerdictRun> into = run.kind() == VerdictRun.Kind.CONFIRMED_RANGE ? ranges : sorted;
    int at = firstEndingAfter(run.start(), into);
    if (at == into.size() || into.get(at).start() > run.start()) {
      into.add(at, run);
    }
  }

  @Nullable VerdictRun holding(long number) {
    return holding(number, sorted);
  }

  @Nullable VerdictRun rangeHolding(long number) {
    return holding(number, ranges);
  }

  private static @Nullable VerdictRun holding(long number, List<VerdictRun> sorted) {
    int at = firstEndingAfter(number, sorted);
    return at < sorted.size() && sorted.get(at).start() <= number ? sorted.get(at) : null;
  }

  private static int firstEndingAfter(long number, List<VerdictRun> sorted) {
    int high = sorted.size();
    if (high == 0 || sorted.getLast().end() <= number) {
      return high;
    }
    int low = 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted.get(middle).end() > number) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
