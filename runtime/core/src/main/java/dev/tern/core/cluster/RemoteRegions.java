package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Ping;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.ToIntBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This host's dealings with other regions. It watches only the hosts that own the same shard
 * numbers, and their pings carry their region's assignment. Where that brings no word it asks its
 * coordinator, which alone goes to a region's seeds, so no seed is called on by a thousand hosts.
 */
final class RemoteRegions {
  private static final long QUIET_MS = 700;
  private static final long SCOUT_MS = 400;

  /** Well within the time after which an idle connection is closed. */
  private static final long KEEP_CONNECTED_MS = 15_000;

  /** With a region of more hosts than this, connections are opened only as they are needed. */
  private static final int MOST_KEPT_CONNECTED = 40;

  private static final int MOST_DIALS_AT_ONCE = 4;

  private final Loop loop;
  private final Network network;
  private final Member self;
  private final ClusterView chart;
  private final RegionClock clock;
  private final WatcherDelays watcherDelays;
  private final Runnable ownersChanged;
  private final BooleanSupplier retired;
  private final IntSupplier newsHeld;
  private final ToIntBiFunction<Integer, Peer> newsHeldFor;
  private final BitSet ownShards = new BitSet();

  /** By id, less one. This host's own region has an entry that is never used. */
  private final List<RemoteRegion> regions = new ArrayList<>();

  private long scoutedAtMs = MembershipTimeouts.NEVER;
  private int scouts;

  /** It takes a look at every shard, so all the pings of one moment share it. */
  private int newsHeldMs;

  private BitSet hears = new BitSet();
  private long newsHeldAtMs = MembershipTimeouts.NEVER;

  RemoteRegions(
      Loop loop,
      Network network,
      Member self,
      ClusterView chart,
      RegionClock clock,
      WatcherDelays watcherDelays,
      Runnable ownersChanged,
      BooleanSupplier retired,
      IntSupplier newsHeld,
      ToIntBiFunction<Integer, Peer> newsHeldFor) {
    this.newsHeldFor = newsHeldFor;
    this.newsHeld = newsHeld;
    this.retired = retired;
    this.clock = clock;
    this.watcherDelays = watcherDelays;
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.chart = chart;
    this.ownersChanged = ownersChanged;
  }

  @Nullable RemoteRegion region(int id) {
    return id >= 1 && id <= regions.size() ? regions.get(id - 1) : null;
  }

  /** The other regions that have not left. */
  Stream<RemoteRegion> others() {
    return regions.stream()
        .filter(
            far ->
                chart.region() != 0 && far.id != chart.region() && !chart.topology().gone(far.id));
  }

  boolean answersAnother(int id) {
    return region(id) instanceof RemoteRegion far && loop.millis() - far.heardOfAtMs <= QUIET_MS;
  }

