package dev.tern.core.store;

import dev.tern.core.Check;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The views that one replica keeps for backups, by the numbers of their cuts. Each has a lease, so
 * a backup that dies pins nothing for long. Any thread may use it.
 */
public final class PinnedViews<V> {
  public static final int LEASE_S = 30;

  /** So many backups can run at once. One more ends the lease of the earliest. */
  private static final int MOST_LEASES = 4;

  private static final class Pinned<V> {
    final V view;
    int leftS = LEASE_S;

    Pinned(V view) {
      this.view = view;
    }
  }

  private final NavigableMap<Long, Pinned<V>> views = new TreeMap<>();

  public synchronized void pin(long cut, V view) {
    Check.that(!views.containsKey(cut), "a cut would have two views");
    views.put(cut, new Pinned<>(view));
    views.descendingMap().values().stream()
        .filter(it -> it.leftS > 0)
        .skip(MOST_LEASES)
        .forEach(it -> it.leftS = 0);
  }

  /** A lease that has ended stays so. */
  public synchronized void renew(long cut) {
    if (views.get(cut) instanceof Pinned<V> it && it.leftS > 0) {
      it.leftS = LEASE_S;
    }
  }

  public synchronized void release(long cut) {
    if (views.get(cut) instanceof Pinned<V> it) {
      it.leftS = 0;
    }
  }

  /** Null unless it is still kept. */
  public synchronized @Nullable V get(long cut) {
    return views.get(cut) instanceof Pinned<V> it ? it.view : null;
  }

  public synchronized List<V> all() {
    return views.values().stream().map(it -> it.view).toList();
  }

  public synchronized boolean isEmpty() {
    return views.isEmpty();
  }

  /** Counts time, and gives up the views whose leases have ended. The caller closes them. */
  public synchronized List<V> age(int seconds) {
    views.values().forEach(it -> it.leftS -= seconds);
    List<V> ended = views.values().stream().filter(it -> it.leftS <= 0).map(it -> it.view).toList();
    views.values().removeIf(it -> it.leftS <= 0);
    return ended;
  }
}
