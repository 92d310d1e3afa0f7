package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A {@link AssignmentDraft} weighed: what each host carries, kept true as shards are moved. Hosts
 * are named by their position in the list of those that may take shards. The <em>pool</em> is all
 * of them but those set aside for one hot shard, and those <em>shunned</em> because their node is
 * or was just slow.
 */
final class HostLoads {
  /**
   * Every host is reckoned to carry this much on top of its real work. So idle shards are spread by
   * count, and a difference too small to trouble a loop moves nothing.
   */
  private static final double BALLAST_PER_S = 2000;

  private static final double HOT_PER_S = 5000;

  /**
   * The share of a mean host's load from which a shard gets a loop, and down to which it keeps it.
   */
  private static final double HOT_SHARE = 0.75;

  private static final double WARM_SHARE = 0.4;

  /**
   * While nobody is pressed, a host is given shards only until it does this much. That keeps its
   * code compiled for a failover, and lets a quiet region become level.
   */
  private static final double UNASKED_PER_S = 500;

  private final AssignmentDraft layout;
  private final List<Address> hosts;
  private final double[] workPerS;
  private final List<HostCondition> conditions;
  private final boolean anySound;
  private final double ballast;
  private final int[] owners;
  private final int[] homes;
  private final boolean[] pinned = new boolean[Limits.SHARDS];
  private final double[] loads;
  private final double[] residentLoads;
  private final double[] carriedPerS;
  private final double[] ceilingsPerS;
  private final boolean[] setAside;
  private final Store store;

  /** A group counts for the rest of the round in which its last shard leaves. */
  private final BitSet[] groupsHosted;

  private double poolLoad;
  private int poolSize;

