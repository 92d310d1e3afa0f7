package dev.tern.core.quarantine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.shard.StoreKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts the offences of a whole region, and stores its bans. It lives in one shard, for one epoch,
 * so the shard's fence makes it the only one. While there is no ban it sends nothing.
 */
final class BanRegistry {
  static final int SHARD = 0;

  /** A host that has restarted knows of no ban, so it has no reason to ask. */
  private static final long ANNOUNCE_EVERY_MS = 1000;

  /** The bans of another build stay for as long as an upgrade may last, or be rolled back. */
  private static final long OTHER_BUILDS_KEPT_MS = 24 * 3600_000;

  private final Shard shard;
  private final Network network;
  private final StopReportLog log = new StopReportLog();
  private boolean loaded;
  private boolean announcing;

  BanRegistry(Shard shard, Network network, long build) {
    this.shard = shard;
    this.network = network;
    loaded = !shard.flags().has(ShardFlags.Flag.QUARANTINE);
    if (loaded) {
      return;
    }
    shard.read(
        StoreKeys.quarantine(),
        stored -> {
          stored.map(Input::new).ifPresent(log::read);
          long nowMs = shard.host().loop().wallMs();
          log.release(it -> it.build() != build && nowMs - it.sinceMs() > OTHER_BUILDS_KEPT_MS);
          loaded = true;
          startAnnouncing();
        });
  }

  /** The sender repeats whatever is not answered. */
  void count(Peer from, List<StopReport> offences) {
    shard.run(
        () -> {
          if (loaded) {
            tellOtherRegions(add(offences));
            answer(from, offences, !offences.isEmpty());
          }
        });
  }

  void countFromAbroad(byte[] packed) {
    List<StopReport> offences = new Input(packed).readList(StopReport::read);
    shard.run(
        () -> {
          if (loaded && !add(offences).isEmpty()) {
            save();
            startAnnouncing();
          }
        });
  }

  /** Returns those that are new. They are dated by the clock by which their bans will lapse. */
  private List<StopReport> add(List<StopReport> offences) {
    List<StopReport> added = new ArrayList<>();
    for (StopReport each : offences) {
      if (log.add(each.at(shard.host().loop().wallMs()))) {
        added.add(each);
      }
    }
    return added;
  }

  /** It is said once. If that is lost, the offender's next stops are passed on in its place. */
  private void tellOtherRegions(List<StopReport> offences) {
    List<StopReport> news = offences.stream().filter(StopReport::concernsAllRegions).toList();
    if (news.isEmpty()) {
      return;
    }
    var message =
        new ShardMessage.Offences(new Output().writeList(news, StopReport::write).toBytes());
    Cluster cluster = shard.host().cluster();
    for (int region : cluster.topology().othersThan(cluster.region())) {
      shard.send(region, message);
    }
  }

  void release(Peer from, String id) {
    shard.run(
        () -> {
          if (loaded) {
            if (id.equals(Quarantine.ALL)) {
              log.releaseAll();
            } else {
              log.release(it -> id.equals(it.id()));
            }
            answer(from, List.of(), true);
          }
        });
  }

  private void answer(Peer to, List<StopReport> counted, boolean changed) {
    if (changed) {
      save();
      startAnnouncing();
    }
    QuarantineMessage bans = bans(counted);
    shard.afterCommit(() -> to.send(bans));
  }

  private QuarantineMessage bans(List<StopReport> counted) {
    return new QuarantineMessage.Bans(
        shard.nextTicket(), log.bans(), counted.stream().map(StopReport::id).toList());
  }

  private void startAnnouncing() {
    if (!announcing) {
      announce();
    }
  }

  private void announce() {
    long nowMs = shard.host().loop().wallMs();
    if (log.lapse(nowMs)) {
      save();
    }
    announcing = !log.bans().isEmpty();
    if (!announcing) {
      return;
    }
    QuarantineMessage bans = bans(List.of());
    shard.afterCommit(
        () -> {
          Quarantine.hostsIn(shard.host().cluster()).forEach(host -> network.peer(host).send(bans));
          shard.schedule(ANNOUNCE_EVERY_MS, this::announce);
        });
  }

  private void save() {
    shard.flags().raise(ShardFlags.Flag.QUARANTINE);
    shard.put(StoreKeys.quarantine(), log.toBytes());
  }
}
