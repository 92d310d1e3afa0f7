package dev.tern.bench.load;

import dev.tern.bench.workload.BadWorkload;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One generator's part of a run: the {@code index}th of {@code of} equal shares of the calls from
 * some regions.
 */
public record GeneratorShare(List<Integer> regions, int index, int of) {
  static final int MOST = 1 << 8;

  public GeneratorShare {
    if (index < 0 || index >= of || of > MOST) {
      throw new BadWorkload("give a part from 1/N to N/N, with N at most " + MOST);
    }
  }

  public static GeneratorShare whole(int regionCount) {
    return new GeneratorShare(IntStream.range(0, regionCount).boxed().toList(), 0, 1);
  }

  public boolean isWhole(int regionCount) {
    return of == 1 && regions.size() == regionCount;
  }
}
