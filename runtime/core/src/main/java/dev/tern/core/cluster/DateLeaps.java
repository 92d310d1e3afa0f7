package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the dates of calls have run ahead of the time that passed. A key that was first used just
 * before a leap may be repeated under a date that is later by the whole leap.
 *
 * <p>Nodes and shards merge what they know, in any order. There is room for a few leaps, and the
 * earliest are joined into one that says no less, which only keeps some outcomes longer.
 */
public final class DateLeaps {
  /** For so long a key names one call, so its repeats may bear dates that are so much later. */
  public static final long KEY_LASTS_MS = 15 * 60_000;

  /** For callers whose dates differ, and for a leap that is too small to be noted. */
  public static final long SLACK_MS = 30_000;

  public static final DateLeaps NONE = new DateLeaps(List.of());

  /** Times are also rounded to it, so that nodes which see one leap mostly note the same. */
  static final long LEAST_MS = 10_000;

  private static final int MOST = 8;

  private static final Comparator<Leap> IN_ORDER =
      Comparator.comparingLong(Leap::lastMs)
          .thenComparingLong(Leap::firstMs)
          .thenComparingLong(Leap::byMs);

  /**
   * A date from {@code firstMs} to {@code lastMs} counts as later, but no later than {@code toMs}.
   */
  private record Leap(long firstMs, long lastMs, long byMs, long toMs) {
    boolean implies(Leap other) {
      return firstMs <= other.firstMs
          && lastMs >= other.lastMs
          && byMs >= other.byMs
          && toMs >= other.toMs;
    }

    Leap joinedWith(Leap later) {
      long bothFirstMs = Math.min(firstMs, later.firstMs);
      long bothToMs = Math.max(toMs, later.toMs);
      return new Leap(bothFirstMs, later.lastMs, bothToMs - bothFirstMs, bothToMs);
    }

    static Leap read(Input in) {
      long firstMs = in.readVarLong() * LEAST_MS;
      return new Leap(
          firstMs,
          firstMs + in.readVarLong() * LEAST_MS,
          in.readVarLong() * LEAST_MS,
          firstMs + in.readVarLong() * LEAST_MS);
    }

    void write(Output out) {
      out.writeVarLong(firstMs / LEAST_MS)
          .writeVarLong((lastMs - firstMs) / LEAST_MS)
          .writeVarLong(byMs / LEAST_MS)
          .writeVarLong((toMs - firstMs) / LEAST_MS);
    }
  }

  private final List<Leap> leaps;

  private DateLeaps(List<Leap> leaps) {
    this.leaps = leaps;
  }

  public static DateLeaps read(Input in) {
    List<Leap> leaps = in.readList(Leap::read);
    return leaps.isEmpty() ? NONE : new DateLeaps(leaps);
  }

  public Output write(Output out) {
    return out.writeList(leaps, Leap::write);
  }

  /** These leaps, and one between two dates that may have been given out at the same moment. */
  public DateLeaps with(long fromMs, long toMs) {
    if (toMs - fromMs <= LEAST_MS) {
      return this;
    }
    long lowMs = Math.floorDiv(fromMs, LEAST_MS) * LEAST_MS;
    long byMs = Math.ceilDiv(toMs - lowMs, LEAST_MS) * LEAST_MS;
    long firstMs = Math.max(LEAST_MS, lowMs - KEY_LASTS_MS - SLACK_MS);
    // A shard may keep outcomes for half a minute after it last saved its date.
    long lastMs = Math.max(firstMs, lowMs + 2 * SLACK_MS);
    return with(new Leap(firstMs, lastMs, byMs, lastMs + byMs));
  }

  public DateLeaps with(DateLeaps others) {
    DateLeaps all = this;
    for (Leap leap : others.leaps) {
      all = all.with(leap);
    }
    return all;
  }

  private DateLeaps with(Leap added) {
    if (leaps.stream().anyMatch(it -> it.implies(added))) {
      return this;
    }
    List<Leap> all = new ArrayList<>(leaps);
    all.removeIf(added::implies);
    all.add(added);
    all.sort(IN_ORDER);
    if (all.size() > MOST) {
      Leap earliest = all.removeFirst();
      all.set(0, earliest.joinedWith(all.getFirst()));
    }
    return new DateLeaps(List.copyOf(all));
  }

  /** The date that a call would bear, had the leaps of its key's lifetime all come before it. */
  public long shiftedMs(long bornMs) {
    long dateMs = bornMs;
    for (int i = 0; i < leaps.size(); i++) {
      Leap leap = leaps.get(i);
      if (leap.firstMs <= dateMs && bornMs <= leap.lastMs) {
        dateMs = Math.max(dateMs, Math.min(dateMs + leap.byMs, leap.toMs));
      }
    }
    return dateMs;
  }

  /** The latest of those for any call up to this date. An earlier call may have the later one. */
  public long mostShiftedMs(long throughMs) {
    long mostMs = throughMs;
    for (int i = 0; i < leaps.size(); i++) {
      mostMs = Math.max(mostMs, shiftedMs(Math.min(throughMs, leaps.get(i).lastMs)));
    }
    return mostMs;
  }

  public boolean isEmpty() {
    return leaps.isEmpty();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DateLeaps that && leaps.equals(that.leaps);
  }

  @Override
  public int hashCode() {
    return leaps.hashCode();
  }
}
