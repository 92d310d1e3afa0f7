package dev.tern.core.cluster;

import dev.tern.core.cluster.ClusterMessage.Trust;
import dev.tern.core.cluster.ClusterMessage.WentBack;
import dev.tern.core.directory.Directory;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a region's hosts know of whether its store has gone back in time, and tell each other: any
 * evidence that it has, and which host has vouched that it has not. For Tern's own store only one
 * that saw it blank can, and for a database see {@link HostVouching}. No operator can.
 */
public final class RollbackState {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackState.class);
  private static final int ASKED_AT_ONCE = 3;

  /** Longer than the other regions take to answer after a start. */
  private static final int WARN_AFTER_MS = 5000;

  /** A host that saw the store blank knows that it is no old copy, whoever is out of reach. */
  private static final int FOUNDER_ASKS_MS = 1000;

  public static final String UNVOUCHED =
      "Most of this region's store has restarted, and too few other regions have yet said that it is not an old copy, so it confirms nothing. Start them, or mend the links. If one is gone for good, run 'tern promote' for it or, if it has no standby, 'tern lose'.";

  public static final String MAY_LACK =
      "This region's store has restarted, and lacks updates that were on their way to it as their host stopped. If no disk lost a synced write or was put back, they were never confirmed, and there is nothing to do. Otherwise they may be lost. The node's log names their shards.";

  /** Nothing can settle that doubt, so it is shown only for so long. */
  private static final int MAY_LACK_SHOWN_MS = 3_600_000;

  private final Loop loop;
  private final Network network;
  private final Address self;
  private final long run;
  private final ClusterView chart;
  private final BooleanSupplier ofDatabase;
  private final Runnable stop;
  private final DatabaseWitnesses database = new DatabaseWitnesses();
  private final HostVouching hosts;
  private final LoneRegionCheck lone;

  /** The shards of Tern's own store that have been fenced, and are not trusted yet. */
  private final BitSet untrusted = new BitSet();

  /** For each group of the store, the last cold start under which this host has fenced a shard. */
  private final Map<Integer, Long> coldStarts = new TreeMap<>();

  private final Map<Integer, List<LocalWitness>> otherWitnessesByGroup = new TreeMap<>();
  private List<LocalWitness> witnesses = List.of();
  private List<LocalWitness> otherWitnesses = List.of();

  /** When a shard first had to wait for a word, or {@code MAX_VALUE}. */
  private long firstWaitAtMs = Long.MAX_VALUE;

  private long contentAtMs;
  private volatile RollbackEvidence evidence = RollbackEvidence.NONE;
  private boolean founded;
  private boolean ticking;
  private int asked;
  private volatile String problem = "";
  private volatile boolean mayLack;

  RollbackState(
      Loop loop,
      Network network,
      Member self,
      ClusterView chart,
      BooleanSupplier ofDatabase,
      BooleanSupplier isolated,
      BooleanSupplier forgotten,
      Runnable changed,
      Runnable stop) {
    this.loop = loop;
    this.network = network;
    this.self = self.address();
    this.run = self.run();
    this.chart = chart;
    this.ofDatabase = ofDatabase;
    this.stop = stop;
    this.lone = new LoneRegionCheck(loop, chart);
    this.hosts =
        new HostVouching(
            loop,
            new LocalWitness(self.address(), self.run()),
            chart,
            isolated,
            forgotten,
            () -> loop.execute(changed));
  }

  /** Says that the configuration lists another region. Call it as the host starts. */
  public void expectOtherRegions(Directory directory) {
    lone.begin(directory);
  }

  /**
   * Whether regions may have joined of which the store knows nothing, so that none can be asked.
   */
  public boolean mayLackRegions() {
    return lone.inDoubt();
  }

  /** Notes under which cold start a shard was fenced. Returns whether its group had another. */
  public boolean fencedUnder(int group, long coldStart) {
    return coldStarts.put(group, coldStart) instanceof Long before && before != coldStart;
  }

  /** Says that a shard has been fenced, and may not confirm until it has a word. */
  public void awaitsWord(int shard) {
    if (ofDatabase.getAsBoolean()) {
      hosts.opens(shard);
    } else {
      untrusted.set(shard);
    }
    if (firstWaitAtMs == Long.MAX_VALUE) {
      firstWaitAtMs = contentAtMs = loop.millis();
      startTicking();
      attend();
    }
  }

  /** Says that the shard is trusted, or closed. */
  public void awaitsNoWord(int shard) {
    untrusted.clear(shard);
  }

  /** Whether a host has spoken for a shard of a database. */
  public boolean vouchedFor(int shard) {
    return hosts.vouchesFor(shard);
  }

  /** Whether a host that saw Tern's own store blank has spoken for shards not yet trusted once. */
  public boolean vouchedForFounding() {
    return founded;
  }

  public long vouchedAtMs(int shard) {
    return hosts.vouchedAtMs(shard);
  }

  /** Whether the store is a database, for some shard of which this host does not vouch. */
  public boolean doubtsDatabase() {
    return ofDatabase.getAsBoolean() && !hosts.vouchesForAll();
  }

  /** Says that enough other regions have answered for a shard of a database. */
  public void vouchFor(int shard) {
    hosts.vouchFor(shard);
  }

  /** Says that this host has been told the mark of such a shard by an epoch that is trusted. */
  public void holdsMarkOf(int shard) {
    hosts.holdsMarkOf(shard);
  }

  public DatabaseWitnesses databaseWitnesses() {
    return database;
  }

  /** Stops every host of this one's store. {@code seen} says what was committed, and is missing. */
  public void wentBack(String seen) {
    announce(new RollbackEvidence(seen, List.copyOf(coldStarts.values())));
  }

  /** The same, for the group that has this cold start. */
  public void wentBack(String seen, long coldStart) {
    announce(new RollbackEvidence(seen, List.of(coldStart)));
  }

  /** Reports a batch that the store lacks, and that may or may not have been confirmed. */
  public void mayLack(String batch) {
    LOG.warn(
        "A witness was too late to give the store {}.{}", batch, mayLack ? "" : " " + MAY_LACK);
    if (!mayLack) {
      mayLack = true;
      loop.scheduleMs(MAY_LACK_SHOWN_MS, () -> mayLack = false);
    }
  }

  /** Stops the region, whose store has two histories, whichever store its hosts have now. */
  public void ranApart(String seen) {
    announce(RollbackEvidence.ofAnyStore(seen));
  }

  private void announce(RollbackEvidence found) {
    if (!stopped()) {
      stopFor(found);
      neighbours().forEach(this::ask);
    }
  }

  /** The same, from a node that has no host. The word may be lost, so repeat it. */
  public static void tellWentBack(Network network, Address self, List<Address> hosts, String seen) {
    hosts.forEach(it -> network.peer(it).send(new WentBack(self, seen)));
  }

  public boolean stopped() {
    return !evidence.seen().isEmpty();
  }

  /** What an operator should know, or nothing. Any thread may ask. */
  public String problem() {
    if (!stopped() && database.tooFew()) {
      return DatabaseWitnesses.TOO_FEW;
    }
    String worse = problem;
    return worse.isEmpty() && mayLack ? MAY_LACK : worse;
  }

  /** A store group's witnesses in its own region, but for this host. A database has one set. */
  public List<LocalWitness> otherWitnesses(int group) {
    return group == 0 || ofDatabase.getAsBoolean()
        ? otherWitnesses
        : otherWitnessesByGroup.computeIfAbsent(
            group, _ -> butSelf(LocalWitness.among(chart.assignment(), group)));
  }

  public boolean isOnThisNode(LocalWitness witness) {
    return Member.sameProcess(witness.address(), self);
  }

  private List<LocalWitness> butSelf(List<LocalWitness> all) {
    return all.stream().filter(it -> !it.address().equals(self)).toList();
  }

  /** How many there are, with this host if it is one. */
  public int witnessCount() {
    return witnesses.size();
  }

  void chartChanged(ViewVersion before) {
    hosts.noticeAbsence(); // While it still knows who ran before.
    Assignment latest = chart.assignment();
    if (!latest.isAfter(before.region(), before.assignment())) {
      return;
    }
    List<LocalWitness> former = witnesses;
    witnesses = LocalWitness.among(latest);
    database.assigned(latest);
    otherWitnesses = butSelf(witnesses);
    otherWitnessesByGroup.clear();
    if (ofDatabase.getAsBoolean()
        && hosts.assigned(former, otherWitnesses.size() < witnesses.size())) {
      otherWitnesses.forEach(it -> ask(it.address()));
    }
  }

  void heard(Trust theirs) {
    if (theirs.region() != chart.region()) {
      return;
    }
    founded |= theirs.founded();
    boolean knowsMore = founded && !theirs.founded();
    if (ofDatabase.getAsBoolean()) {
      knowsMore = hosts.heard(theirs);
      startTicking();
    }
    if (theirs.evidence().isAbout(coldStarts.values())) {
      stopFor(theirs.evidence());
    } else if (knowsMore || (stopped() && theirs.evidence().equals(RollbackEvidence.NONE))) {
      tell(theirs.from(), 0, theirs.question());
    }
  }

  private void stopFor(RollbackEvidence found) {
    if (!stopped()) {
      evidence = found;
      problem =
          "This region's store has gone back in time, so the region has stopped: %s, which the store lacks. Stop all its nodes, put the newest disks or database back, and start them. If there are none, run 'tern promote'. Only if the region has no standby, use 'tern backup --stopped', 'tern lose' and 'tern restore'."
              .formatted(found.seen());
      LOG.error("{}", problem);
      loop.execute(stop);
      startTicking();
    }
  }

  /** Whoever has a word to give must look out for cause to doubt it, shards or none. */
  private void startTicking() {
    if (!ticking) {
      ticking = true;
      loop.scheduleMs(MembershipTimeouts.HEARTBEAT_MS, this::tick);
    }
  }

  private void tick() {
    loop.scheduleMs(MembershipTimeouts.HEARTBEAT_MS, this::tick);
    attend();
  }

  private void attend() {
    boolean sawBlank = chart.founder() && firstWaitAtMs <= loop.millis() - FOUNDER_ASKS_MS;
    if (ofDatabase.getAsBoolean()) {
      hosts.attend(sawBlank);
      hosts.unheard(ASKED_AT_ONCE).forEach(this::ask);
    } else {
      founded |= sawBlank;
    }
    boolean waits = !untrusted.isEmpty() || hosts.waits();
    warnIfLong(waits);
    if (stopped() || waits || doubtsDatabase()) {
      List<Address> others = neighbours();
      for (int i = 0; i < Math.min(ASKED_AT_ONCE, others.size()); i++) {
        ask(others.get(Math.floorMod(self.hashCode() + asked++, others.size())));
      }
    }
  }

  private void warnIfLong(boolean waits) {
    if (!waits) {
      contentAtMs = loop.millis();
      problem = stopped() ? problem : "";
    } else if (problem.isEmpty() && loop.millis() - contentAtMs >= WARN_AFTER_MS) {
      problem = UNVOUCHED;
      LOG.warn("{}", problem);
    }
  }

  private List<Address> neighbours() {
    return chart.assignment().members().stream()
        .map(Member::address)
        .filter(it -> !it.equals(self))
        .toList();
  }

  private void ask(Address host) {
    tell(host, hosts.question(), 0);
  }

  private void tell(Address host, long question, long answers) {
    network
        .peer(host)
        .send(
            new Trust(
                self,
                run,
                chart.region(),
                chart.assignment().number(),
                question,
                answers,
                hosts.vouched(),
                founded,
                evidence));
  }
}
