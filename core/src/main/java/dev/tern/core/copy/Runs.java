package dev.tern.core.copy;

import dev.tern.core.call.VerdictRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Some of one client's runs of verdicts, in the order of their numbers. */
final class Runs {
  private final List<VerdictRun> sorted = new ArrayList<>(2);

  /** The runs themselves. They may be removed, or replaced by ones of the same numbers. */
  List<VerdictRun> list() {
    return sorted;
  }

  /** A number has one verdict, so a run that is already here is ignored. */
  void add(VerdictRun run) {
    int at = firstEndingAfter(run.start());
    if (at == sorted.size() || sorted.get(at).start() > run.start()) {
      sorted.add(at, run);
    }
  }

  @Nullable VerdictRun holding(long number) {
    int at = firstEndingAfter(number);
    return at < sorted.size() && sorted.get(at).start() <= number ? sorted.get(at) : null;
  }

  private int firstEndingAfter(long number) {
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
