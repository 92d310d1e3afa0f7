package dev.tern.parts;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.Ranking;
import dev.tern.api.Rejected;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A collection that is spread over several actors. */
final class Partitions {
  /** The order in which a {@link Ranking} keeps its entries. */
  static final Comparator<Ranking.Entry> BEST_FIRST =
      Comparator.comparing(Ranking.Entry::score, Comparator.reverseOrder())
          .thenComparing(it -> it.name().getBytes(UTF_8), Arrays::compareUnsigned);

  /** No entry comes before this. */
  static final Ranking.Entry TOP = new Ranking.Entry("", Long.MAX_VALUE);

  private static final int MOST_ROWS = 1000;

  private Partitions() {}

  /** Which of so many holds a value. Stored data lies by this, so it may never change. */
  static int of(long value, int count) {
    return (int) (((value * 0x9E3779B97F4A7C15L) >>> 32) % count);
  }

  static <T> CompletableFuture<List<T>> askAll(int count, IntFunction<CompletableFuture<T>> query) {
    List<CompletableFuture<T>> calls = IntStream.range(0, count).mapToObj(query).toList();
    // Chained to a call, so that the test kit can join it.
    CompletableFuture<Void> all =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    return calls
        .getFirst()
        .thenCombine(all, (_, _) -> calls.stream().map(CompletableFuture::resultNow).toList());
  }

  /** How many of a ranking's entries come before this one, which need not be in it. */
  static int placeOf(Ranking.Entry entry, Ranking in) {
    int low = 0;
    for (int high = in.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (BEST_FIRST.compare(in.range(middle, 1).getFirst(), entry) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  static int checkedRows(int count) {
    if (count < 0 || count > MOST_ROWS) {
      throw new Rejected("ask for 0 to " + MOST_ROWS + " rows, and not " + count);
    }
    return count;
  }
}
