package dev.tern.testkit.cluster;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.cluster.Membership;
import dev.tern.core.cluster.MembershipSettings;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.cluster.NodeBuild;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.host.Host;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.quarantine.Quarantine;
import dev.tern.core.store.Store;
import dev.tern.core.task.StuckTask;
import dev.tern.core.witness.CommitMarkStorage;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A node, across all its restarts. Each run is wired as the server wires a real one. */
public final class SimNode {

  private record Run(Loop loop, SimNetwork.Endpoint network, Membership membership, Host host) {}

  private final SimRegion region;
  private final SimCluster cluster;
  private final String name;
  private final String zone;
  private final List<Run> loops = new ArrayList<>();
  private SimProcess process;

  /** As the mark in a node's data folder. */
  private long lastServed;

  private long leftFormat3AtMs;

  /** As the file of that name. Only a node beside a database has one. */
  private byte[] marks = {};

  private String refusal = "";
  private long clockErrorMs;

  SimNode(SimRegion region, String name, String zone) {
    this.region = region;
    this.cluster = region.cluster;
    this.name = name;
    this.zone = zone;
    this.process = newProcess();
    process.kill();
  }

  public String name() {
    return name;
  }

  /** From its next start on, it takes itself to have been upgraded from disk format 3 then. */
  public void markUpgradeFromFormat3(long wallMs) {
    leftFormat3AtMs = wallMs;
  }

  public SimRegion region() {
    return region;
  }

  /** Its current run, or its last. */
  public SimProcess process() {
    return process;
  }

  public boolean ready() {
    return process.alive() && loops.stream().allMatch(it -> it.membership().ready());
  }

  /** What its first loop would tell an operator. */
  public MembershipStatus status() {
    return loops.getFirst().membership().status();
  }

  /** Whether it runs, with a loop whose topology does not yet show something. */
  public boolean runsUnawareOf(Predicate<Topology> news) {
    return process.alive() && !loops.stream().allMatch(it -> news.test(it.membership().topology()));
  }

  /** What its first loop declines to run. */
  public Quarantine quarantine() {
    return loops.getFirst().host().quarantine();
  }

  /** Tells the region of a run that may never end. */
  public void suspect(ActorId actor, int method) {
    Run first = loops.getFirst();
    quarantine().distressCalls().suspect(first.loop(), first.network(), actor, method);
  }

  /** Says, once, that it has ended after all. */
  public void pardon(ActorId actor, int method) {
    quarantine().distressCalls().pardon(loops.getFirst().network(), actor, method);
  }

  /** Dies of a run that cannot be stopped, with just the time to tell the other hosts. */
  public void condemnAndCrash(ActorId actor, int method) {
    Run first = loops.getFirst();
    quarantine().distressCalls().condemn(first.loop(), first.network(), actor, method);
    cluster.world.after(2 * World.MS, this::crash);
  }

  /** Dies of a heap that stays full, likewise. */
  public void runOutOfMemory() {
    Run first = loops.getFirst();
    quarantine().distressCalls().blameLeak(first.loop(), first.network());
    cluster.world.after(2 * World.MS, this::crash);
  }

  /** Starts a new run, unless one is going or the region is gone. */
  public void start() {
    if (process.alive() || region.destroyed()) {
      return;
    }
    if (!region.storeIsApart && region.nodes().stream().noneMatch(it -> it.process.alive())) {
      region.store().coldStart(); // Its replicas would have been on these nodes.
    }
    process = newProcess();
    process.stepWallClock(clockErrorMs);
    loops.clear();
    refusal = "";
    NodeBuild build =
        new MarkedBuild(
            cluster.checksBuilds
                ? lastServed
                : cluster.catalog.schema().fingerprint() ^ cluster.digest);
    for (int i = 0; i < region.shape.loops(); i++) {
      Loop loop = process.newLoop();
      SimNetwork.Endpoint network = cluster.internet.bind(process, address(i));
      network.guard(loop, new AccessPolicy(cluster.catalog, cluster.rules));
      Store store = region.store().connect(process);
      Directory directory =
          cluster.wiring.directory(
              cluster.directory.connect(process, region.machines().store()), loop);
      Membership membership =
          new Membership(
              loop,
              network,
              store,
              directory,
              new MembershipSettings(
                  address(i),
                  name,
                  zone,
                  region.seeds(),
                  cluster.formerRegions,
                  cluster.foundsWithStandbys,
                  cluster.silenceMs));
      Host host =
          new Host(
              loop,
              network,
              cluster.wiring.store(store, loop),
              directory,
              membership,
              cluster.catalog,
              cluster.wiring.settings(
                  HostSettings.defaults(region.shape.memoryBytes())
                      .withThresholds(cluster.thresholds)));
      cluster.stats.add(host.stats());
      loops.add(new Run(loop, network, membership, host));
      boolean first = i == 0;
      loop.execute(
          () -> {
            if (first && region.store().isDatabase()) {
              host.keepMarksOn(new MarkFile(loop));
            }
            membership.start(host, build);
          });
    }
  }

  /** Has its later runs start with a wall clock that is so far ahead. */
  public void setClockErrorMs(long errorMs) {
    clockErrorMs = errorMs;
  }

  /** Why its last run ended itself without serving, or nothing. */
  public String refusal() {
    return refusal;
  }

  /** As if its next run were on an empty disk. */
  public void forgetBuild() {
    lastServed = 0;
  }

  /** Deletes the marks from its data folder, as an operator does to accept a loss. */
  public void forgetMarks() {
    marks = new byte[0];
  }

  /** Kills the process. Its peers hear their connections break. */
  public void crash() {
    process.kill();
    cluster.internet.hangUp(process);
  }

