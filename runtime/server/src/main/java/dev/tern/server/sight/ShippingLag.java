package dev.tern.server.sight;

import dev.tern.core.store.ShippingProgress;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a region's shipping stands, in its worst group.
 *
 * @param unshippedMs for how long its latest updates have been in no other region
 * @param standbyLagMs how far behind the standby itself is, whatever the spare holds
 */
public record ShippingLag(ShippingProgress.State state, long unshippedMs, long standbyLagMs) {
  static ShippingLag of(ShippingProgress group) {
    return new ShippingLag(group.state(), group.lagMs(), group.standbyLagMs());
  }

  static @Nullable ShippingLag worst(Stream<ShippingLag> groups) {
    return groups.reduce(ShippingLag::orWorse).orElse(null);
  }

  private ShippingLag orWorse(ShippingLag other) {
    return new ShippingLag(
        state.compareTo(other.state) > 0 ? state : other.state,
        Math.max(unshippedMs, other.unshippedMs),
        Math.max(standbyLagMs, other.standbyLagMs));
  }
}
