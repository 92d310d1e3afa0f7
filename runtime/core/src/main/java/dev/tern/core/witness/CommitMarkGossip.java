package dev.tern.core.witness;

import dev.tern.core.Limits;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.CommitMarkMessage;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Result;
import dev.tern.core.shard.MarkExchange;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardWitnesses;
import dev.tern.core.shard.WitnessWait;
import dev.tern.core.standby.StandbyGate;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries the notes of all a host's shards, in one message for each other host, and remembers the
 * marks of its own region.
 */
public final class CommitMarkGossip implements MarkExchange {
  private static final int ROUND_MS = 100;

  private record Destination(int region, Peer host, boolean atOnce) {
    Destination(int region, Peer host) {
      this(region, host, false);
    }
  }

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final StandbyGate gate;
  private final Store store;
  private final @Nullable RollbackDetector[] shards = new RollbackDetector[Limits.SHARDS];
  private final BitSet unfinished = new BitSet(Limits.SHARDS);
  private final Map<Destination, List<CommitMarkMessage>> outgoing = new LinkedHashMap<>();

  /** For each shard, the last epoch in which this host has had a write confirmed. */
  private final long[] writtenIn = new long[Limits.SHARDS];

  private final LatestCommitMarks remembered;
  private final SettledRounds settled;
  private final HeldBatches batches;
  private final StoredMarkRounds stored;
  private final LateBatchReplays replays;

  /** For each store group. */
  private List<List<LocalWitness>> neighbours = List.of();

  private Map<LocalWitness, String> nodes = Map.of();
  private long topologyVersion;
  private int region;
  private int[] others = {};
  private int[] attendedOthers = {};
  private long lastRun;
  private boolean roundScheduled;

  public CommitMarkGossip(
      Loop loop,
      Network network,
      Cluster cluster,
      StandbyGate gate,
      Store store,
      ByteBudget forBatches) {
    this.gate = gate;
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.store = store;

    this.remembered = new LatestCommitMarks(loop, cluster);
    this.settled =
        new SettledRounds(
            loop,
            this::tellRegion,
            ifOpen(RollbackDetector::takeTurn),
            ifOpen(RollbackDetector::saveMarks));
    this.lastRun = loop.random().nextLong() | 1;
    this.batches = new HeldBatches(forBatches);
    this.stored = new StoredMarkRounds(loop, store, this, batches);
    this.replays = new LateBatchReplays(loop, store, this, batches);
    cluster.onChange(this::clusterChanged);
  }

  /** Has the marks of this region outlast the process. Call it before the host starts. */
  public void keepOn(CommitMarkStorage disk) {
    remembered.keepOn(disk);
  }

  @Override
  public ShardWitnesses witnessesOf(Shard shard, long coldStart) {
    return new RollbackDetector(shard, this, coldStart);
  }

  @Override
  public void fence(int shard, long assignment, Consumer<Result<Store.Fence>> done) {
    replays.fence(shard, assignment, done);
  }

  @Override
  public long tellLeaving(int group, Commit commit) {
    return stored.sendAhead(group, commit);
  }

  @Override
  public WitnessWait tellStored(
      int group, List<Shard> passed, long[] written, int[] stale, long ticket) {
    return stored.begin(group, passed, written, stale, ticket);
  }

  @Override
  public void receive(Peer from, int region, ShardMessage.AboutMarks message) {
    switch (message) {
      case ShardMessage.Marks it -> receive(from, region, it.notes());
      case ShardMessage.HoldMarks it -> from.send(withinRegion(stored.hold(from, it)));
      case ShardMessage.MarksHeld it -> stored.heard(it);
      case ShardMessage.AskBatches it -> from.send(withinRegion(batches.answer(it)));
      case ShardMessage.Batches it -> replays.heard(it);
      case ShardMessage.BatchesStored it -> batches.heard(from, it);
      case ShardMessage.BatchInDoubt it -> {
        if (shards[StoredMarkRounds.checkShard(it.shard())] instanceof RollbackDetector owner) {
          owner.lookFor(it.mark());
        }
      }
    }
  }

  private void receive(Peer from, int region, List<CommitMarkMessage> notes) {
    List<CommitMarkMessage> answers = new ArrayList<>();
    for (CommitMarkMessage note : notes) {
      if (region == cluster.region() && note.question() != 0) {
        witness(from, note, answers);
      } else if (region == cluster.region() && note.answers() == 0) {
        remember(note.shard(), note.sender().committed());
      } else if (shards[note.shard()] instanceof RollbackDetector witnesses
          && witnesses.receive(region, note) instanceof CommitMarkMessage answer) {
        answers.add(answer);
      }
    }
    if (!answers.isEmpty()) {
      send(new Destination(region, from), answers);
    }
  }

