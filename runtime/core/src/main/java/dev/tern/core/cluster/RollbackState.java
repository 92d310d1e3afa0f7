package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Trust;
import dev.tern.core.cluster.ClusterMessage.Vouch;
import dev.tern.core.cluster.ClusterMessage.WentBack;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a region's hosts know of whether its store has gone back in time. They learn it from each
 * other. A host that starts knows nothing, and one that has lost touch with most of its region no
 * longer vouches for the store, since those others may be coming back on old disks. Nor does one
 * that finds most of the {@link LocalWitness}es gone at once, and their marks with them; nor one
 * that was paused, and may have missed a mark. Its word counts again after a {@link RestartCheck}.
 *
 * <p>Each shard is vouched for by itself, since a host abroad holds the marks of its own shards
 * only.
 */
public final class RollbackState {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackState.class);
  private static final int ASKED_AT_ONCE = 3;

  /** Longer than the other regions take to answer after a start. */
  private static final int WARN_AFTER_MS = 5000;

  /** A host that saw the store blank knows that it is no old copy, whoever is out of reach. */
  private static final int FOUNDER_ASKS_MS = 1000;

  public static final String UNVOUCHED =
      "Most of this region has restarted, and not every other region has yet said that its store is not an old copy, so it confirms nothing. Mend the links to them or, if you know that no disk or database was put back, run 'tern vouch'.";

  private final Loop loop;
  private final Network network;
  private final Address self;
  private final long run;
  private final ClusterView chart;
  private final BooleanSupplier isolated;
  private final BooleanSupplier forgotten;
  private final Runnable changed;
  private final Runnable stop;
  private final RestartCheck rollCall;
  private final DroppedWitnesses dropped;
  private final DatabaseWitnesses database = new DatabaseWitnesses();
  private final BitSet vouched = new BitSet();
  private final long[] vouchedAtMs = new long[Limits.SHARDS];

  /** The shards that this host has opened. */
  private final BitSet opened = new BitSet();

  /** Those of which, as a witness, it holds a mark from an epoch that was trusted. */
  private final BitSet held = new BitSet();

  private List<LocalWitness> witnesses = List.of();
  private List<LocalWitness> otherWitnesses = List.of();

  private List<LocalWitness> nodes = List.of();
  private long tickedAtMs;
  private long doubtedAtMs;
  private volatile String evidence = "";
  private boolean ticking;
  private boolean retired;
  private boolean lapsedOnce;
  private int asked;
  private volatile String problem = "";

  RollbackState(
      Loop loop,
      Network network,
      Member self,
      ClusterView chart,
      BooleanSupplier isolated,
      BooleanSupplier forgotten,
      Runnable changed,
      Runnable stop) {
    this.loop = loop;
    this.network = network;
    this.self = self.address();
    this.run = self.run();
    this.chart = chart;
    this.isolated = isolated;
    this.forgotten = forgotten;
    this.dropped = new DroppedWitnesses(loop);
    this.changed = changed;
    this.stop = stop;
    this.rollCall = new RestartCheck(new LocalWitness(self.address(), self.run()));
  }

  /**
   * Whether every other region or an operator has spoken for the shard, or there is none that
   * could.
   */
  public boolean vouchedFor(int shard) {
    return vouched.get(shard);
  }

  public boolean vouchedForAll() {
    return vouched.cardinality() == Limits.SHARDS;
  }

  public long vouchedAtMs(int shard) {
    return vouchedAtMs[shard];
  }

  /** Takes an operator's word for every shard, and that witnesses which are away may stay so. */
  public void vouch() {
    database.vouch(database.runs());
    neighbours().forEach(it -> network.peer(it).send(new Vouch(self, database.runs())));
    vouchForAll();
    loop.execute(changed);
  }

  public DatabaseWitnesses databaseWitnesses() {
    return database;
  }

  private void vouchForAll() {
    vouchFor(unvouched());
  }

  public void vouchFor(int shard) {
    if (!vouched.get(shard) && !retired) {
      startTicking();
      vouched.set(shard);
      rollCall.settle(shard);
      vouchedAtMs[shard] = loop.millis();
      if (problem.equals(UNVOUCHED) && !waits()) {
        problem = "";
      }
    }
  }

  private void vouchFor(BitSet shards) {
    shards.stream().forEach(this::vouchFor);
  }

  private BitSet unvouched() {
    BitSet rest = (BitSet) vouched.clone();
    rest.flip(0, Limits.SHARDS);
    return rest;
  }

  private boolean waits() {
    return !retired && opened.intersects(unvouched());
  }

  /** Stops the region. {@code seen} says what was committed, and is not in the store. */
  public void wentBack(String seen) {
    if (!stopped()) {
      stopFor(seen);
      neighbours().forEach(this::ask);
    }
  }

  /** The same, from a node that has no host. The word may be lost, so repeat it. */
  public static void tellWentBack(Network network, Address self, List<Address> hosts, String seen) {
    hosts.forEach(it -> network.peer(it).send(new WentBack(self, seen)));
  }

  public boolean stopped() {
    return !evidence.isEmpty();
  }

  /** What an operator should know, or nothing. Any thread may ask. */
  public String problem() {
    return !stopped() && database.tooFew() ? DatabaseWitnesses.TOO_FEW : problem;
  }

  /** Starts to ask the other hosts, unless it has. Only a host with shards needs to know. */
  public void opens(int shard) {
    boolean first = opened.isEmpty();
    opened.set(shard);
    if (first) {
      doubtedAtMs = loop.millis();
      startTicking();
      attend();
    }
  }

  /** Says that this host has been told the shard's mark by an epoch that is trusted. */
  public void holdsMarkOf(int shard) {
    held.set(shard);
  }

  /** Whether a witness that has been dropped may yet vouch for a store that lacks a handover. */
  public boolean holdsHandovers() {
    return dropped.unawareMs() > 0;
  }

  /** Gives its word for the last time, so that no handover need wait when this host is dropped. */
  void retire() {
    noticeAbsence();
    if (!alone()) {
      retired = true;
      neighbours().forEach(it -> tell(it, 0, 0));
      vouched.clear();
    }
  }

  /** The region's own witnesses, but for this host. */
  public List<LocalWitness> otherWitnesses() {
    return otherWitnesses;
  }

  /** How many there are, with this host if it is one. */
  public int witnessCount() {
    return witnesses.size();
  }

  void chartChanged(ViewVersion before) {
    noticeAbsence(); // While it still knows who ran before.
    Assignment latest = chart.assignment();
    if (!latest.isAfter(before.region(), before.assignment())) {
      return;
    }
    if (!alone()
        && 2 * witnesses.stream().filter(it -> it.isIn(latest)).count() < witnesses.size()) {
      lapse();
    }
    boolean witnessLost = !alone() && !witnesses.stream().allMatch(it -> it.isIn(latest));
    dropped.assigned(witnesses, latest);
    nodes = LocalWitness.ofEveryNode(latest);
    witnesses = LocalWitness.among(latest);
    database.assigned(latest);
    otherWitnesses = witnesses.stream().filter(it -> !it.address().equals(self)).toList();
    if (otherWitnesses.size() == witnesses.size()) {
      held.clear();
    }
    if (witnessLost) {
      dropHearsay();
    }
  }

  /** The lost witness may have been the last to hold a mark. If another does, it will say so. */
  private void dropHearsay() {
    int before = vouched.cardinality();
    vouched.and(held);
    if (vouched.cardinality() < before) {
      lapsedOnce = true;
      doubtedAtMs = loop.millis();
      loop.execute(changed);
      otherWitnesses.forEach(it -> ask(it.address()));
    }
  }

  void heard(Trust theirs) {
    if (theirs.region() != chart.region()) {
      return;
    }
    noticeAbsence();
    boolean fresh = rollCall.question() == 0 || theirs.answers() == rollCall.question();
    // One that is behind may not know that the witnesses are gone.
    boolean heeded = fresh && theirs.assignment() >= chart.assignment().number();
    LocalWitness sender = new LocalWitness(theirs.from(), theirs.run());
    if (theirs.retired()) {
      dropped.retired(sender);
    }
    if (heeded) {
      dropped.told(theirs.unawareMs());
      vouchFor(theirs.vouched());
    }
    if (fresh) {
      rollCall.answered(sender);
      vouchFor(rollCall.regained(chart.assignment()));
    }
    if (!theirs.evidence().isEmpty()) {
      stopFor(theirs.evidence());
    } else if (stopped()
        || theirs.question() != 0
        || (heeded && !retired && !theirs.retired() && !vouched.equals(theirs.vouched()))) {
      tell(theirs.from(), 0, theirs.question());
    }
  }

  private void stopFor(String seen) {
    if (!stopped()) {
      evidence = seen;
      problem =
          "This region's store has gone back in time, so the region has stopped: %s, which the store lacks. Stop all its nodes, put the newest disks or database back, and start them. If there are none, use 'tern backup --stopped', 'tern lose' and 'tern restore'."
              .formatted(seen);
      LOG.error("{}", problem);
      loop.execute(stop);
    }
  }

  /** Whoever has a word to give must look out for cause to doubt it, shards or none. */
  private void startTicking() {
    if (!ticking) {
      ticking = true;
      tickedAtMs = loop.millis();
      loop.scheduleMs(MembershipTimeouts.HEARTBEAT_MS, this::tick);
    }
  }

  private void tick() {
    loop.scheduleMs(MembershipTimeouts.HEARTBEAT_MS, this::tick);
    if (!retired) {
      attend();
    }
  }

  private void attend() {
    noticeAbsence();
    tickedAtMs = loop.millis();
    if (alone()) {
      vouchForAll();
    } else if (isolated.getAsBoolean()) {
      lapse();
    } else if (chart.founder() && !lapsedOnce && loop.millis() - doubtedAtMs >= FOUNDER_ASKS_MS) {
      vouchForAll();
    } else {
      vouchFor(rollCall.regained(chart.assignment()));
    }
    if (waits() && problem.isEmpty() && loop.millis() - doubtedAtMs >= WARN_AFTER_MS) {
      problem = UNVOUCHED;
      LOG.warn("{}", problem);
    }
    rollCall.unheard(ASKED_AT_ONCE).forEach(this::ask);
    if (stopped() || !vouchedForAll()) {
      List<Address> hosts = neighbours();
      for (int i = 0; i < Math.min(ASKED_AT_ONCE, hosts.size()); i++) {
        ask(hosts.get(Math.floorMod(self.hashCode() + asked++, hosts.size())));
      }
    }
  }

  private boolean alone() {
    return chart.topology().othersThan(chart.region()).length == 0;
  }

  private boolean slept() {
    return ticking && loop.millis() - tickedAtMs > MembershipTimeouts.ISOLATED_MS;
  }

  private void noticeAbsence() {
    if (!alone() && !retired && (slept() || (!vouched.isEmpty() && forgotten.getAsBoolean()))) {
      tickedAtMs = loop.millis();
      lapse();
    }
  }

  private void lapse() {
    rollCall.begin(vouched, nodes);
    lapsedOnce = true;
    doubtedAtMs = loop.millis();
    if (!vouched.isEmpty()) {
      vouched.clear();
      loop.execute(changed);
    }
  }

  private List<Address> neighbours() {
    return chart.assignment().members().stream()
        .map(Member::address)
        .filter(it -> !it.equals(self))
        .toList();
  }

  private void ask(Address host) {
    tell(host, rollCall.question(), 0);
  }

  private void tell(Address host, long question, long answers) {
    long number = chart.assignment().number();
    BitSet shards = (BitSet) vouched.clone();
    network
        .peer(host)
        .send(
            new Trust(
                self,
                run,
                chart.region(),
                number,
                question,
                answers,
                shards,
                retired,
                (int) dropped.unawareMs(),
                evidence));
  }
}