  /** Kills the process, and nobody hears of it. */
  public void losePower() {
    process.kill();
  }

  /** Hands its shards on and then exits, as on SIGTERM. */
  public void stop() {
    AtomicInteger draining = new AtomicInteger(loops.size());
    Runnable drained =
        () -> {
          if (draining.decrementAndGet() == 0) {
            crash();
          }
        };
    loops.forEach(it -> it.loop().execute(() -> it.membership().drain(drained)));
  }

  /** Asks that the region leave. The request may be lost, and may be repeated. */
  public void requestLeave(String heir) {
    Run first = loops.getFirst();
    first.loop().execute(() -> first.membership().requestLeave(heir, _ -> {}));
  }

  /** Whether it runs, and knows that its region's store has gone back. */
  public boolean stoppedForItsStore() {
    return process.alive() && loops.getFirst().membership().storeTrust().stopped();
  }

  /** As if its configuration listed another region. Call it as soon as it has started. */
  public void expectOtherRegions() {
    for (Run run : loops) {
      Directory directory = cluster.directory.connect(process, region.store());
      run.loop().execute(() -> run.membership().storeTrust().expectOtherRegions(directory));
    }
  }

  /** Makes a call as the node does for an operator. If the node is down or dies, nobody answers. */
  public void call(Request request, Consumer<Answer> listener) {
    if (process.alive()) {
      Run first = loops.getFirst();
      first.loop().execute(() -> first.host().caller().call(request, listener));
    }
  }

  /** Makes a call under an id of a task's, which no client may. */
  public void callAsTask(Request request, CallId id, long floor, Consumer<Answer> listener) {
    Run first = loops.getFirst();
    first.loop().execute(() -> first.host().caller().call(request, id, floor, listener));
  }

  /** Drops every actor that is at rest from its memory. */
  public void evictIdle() {
    loops.forEach(it -> it.loop().execute(it.host()::evictIdle));
  }

  /** Whether its copy of an actor is dormant, or has yet to be read since it was. */
  public boolean copyOnlyInStore(ActorId actor) {
    return process.alive() && loops.stream().anyMatch(it -> it.host().copyOnlyInStore(actor));
  }

  /** None while it is down. */
  public List<Host> hosts() {
    return process.alive() ? loops.stream().map(it -> it.host()).toList() : List.of();
  }

  /** How many dead letters it would report. */
  public long deadLetters() {
    return process.alive() ? loops.stream().mapToLong(it -> it.host().deadLetters()).sum() : 0;
  }

  public long awakeBytes() {
    return process.alive() ? loops.stream().mapToLong(it -> it.host().awakeBytes()).sum() : 0;
  }

  public long workBytes() {
    return process.alive() ? loops.stream().mapToLong(it -> it.host().workBytes()).sum() : 0;
  }

  /** See {@link Host#giveUpMemory}. */
  public void giveUpMemory(long bytes) {
    loops.forEach(it -> it.loop().execute(() -> it.host().giveUpMemory(bytes)));
  }

  public long queuedBytes() {
    return process.alive() ? loops.stream().mapToLong(it -> it.host().queuedBytes()).sum() : 0;
  }

  /** See {@link Host#occupy}. */
  public void occupy(long inboxBytes, long unconfirmedBytes) {
    loops.forEach(it -> it.host().occupy(inboxBytes, unconfirmedBytes));
  }

  public long restingBytes() {
    return process.alive() ? loops.stream().mapToLong(it -> it.host().restingBytes()).sum() : 0;
  }

  /** The actors that hold them, each as {@code Type/key}. */
  public List<String> deadLetterSenders() {
    return loops.stream()
        .filter(_ -> process.alive())
        .flatMap(it -> it.host().deadLetterSenders("", Integer.MAX_VALUE).stream())
        .map(it -> it.getKey())
        .toList();
  }

  public List<StuckTask> stuckTasks() {
    return loops.stream()
        .filter(_ -> process.alive())
        .flatMap(it -> it.host().stuckTasks("", Integer.MAX_VALUE).stream())
        .toList();
  }

  /** As {@code tern tasks drop}. */
  public void dropStuckTask(String id) {
    loops.forEach(it -> it.host().dropStuckTask(id, _ -> {}));
  }

  /** What each of its loops has sent since last asked. */
  public List<SimNetwork.Traffic> takeTraffic() {
    return loops.stream().map(it -> it.network().takeTraffic()).toList();
  }

  Address address(int loop) {
    return new Address(region.name(), name, region.port, loop);
  }

  private SimProcess newProcess() {
    return new SimProcess(cluster.world, region.machines().name(), name, SimProcess.Role.NODE);
  }

  private final class MarkFile implements CommitMarkStorage {
    private static final long SYNC_NANOS = 500_000;

    private final Loop loop;

    MarkFile(Loop loop) {
      this.loop = loop;
    }

    @Override
    public byte[] found() {
      return marks;
    }

    @Override
    public void save(byte[] latest, Runnable saved) {
      loop.schedule(
          SYNC_NANOS,
          () -> {
            marks = latest;
            saved.run();
          });
    }
  }

  private final class MarkedBuild implements NodeBuild {
    private final long marked;
    private final long digest = cluster.digest;

    MarkedBuild(long marked) {
      this.marked = marked;
    }

    @Override
    public boolean lastServed(long mark) {
      return mark == marked;
    }

    @Override
    public long digest() {
      return digest;
    }

    @Override
    public long leftFormat3AtMs() {
      return leftFormat3AtMs;
    }

    @Override
    public void admitted(long mark) {
      lastServed = mark;
    }

    @Override
    public void refused(String objection) {
      refusal = objection;
      stop();
    }
  }
}