  /**
   * Takes the mark of a shard of this region, and adds an answer for each mark to be looked for.
   */
  private void witness(Peer from, CommitMarkMessage note, List<CommitMarkMessage> answers) {
    CommitMark inDoubt = fenced(note.shard(), note.sender().epoch());
    if (!inDoubt.equals(CommitMark.NONE)) {
      from.send(withinRegion(new ShardMessage.BatchInDoubt(note.shard(), inDoubt)));
    }
    if (!note.receiver().committed().equals(CommitMark.NONE)) {
      remembered.checkedBy(note.shard(), note.sender().epoch());
    }
    // A database's owner replaces no mark that it has not been shown.
    if (!store.mayFailOverToALateCopy()) {
      remembered.unchecked(note.shard()).forEach(it -> answers.add(note.answer(it, false)));
    }
    CommitMark held = remembered(note.shard());
    if (note.mayReplace(held)) {
      remember(note.shard(), note.sender().committed());
      if (note.trusted()) {
        cluster.storeTrust().holdsMarkOf(note.shard());
      }
      if (note.onDisk()) {
        Destination asker = new Destination(cluster.region(), from);
        remembered.afterSave(note.question(), () -> queue(asker, note.answer(held, true)));
      }
    }
    answers.add(note.answer(held, false));
  }

  @Override
  public void remove(Shard shard) {
    if (shards[shard.number()] instanceof RollbackDetector witnesses) {
      witnesses.finish();
    }
    shards[shard.number()] = null;
  }

  void add(Shard shard, RollbackDetector witnesses) {
    shards[shard.number()] = witnesses;
    watch(shard.number());
  }

  /**
   * Takes the cold start under which a shard was fenced. If that is news, the group's idle shards
   * learn that their epochs have ended, and so are checked while the other regions are in reach.
   */
  void fencedUnder(Shard shard, long coldStart) {
    int group = store.groupOf(shard.number());
    if (cluster.storeTrust().fencedUnder(group, coldStart)) {
      for (int number = 0; number < shards.length; number++) {
        if (store.groupOf(number) == group && shards[number] instanceof RollbackDetector it) {
          it.checkEpoch();
        }
      }
    }
  }

  void wrote(Shard shard) {
    writtenIn[shard.number()] = shard.epoch();
  }

  CommitMark remembered(int shard) {
    return remembered.of(shard);
  }

  /** All the marks that this host would have a new owner look for, which is on this host. */
  List<CommitMark> showOwn(int shard, long epoch) {
    List<CommitMark> marks = new ArrayList<>(remembered.unchecked(shard));
    remembered.checkedBy(shard, epoch);
    marks.add(remembered(shard));
    return marks;
  }

  void remember(int shard, CommitMark mark) {
    remembered.add(shard, batches.fenced(shard, mark.epoch()));
    remembered.add(shard, mark);
    batches.stored(shard, mark);
  }

  /**
   * Says that an owner of this epoch asks what the store should hold. Returns the mark of a batch
   * that it may or may not have had, if there is one.
   */
  CommitMark fenced(int shard, long epoch) {
    remembered.add(shard, batches.fenced(shard, epoch));
    return batches.takeInDoubt(shard);
  }

  /** Null unless the shard is open in that epoch, and may confirm. */
  @Nullable CommitHistory trustedHistory(int shard, long epoch) {
    return shards[shard] instanceof RollbackDetector it ? it.trustedHistory(epoch) : null;
  }

  /** Whether a shard that is being opened has an epoch which only an old store could grant. */
  boolean repeatsEpoch(Shard shard) {
    return shard.epoch() <= writtenIn[shard.number()];
  }

  /** Never 0. */
  long nextRun() {
    lastRun += 2;
    return lastRun;
  }

  /** The other regions that take part. */
  int[] others() {
    if (cluster.topology().version() != topologyVersion || cluster.region() != region) {
      topologyVersion = cluster.topology().version();
      region = cluster.region();
      others = cluster.topology().othersThan(region);
    }
    return others;
  }

  /**
   * The witnesses of a store group in this region, but for this host. A later group has those of
   * the one that it came from, so a shard keeps them whichever group goes back.
   */
  List<LocalWitness> neighbours(int group) {
    return neighbours.isEmpty() ? List.of() : neighbours.get(group % neighbours.size());
  }

  boolean isOnThisNode(LocalWitness witness) {
    return cluster.storeTrust().isOnThisNode(witness);
  }

