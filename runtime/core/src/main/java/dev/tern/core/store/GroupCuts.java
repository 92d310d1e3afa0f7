package dev.tern.core.store;

import dev.tern.core.port.CutNumber;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica of a group stands among the cuts.
 *
 * <p>A leader that {@linkplain #lags lags} its node puts the node's number on each entry. A replica
 * {@linkplain #pass passes} that cut before it applies the entry, and has its node bear the number
 * from then on. So the view of a cut has no entry that rests on anything that followed the cut in
 * any group. One thread at a time may change it, and any may read.
 */
public final class GroupCuts<V> {
  private final CutNumber node;
  private final PinnedViews<V> views = new PinnedViews<>();
  private volatile long passed;

  /**
   * @param passed is stored with the group's rows, for a node that restarts has forgotten its
   *     number. Nothing may be read from those rows before this is made.
   */
  public GroupCuts(CutNumber node, long passed) {
    this.node = node;
    this.passed = passed;
    node.raiseTo(passed);
  }

  /** The latest cut that the rows lie beyond. */
  public long passed() {
    return passed;
  }

  /** Whether what the node asks for now may rest on something that followed a later cut. */
  public boolean lags() {
    return node.get() > passed;
  }

  /**
   * Call it before an entry that bears a number is applied.
   *
   * @param pin gives a view of the rows as they are, or null in a group that no backup reads
   * @return whether the cut is new, so that its number must be stored with the entry
   */
  public boolean pass(long cut, Supplier<@Nullable V> pin) {
    if (cut <= passed) {
      views.renew(cut);
      return false;
    }
    node.raiseTo(cut);
    if (pin.get() instanceof V view) {
      views.pin(cut, view);
    }
    passed = cut;
    return true;
  }

  public PinnedViews<V> views() {
    return views;
  }
}
