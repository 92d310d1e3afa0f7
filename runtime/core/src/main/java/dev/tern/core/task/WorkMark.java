package dev.tern.core.task;

import dev.tern.api.spi.weave.WorkSite;
import dev.tern.core.task.CapturedValue.Code;
import dev.tern.core.task.CapturedValue.Data;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a piece of blocking work was: its code, its place, and the values that it captured. It is
 * the same piece if its code and values are, wherever it stands now, or if it was edited in place.
 * Values are there to choose among pieces of one code, so those of a lone piece may differ, and so
 * may one that all such pieces share.
 */
record WorkMark(WorkSite site, List<CapturedValue> values) {
  /** Whether this logged piece and one that a run asks for are the same. */
  boolean matches(WorkMark asked) {
    return isUneditedIn(asked)
        || wasRearrangedInto(asked)
        || (wasEditedInto(asked.site)
            && (includes(values, asked.values) || includes(asked.values, values)))
        || (asked.wrapped() instanceof WorkMark inner && isUneditedIn(inner))
        || (wrapped() instanceof WorkMark before && before.isUneditedIn(asked));
  }

  /** Equal for pieces in which nothing differs but their place. */
  int key() {
    int key = site.code();
    for (CapturedValue value : values) {
      key = 31 * key + value.key();
    }
    return key;
  }

  /** For whoever must mend a stuck task. */
  String differenceFrom(WorkMark asked) {
    return hasCodeOf(asked)
        ? "%s has captured other values than in the log".formatted(asked.place())
        : "the log has %s, where this build has other code as %s".formatted(place(), asked.place());
  }

  private String place() {
    return site.isKnown()
        ? "work %d of %d in %s".formatted(site.index() + 1, site.pieces().size(), site.method())
        : "blocking work";
  }

  private boolean hasCodeOf(WorkMark other) {
    return site.code() == other.site.code() || !site.isKnown() || !other.site.isKnown();
  }

  private boolean isUneditedIn(WorkMark asked) {
    if (!hasCodeOf(asked) || values.size() != asked.values.size()) {
      return false;
    }
    boolean isLone = site.isLone() && asked.site.isLone() && hasPlaceOf(asked.site);
    return IntStream.range(0, values.size())
        .allMatch(
            i ->
                (isLone && values.get(i) instanceof Data)
                    || values.get(i).matches(asked.values.get(i)));
  }

  /** Code has only moved into a lone piece, or out of it to where its values are made. */
  private boolean wasRearrangedInto(WorkMark asked) {
    return site.isLone()
        && site.loneOperations() == asked.site.loneOperations()
        && hasPlaceOf(asked.site)
        && Stream.concat(values.stream(), asked.values.stream()).allMatch(Data.class::isInstance);
  }

  private boolean hasPlaceOf(WorkSite now) {
    return site.isKnown() && site.method().equals(now.method()) && site.index() == now.index();
  }

  /**
   * The lambda that this piece is only a wrapper of, as a helper's timer is. A helper with more
   * pieces may do several things with it.
   */
  private @Nullable WorkMark wrapped() {
    List<CapturedValue> telling = values.stream().filter(CapturedValue::tellsPiecesApart).toList();
    return site.pieces().size() == 1
            && telling.size() == 1
            && telling.getFirst() instanceof Code it
            && it.mark().site().isKnown()
        ? it.mark()
        : null;
  }

  /**
   * Nothing may have been put in, dropped or moved before the piece. That shows if the method has
   * as many pieces as it had, or a later one stands where it stood.
   */
  private boolean wasEditedInto(WorkSite now) {
    int index = site.index();
    if (!hasPlaceOf(now)) {
      return false;
    }
    List<Integer> before = site.pieces();
    List<Integer> after = now.pieces();
    int shared = Math.min(before.size(), after.size());
    int end =
        IntStream.range(index + 1, shared)
            .filter(i -> before.get(i).equals(after.get(i)))
            .findFirst()
            .orElse(before.size() == after.size() ? shared : -1);
    return end > 0
        && !before.get(index).equals(after.get(index))
        && IntStream.range(0, after.size())
            .filter(i -> i >= shared || !before.get(i).equals(after.get(i)))
            .noneMatch(
                i ->
                    i < end
                        ? before.contains(after.get(i))
                        : after.get(i).equals(before.get(index)));
  }

  /** An edit may add values or drop them, in any order. */
  private static boolean includes(List<CapturedValue> all, List<CapturedValue> some) {
    List<CapturedValue> left = new ArrayList<>(all);
    for (CapturedValue value : some) {
      if (value.tellsPiecesApart()
          && !left.stream().filter(value::matches).findFirst().map(left::remove).orElse(false)) {
        return false;
      }
    }
    return true;
  }
}