  /** Follows a change of the chart, and makes it known abroad at once. */
  void chartChanged() {
    while (regions.size() < chart.topology().regions().size()) {
      regions.add(new RemoteRegion(regions.size() + 1, network, loop.millis()));
    }
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      ownShards.set(shard, self.equals(chart.assignment().owner(shard)));
    }
    others().forEach(far -> far.match(ownShards, false, loop.millis()));
    pingAll();
  }

  void pingAll() {
    others().forEach(far -> far.pinged().forEach(host -> ping(far, host, false)));
  }

  /**
   * Pings, now and then, the hosts abroad that share no shard with this one. Any of them may after
   * a failover or a move, and calls would then wait for a connection to be opened each way.
   */
  void keepConnected() {
    long nowMs = loop.millis();
    others()
        .filter(far -> far.hosts().size() <= MOST_KEPT_CONNECTED)
        .filter(far -> far.pinged().isEmpty() || nowMs - far.echoedAtMs() <= QUIET_MS)
        .forEach(
            far ->
                far.hosts().stream()
                    .filter(host -> nowMs - host.sentAtMs() >= KEEP_CONNECTED_MS)
                    .limit(MOST_DIALS_AT_ONCE)
                    .forEach(host -> ping(far, host, false)));
  }

  /** For the coordinator: tries one more host of each region that is unknown or has gone quiet. */
  void scout() {
    if (loop.millis() - scoutedAtMs < SCOUT_MS) {
      return;
    }
    scoutedAtMs = loop.millis();
    scouts++;
    others()
        .filter(
            far -> far.assignment().number() == 0 || loop.millis() - far.echoedAtMs() > QUIET_MS)
        .forEach(this::pingSeed);
  }

  private void pingSeed(RemoteRegion far) {
    List<Address> seeds = chart.topology().regions().get(far.id - 1).seeds();
    if (!seeds.isEmpty()) {
      ping(far, far.host(seeds.get(Math.floorMod(scouts, seeds.size()))), false);
    }
  }

  /** The regions of which this host's own pings may not be bringing the latest. */
  List<ViewVersion> wanted() {
    long quietSinceMs = loop.millis() - QUIET_MS;
    return others()
        .filter(
            far ->
                far.pinged().isEmpty()
                    || far.pinged().stream().anyMatch(host -> host.echoedAtMs() < quietSinceMs))
        .map(this::known)
        .toList();
  }

  List<Assignment> newerThan(List<ViewVersion> wanted) {
    List<Assignment> newer = new ArrayList<>();
    for (ViewVersion known : wanted) {
      RemoteRegion far = region(known.region());
      if (far != null && far.assignment().number() > known.assignment()) {
        newer.add(far.assignment());
      }
    }
    return newer;
  }

  void learn(Assignment heard) {
    RemoteRegion far = region(heard.region());
    if (far != null && far.id != chart.region() && far.learn(heard)) {
      List<RemoteHost> before = far.pinged();
      far.match(ownShards, true, loop.millis());
      far.pinged().stream()
          .filter(host -> !before.contains(host))
          .forEach(host -> ping(far, host, false));
      ownersChanged.run();
    }
  }

  void heard(Ping ping) {
    if (ping.news().topology() != null) {
      chart.learn(ping.news().topology());
    }
    if (ping.news().assignment() != null) {
      learn(ping.news().assignment());
    }
    RemoteRegion far = region(ping.region());
    if (far != null && chart.region() != 0) {
      chart.knownAbroad(ping.known());
      clock.heard(ping.from(), ping.clock(), ping.timely(loop.millis()));
      watcherDelays.heardAbroad(ping.watchersWaitMs());
      RemoteHost from = far.host(ping.from());
      far.heard(from, ping, loop.millis());
      for (RemoteRegion third : regions) {
        if (ping.hears().get(third.id) && ping.timely(loop.millis())) {
          third.heardOfAtMs = loop.millis();
        }
      }
      boolean getsRoutinePings = from.pinged() && !chart.topology().gone(far.id);
      if (ping.kind() == Ping.Kind.QUESTION
          || (ping.kind() == Ping.Kind.ROUTINE && !getsRoutinePings)) {
        ping(far, from, true);
      }
    }
  }

  /** An old site falls silent, or the others would not go looking for its successor. */
  private void ping(RemoteRegion far, RemoteHost host, boolean answer) {
    if (retired.getAsBoolean()) {
      return;
    }
    long nowMs = loop.millis();
    if (nowMs != newsHeldAtMs) {
      newsHeldAtMs = nowMs;
      newsHeldMs = newsHeld.getAsInt();
      hears = new BitSet();
      others()
          .filter(it -> it.roundTripMs() >= 0 && nowMs - it.echoedAtMs() <= QUIET_MS)
          .forEach(it -> hears.set(it.id));
    }
    int heldMs = Math.max(newsHeldMs, newsHeldFor.applyAsInt(far.id, host.peer()));
    host.ping(
        self.address(),
        chart,
        known(far),
        answer,
        clock,
        heldMs,
        watcherDelays.regionWaitMs(),
        hears,
        nowMs);
  }

  private ViewVersion known(RemoteRegion far) {
    return new ViewVersion(far.id, far.assignment().number(), chart.topology().version());
  }
}
