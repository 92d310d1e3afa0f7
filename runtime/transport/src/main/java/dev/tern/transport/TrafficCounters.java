package dev.tern.transport;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** What has crossed a transport's sockets, by the region at the other end. */
public final class TrafficCounters {
  /** Peers name their own region, so the number of names needs a bound. */
  private static final int MOST_REGIONS = 256;

  /** Running totals for one region. A write is one syscall, unless the socket is full. */
  public record Totals(LongAdder sentBytes, LongAdder receivedBytes, LongAdder writes) {}

  private final Map<String, Totals> regions = new ConcurrentHashMap<>();

  private final List<LongAdder> throttled =
      Stream.of(RateLimiter.Limit.values()).map(_ -> new LongAdder()).toList();

  private final LongAdder failedCalls = new LongAdder();

  TrafficCounters() {}

  /** Those of a loop's whole transport. */
  public static TrafficCounters of(Endpoint loop) {
    return loop.transport().traffic();
  }

  /** Calls over HTTP and WebSockets that were refused or left in doubt, by a host or before one. */
  public LongAdder failedCalls() {
    return failedCalls;
  }

  /** How often a client was refused, paused or dropped for going past a limit. */
  @SuppressWarnings("EnumOrdinal")
  public LongAdder throttled(RateLimiter.Limit limit) {
    return throttled.get(limit.ordinal());
  }

  /** A live view, which any thread may read. */
  public Map<String, Totals> byRegion() {
    return Collections.unmodifiableMap(regions);
  }

  Totals with(String region) {
    boolean fits = regions.size() < MOST_REGIONS || regions.containsKey(region);
    return regions.computeIfAbsent(
        fits ? region : "other",
        _ -> new Totals(new LongAdder(), new LongAdder(), new LongAdder()));
  }
}
