package dev.tern.testkit.simulation;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one seed's run ended.
 *
 * @param failure a {@code Violation}, or whatever else the run threw; null if it passed
 * @param digest equal for two runs only if they did the very same things at the same times
 * @param counters how often each fault was dealt and each notable branch reached
 */
public record SeedReport(
    long seed,
    @Nullable Throwable failure,
    long digest,
    long virtualMs,
    long turns,
    Map<String, Long> counters) {
  public boolean passed() {
    return failure == null;
  }
}
