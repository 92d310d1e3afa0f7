package dev.tern.core.cluster;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import org.jspecify.annotations.Nullable;

/** What a caller knows of its own region. */
public interface Routes {
  /** The region's id in the topology, or 0 while it is not known. */
  int region();

  /** The latest topology heard of. */
  Topology topology();

  /** The host believed to own a shard in this region, or null if there is none just now. */
  @Nullable Address owner(int shard);

  /**
   * The date of a call that is made at this time of the loop's monotonic clock, or 0 while the
   * region's time is not known. It rests on no clock of a client's.
   */
  long dateMs(long steadyMs);

  /** Says that the owner refused the shard or fell silent, so that fresher routes are sought. */
  void doubt(int shard);

  /** Adds a listener for any change of owners or topology. */
  void onChange(Runnable listener);
}