  /** How many each group has, with this host if it is one. */
  int witnessCount() {
    return cluster.storeTrust().witnessCount();
  }

  /** Beside a database, the first host of every node, with the node's name. */
  Map<LocalWitness, String> nodes() {
    return nodes;
  }

  String nameOf(int region) {
    return cluster.topology().region(region) instanceof Topology.Region it
        ? it.name()
        : "region " + region;
  }

  SettledRounds settled() {
    return settled;
  }

  private IntConsumer ifOpen(Consumer<RollbackDetector> step) {
    return shard -> {
      if (shards[shard] instanceof RollbackDetector witnesses) {
        step.accept(witnesses);
      }
    };
  }

  /** Asks for no answer. A shard does that itself, once it is no longer written to. */
  private void tellRegion(BitSet moved) {
    for (int shard = moved.nextSetBit(0); shard >= 0; shard = moved.nextSetBit(shard + 1)) {
      CommitMarkMessage note = CommitMarkMessage.notice(shard, remembered(shard));
      for (LocalWitness host : neighbours(Store.groupOf(shard, store.groups()))) {
        send(host, note);
      }
    }
  }

  boolean hasWitnesses() {
    return others().length > 0
        || !neighbours(0).isEmpty()
        || store.mayFailOverToALateCopy()
        || cluster.storeTrust().mayLackRegions();
  }

  /** Has the next round attend to a shard. */
  void watch(int shard) {
    if (!hasWitnesses()) {
      return;
    }
    unfinished.set(shard);
    if (!roundScheduled) {
      roundScheduled = true;
      loop.scheduleMs(ROUND_MS, this::round);
    }
  }

  /** Returns false if the shard has no known owner there. */
  boolean send(int region, CommitMarkMessage note) {
    return send(region, note, false);
  }

  /** The same, {@code atOnce} if it bears no mark that the standby may lack. */
  boolean send(int region, CommitMarkMessage note, boolean atOnce) {
    if (!(cluster.owner(region, note.shard()) instanceof Peer host)) {
      return false;
    }
    queue(new Destination(region, host, atOnce), note);
    return true;
  }

  void send(LocalWitness host, CommitMarkMessage note) {
    queue(new Destination(cluster.region(), network.peer(host.address())), note);
  }

  void send(LocalWitness host, ShardMessage.AboutMarks marks) {
    network.peer(host.address()).send(withinRegion(marks));
  }

  private ShardEnvelope withinRegion(ShardMessage message) {
    return new ShardEnvelope(cluster.region(), cluster.region(), 0, message);
  }

  private void queue(Destination to, CommitMarkMessage note) {
    if (outgoing.isEmpty()) {
      loop.execute(this::flush);
    }
    outgoing.computeIfAbsent(to, _ -> new ArrayList<>()).add(note);
  }

  private void flush() {
    outgoing.forEach(this::send);
    outgoing.clear();
  }

  /**
   * No other region holds a mark that a promoted standby would lack. And a site that starts again
   * after its standby was sealed gets no question out, so it is never trusted.
   */
  private void send(Destination to, List<CommitMarkMessage> notes) {
    ShardEnvelope marks =
        new ShardEnvelope(cluster.region(), to.region(), 0, new ShardMessage.Marks(notes));
    if (to.region() == cluster.region() || to.atOnce()) {
      to.host().send(marks);
    } else {
      gate.send(to.host(), marks);
    }
  }

  private void round() {
    roundScheduled = false;
    BitSet due = (BitSet) unfinished.clone();
    unfinished.clear();
    due.stream().forEach(ifOpen(RollbackDetector::attendNow));
  }

  private void clusterChanged() {
    int[] now = others();
    List<List<LocalWitness>> near =
        IntStream.range(0, store.groups()).mapToObj(cluster.storeTrust()::otherWitnesses).toList();
    Map<LocalWitness, String> all =
        store.mayFailOverToALateCopy()
            ? cluster.storeTrust().databaseWitnesses().nodes()
            : Map.of();
    if (!all.equals(nodes)
        || !Arrays.equals(now, attendedOthers)
        || !near.equals(neighbours)
        || cluster.storeTrust().doubtsDatabase()) {
      nodes = all;
      attendedOthers = now;
      neighbours = near;
      Arrays.stream(shards).filter(Objects::nonNull).forEach(RollbackDetector::unsettle);
      unfinished.set(0, shards.length);
      loop.execute(this::round);
      stored.regroup(near.stream().flatMap(List::stream).toList());
    }
  }
}