  /** Only a pressed host is set aside. One that was last time stays so while its shard is warm. */
  HostLoads(
      AssignmentDraft layout,
      List<Address> hosts,
      double[] workPerS,
      List<Address> wereSetAside,
      Function<Address, HostCondition> conditionOf,
      Store store) {
    this.store = store;
    this.groupsHosted = hosts.stream().map(_ -> new BitSet()).toArray(BitSet[]::new);
    this.conditions = hosts.stream().map(conditionOf).toList();
    this.anySound = conditions.stream().anyMatch(it -> it.speed() == SlowNodes.State.SOUND);
    this.layout = layout;
    this.hosts = hosts;
    this.workPerS = workPerS;
    this.ballast = BALLAST_PER_S * hosts.size() / Limits.SHARDS;

    this.loads = new double[hosts.size()];
    this.residentLoads = new double[hosts.size()];
    this.carriedPerS = new double[hosts.size()];
    this.ceilingsPerS = new double[hosts.size()];
    this.setAside = new boolean[hosts.size()];
    this.poolSize = (int) IntStream.range(0, hosts.size()).filter(this::inPool).count();
    this.homes = layout.homesAmong(hosts);
    this.owners = layout.ownersAmong(hosts);
    List<Integer> warm = new ArrayList<>();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      count(shard, 1);
      if (workPerS[shard] >= HOT_PER_S * WARM_SHARE && owners[shard] != ShardMap.NONE) {
        warm.add(shard);
      }
    }
    warm.sort(Comparator.comparingDouble(shard -> -workPerS[shard]));
    warm.forEach(shard -> pinIfHot(shard, wereSetAside.contains(hosts.get(owners[shard]))));
  }

  private void pinIfHot(int shard, boolean wasSetAside) {
    int owner = owners[shard];
    boolean hot = wasSetAside ? weight(shard) >= WARM_SHARE * mean() : hot(shard);
    if (!hot || !inPool(owner)) {
      return; // Of two hot shards on one loop, the cooler is sent away with the rest.
    }
    pinned[shard] = true;
    if ((wasSetAside || condition(owner).pressed()) && poolSize > Math.max(2, hosts.size() / 2)) {
      setAside[owner] = true;
      poolSize--;
      poolLoad -= weight(shard);
    }
  }

  /** Bounds what each host gains from here on, by the need and by what it says that it can take. */
  void limitGains() {
    double mostPerS = needsRelief() ? Double.POSITIVE_INFINITY : UNASKED_PER_S;
    Arrays.setAll(
        ceilingsPerS,
        host ->
            Math.min(
                mostPerS,
                carriedPerS[host] + condition(host).headroom().nextPerS(carriedPerS[host])));
  }

  /** Whether any pressed host has a shard that could move. */
  private boolean needsRelief() {
    boolean[] hasMovable = new boolean[hosts()];
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      hasMovable[owners[shard]] |= !pinned[shard];
    }
    return IntStream.range(0, hosts())
        .anyMatch(host -> hasMovable[host] && !shunned(host) && condition(host).pressed());
  }

  /** Whether the host is still within that bound. The last shard that it gains may exceed it. */
  boolean takesMore(int host) {
    return carriedPerS[host] < ceilingsPerS[host];
  }

  int hosts() {
    return hosts.size();
  }

  Address address(int host) {
    return hosts.get(host);
  }

  HostCondition condition(int host) {
    return conditions.get(host);
  }

  double carriedPerS(int host) {
    return carriedPerS[host];
  }

  double weight(int shard) {
    return workPerS[shard] + ballast;
  }

  /**
   * The position of the shard's owner, or {@link ShardMap#NONE}, also for a shard beyond either
   * end.
   */
  int owner(int shard) {
    return shard < 0 || shard >= Limits.SHARDS ? ShardMap.NONE : owners[shard];
  }

  /** The shard's home if that is in the pool, or {@link ShardMap#NONE}. */
  int home(int shard) {
    return inPool(homes[shard]) ? homes[shard] : ShardMap.NONE;
  }

  /** Whether the shard is too hot to move by choice. */
  boolean pinned(int shard) {
    return pinned[shard];
  }

  /** Whether so many calls would meet the shard's move that others should move in its place. */
  boolean busy(int shard) {
    return workPerS[shard] >= HOT_PER_S;
  }

  /** Whether the shard is worth a loop of its own. */
  boolean hot(int shard) {
    return busy(shard) && weight(shard) >= HOT_SHARE * mean();
  }

  boolean inPool(int host) {
    return host != ShardMap.NONE && !setAside[host] && !shunned(host);
  }

  boolean isSetAside(int host) {
    return setAside[host];
  }

  boolean shunned(int host) {
    return anySound && condition(host).speed() != SlowNodes.State.SOUND;
  }

  double load(int host) {
    return loads[host];
  }

  /** The load of those of the host's shards whose home it is. */
  double residentLoad(int host) {
    return residentLoads[host];
  }

  /** What each host of the pool would carry if all were level. */
  double mean() {
    return Math.max(ballast, poolLoad) / poolSize;
  }

  List<Integer> poolLightestFirst() {
    return IntStream.range(0, hosts())
        .filter(this::inPool)
        .boxed()
        .sorted(Comparator.comparingDouble(this::load))
        .toList();
  }

  List<Address> setAside() {
    return IntStream.range(0, hosts()).filter(host -> setAside[host]).mapToObj(hosts::get).toList();
  }

  boolean isEmpty(int host) {
    return groupsHosted[host].isEmpty();
  }

  /** Whether the host has a shard of this one's store group, and so commits to that already. */
  boolean commitsWith(int shard, int host) {
    return groupsHosted[host].get(groupOf(shard));
  }

  /** Whether the host could load the shard's actors from its own node, or commits with it. */
  boolean isNear(int shard, int host) {
    return commitsWith(shard, host) || store.hasReplicaOn(groupOf(shard), hosts.get(host));
  }

  private int groupOf(int shard) {
    return store.layout().groupOf(shard);
  }

  /** Whether the shard would cost the host a further commit in every beat. */
  boolean addsCommit(int shard, int host) {
    return !isEmpty(host) && !commitsWith(shard, host);
  }

  /** How many more runs there would be if the shard went to the host: from -2 to 2. */
  int runsAdded(int shard, int host) {
    return neighboursAt(shard, owners[shard]) - neighboursAt(shard, host);
  }

  private int neighboursAt(int shard, int host) {
    return (owner(shard - 1) == host ? 1 : 0) + (owner(shard + 1) == host ? 1 : 0);
  }

  /** Moves a shard, which will go back home when it can. */
  void lend(int shard, int host) {
    count(shard, -1);
    owners[shard] = host;
    count(shard, 1);
    layout.setOwner(shard, hosts.get(host));
  }

  /** Moves a shard for good, unless its home is away and may yet want it back. */
  void give(int shard, int host) {
    lend(shard, host);
    if (home(shard) != ShardMap.NONE) {
      count(shard, -1);
      homes[shard] = host;
      count(shard, 1);
      layout.setHome(shard, hosts.get(host));
    }
  }

  private void count(int shard, int sign) {
    int owner = owners[shard];
    poolLoad += owner == ShardMap.NONE || !shunned(owner) ? sign * weight(shard) : 0;
    if (owner != ShardMap.NONE) {
      groupsHosted[owner].set(groupOf(shard));
      loads[owner] += sign * weight(shard);
      carriedPerS[owner] += sign * workPerS[shard];
      residentLoads[owner] += homes[shard] == owner ? sign * weight(shard) : 0;
    }
  }
}
