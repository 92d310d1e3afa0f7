package dev.tern.testkit.world;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What lies between processes: distance, cuts and mishaps. */
public final class SimLinks {
  /** Silently stops some traffic, in one direction or both. */
  public interface Cut {
    boolean blocks(SimProcess from, SimProcess to);
  }

  private static final long LOCAL_NANOS = 150_000;

  private final World world;
  private final Map<String, Map<String, Long>> oneWayNanos = new HashMap<>();
  private final List<Cut> cuts = new ArrayList<>();
  private final List<Runnable> changeListeners = new ArrayList<>();
  private FaultRates mishaps = FaultRates.NONE;
  private ReadBehavior readBehavior = ReadBehavior.LATEST;
  private boolean mayHoldBehindCuts = true;
  private long extraDelayNanos;
  private long carriedBytes;
  private long bytesAMs = Long.MAX_VALUE;
  private long narrowUntilNanos;

  public SimLinks(World world) {
    this.world = world;
  }

  public FaultRates mishaps() {
    return mishaps;
  }

  public void setMishaps(FaultRates rates) {
    mishaps = rates;
  }

  ReadBehavior readBehavior() {
    return readBehavior;
  }

  public void setReadBehavior(ReadBehavior behavior) {
    readBehavior = behavior;
  }

  /** From now on no connection keeps what a cut stops, to deliver it afterwards. Half would. */
  public void loseBehindCuts() {
    mayHoldBehindCuts = false;
  }

  boolean mayHoldBehindCuts() {
    return mayHoldBehindCuts;
  }

  /** Has every message between regions take so much longer. */
  public void delayByMs(long ms) {
    extraDelayNanos = ms * World.MS;
  }

  /** Has each connection between regions carry no more than this. */
  public void narrowTo(long mostBytesAMs) {
    bytesAMs = mostBytesAMs;
    narrowUntilNanos = Long.MAX_VALUE;
  }

  /** The same for a while, after which all that has queued arrives. */
  public void narrowTo(long mostBytesAMs, long forMs) {
    bytesAMs = mostBytesAMs;
    narrowUntilNanos = world.nanos() + forMs * World.MS;
  }

  /** A running count of what has been sent between regions. */
  public long carriedBytes() {
    return carriedBytes;
  }

  /** Counts a message, and returns when it arrives if its first byte does at this time. */
  long transfer(long distanceNanos, int bytes, long fromNanos) {
    if (distanceNanos <= LOCAL_NANOS) {
      return fromNanos;
    }
    carriedBytes += bytes;
    return Math.max(fromNanos, Math.min(narrowUntilNanos, fromNanos + bytes * World.MS / bytesAMs));
  }

  public void add(Cut cut) {
    changeListeners.forEach(Runnable::run);
    cuts.add(cut);
  }

  public void remove(Cut cut) {
    changeListeners.forEach(Runnable::run);
    cuts.remove(cut);
  }

  /** Adds a listener that runs just before a cut begins or ends. */
  void beforeChange(Runnable listener) {
    changeListeners.add(listener);
  }

  public boolean passes(SimProcess from, SimProcess to) {
    for (int i = 0; i < cuts.size(); i++) {
      if (from != to && cuts.get(i).blocks(from, to)) {
        return false;
      }
    }
    return true;
  }

  boolean passesBothWays(SimProcess a, SimProcess b) {
    return passes(a, b) && passes(b, a);
  }

  /** The least time from one process to another. Regions are a round trip of 70 to 250 ms apart. */
  long distanceNanos(SimProcess from, SimProcess to) {
    int order = from.region().compareTo(to.region());
    if (order == 0) {
      return from == to ? LOCAL_NANOS / 10 : LOCAL_NANOS;
    }
    return oneWayNanos
        .computeIfAbsent(order < 0 ? from.region() : to.region(), _ -> new HashMap<>())
        .computeIfAbsent(
            order < 0 ? to.region() : from.region(),
            _ -> world.random().nextLong(35 * World.MS, 125 * World.MS));
  }

  /** A distance with its jitter. */
  long delayNanos(long distanceNanos) {
    long jitterNanos = world.random().nextLong(Math.min(distanceNanos * 4, 3 * World.MS));
    return distanceNanos + jitterNanos + (distanceNanos > LOCAL_NANOS ? extraDelayNanos : 0);
  }
}
