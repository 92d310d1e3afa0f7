package dev.tern.core.cluster;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a host knows of its own region and the others. */
public interface Cluster extends Routes {
  /** After this much silence a region counts as cut off, and nothing more is queued for it. */
  long OUTAGE_MS = 1500;

  /** From this {@link #newsAgeMs} on, a region's news counts as late. */
  long LATE_NEWS_MS = 2000;

  /** The host believed to own a shard in another region, or null if none is known. */
  @Nullable Peer owner(int region, int shard);

  /** The address of that host. */
  @Nullable Address addressOfOwner(int region, int shard);

  /**
   * For a shard that this host holds: how long ago its owner in another region last echoed a
   * heartbeat. Under 700 ms on a healthy link; it keeps growing while either direction is cut.
   */
  long silenceMs(int region, int shard);

  /** When, by the loop's clock, such a silence last ended that had lasted {@link #OUTAGE_MS}. */
  long outageEndedAtMs(int region, int shard);

  /**
   * For a shard that this host holds: how long ago its owner in another region is last known to
   * have been sending what it confirms. One that answers heartbeats may not be, as when its store
   * is away or it has yet to open the shard.
   */
  long newsAgeMs(int region, int shard);

  /** When an outage last ended, or news resumed that more than a slow store had held up. */
  long newsResumedAtMs(int region, int shard);

  /**
   * Whether a region has answered this host at all. Until then, it may have been silent for long.
   */
  boolean heardFrom(int region);

  /**
   * Whether this host has been out of touch with its region, cut off or paused, for so long that
   * others may have taken its shards. It is a matter of timing, so nothing confirmed may rest on
   * it.
   */
  boolean mayBeReplaced();

  /**
   * Until when, by the loop's clock, this host may have been replaced without hearing of it. That
   * is {@link Long#MAX_VALUE} while {@link #mayBeReplaced}, then the moment of its return, and
   * {@link Long#MIN_VALUE} once it has been back long enough to have had its region's latest
   * assignment.
   */
  long doubtedAtMs();

  /** Whether an earlier owner of a shard that this host holds may still give tentative answers. */
  boolean rivalled(int shard);

  /** Empty, or why that is so of all the shards until an operator acts or a split ends. */
  String lastingRivalry();

  /** Where this host listens. */
  Address address();

  /** The hosts of this region, by the latest assignment. */
  List<MembershipStatus.Host> hosts();

  /** How far the other regions that take part are, and when each was last heard. */
  List<MembershipStatus.Link> links();

  /** Takes a topology that the directory has installed, and passes it on. */
  void learn(Topology installed);

  /** See {@link NodeBuild#leftFormat3AtMs}. */
  long leftFormat3AtMs();

  RollbackState storeTrust();

  RegionClock clock();

  WatcherDelays watcherDelays();

  DirectoryCheckPoll directoryCheck();
}
