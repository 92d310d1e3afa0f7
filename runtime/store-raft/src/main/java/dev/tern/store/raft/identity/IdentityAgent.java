package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.core.Check;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.SetAsideFiles;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out which store a node belongs to, and tells others who ask. Every node runs one, whatever
 * its roles, on the loop of {@link StoreSettings#ENDPOINT}. Methods that do not say otherwise may
 * be called from any thread.
 */
public final class IdentityAgent {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityAgent.class);
  private static final long ROUND_MS = 100;

  /** No start takes this long, so the node is waiting for an operator, and asks less often. */
  private static final long EAGER_FOR_MS = 10_000;

  private static final long SLOW_ROUND_MS = 1000;

  private final Path folder;
  private final Loop loop;
  private final StoreSettings settings;
  private final FixedSettings fixed;
  private final Executor chores;
  private final ShardDatabase database;
  private final IdentityFile file;
  private final List<String> keptAtStart;
  private final IdentityPoll poll;
  private final SuccessorBeacon beacon;
  private final long startedAtMs;
  private final CompletableFuture<DiskIdentity> known = new CompletableFuture<>();
  private final CompletableFuture<String> mismatch = new CompletableFuture<>();
  private Supplier<ReplicaSummary> replicas = () -> ReplicaSummary.NONE;
  private Runnable onAdopted = () -> {};
  private List<Address> seeds;
  private List<Address> directory;
  private int rejoins;
  private Loop.Timer round;

  /** The store that this disk is taking. A write that failed may yet have reached the disk. */
  private @Nullable StoreIdentity chosen;

  private boolean busy;
  private boolean confirmed;
  private boolean asksAbroad;
  private long strangerHeardAtMs;
  private @Nullable String refusal;
  private volatile DiskIdentity disk;
  private volatile @Nullable StoreIdentity offered;
  private volatile @Nullable String waitingFor;
  private volatile List<Address> blankMembers = List.of();

  /**
   * Call it on the loop, whose IDENTITY protocol it takes over. It blocks while it reads the
   * folder.
   *
   * @param chores for work that waits on a disk
   * @throws IdentityMismatch if the settings are not those that the disk's store was founded with
   */
  public IdentityAgent(
      Path folder,
      Loop loop,
      Network network,
      StoreSettings settings,
      Executor chores,
      ShardDatabase database)
      throws IOException {
    this.folder = folder;
    this.loop = loop;
    this.settings = settings;
    this.chores = chores;
    this.database = database;
    seeds = settings.seeds();
    directory = settings.directoryFounders();
    rejoins = settings.rejoins();
    fixed = FixedSettings.of(settings, database);
    file = new IdentityFile(folder);
    disk = file.open(loop.random());
    keptAtStart = SetAsideFiles.folders(folder).stream().map(Path::toString).toList();
    if (disk.store() instanceof StoreIdentity store) {
      if (differenceFrom(store) instanceof String difference) {
        throw new IdentityMismatch(difference);
      }
      known.complete(disk);
    } else {
      waitingFor = "this node's disk is empty, and it is asking for the region's store";
    }
    poll = new IdentityPoll(loop, network, settings);
    beacon =
        new SuccessorBeacon(
            loop, network, settings.self().address(), this::store, () -> replicas.get());
    startedAtMs = loop.millis();
    strangerHeardAtMs = startedAtMs - EAGER_FOR_MS;
    network.listen(Protocol.IDENTITY, this::receive);
    round = loop.scheduleMs(0, this::round);
  }

  /** The store that this node belongs to, or null while its disk is blank. */
  public @Nullable StoreIdentity store() {
    return disk.store();
  }

  /** Completes once the disk durably belongs to a store. Its dependents may run on any thread. */
  public CompletableFuture<DiskIdentity> known() {
    return known;
  }

  /** On the loop: says what is to run there when a blank disk has taken its store. */
  public void onAdopted(Runnable task) {
    onAdopted = task;
  }

  /** Completes on the loop, with what to do, if the node must stop. Nothing has been deleted. */
  public CompletableFuture<String> mismatch() {
    return mismatch;
  }

  /** The store that a blank disk would have joined, but for the settings that caused a mismatch. */
  public @Nullable StoreIdentity offered() {
    return offered;
  }

  /** What keeps this node from knowing its place, in words, or null if nothing does. */
  public @Nullable String waitingFor() {
    String reason = waitingFor;
    return reason != null && keepsData()
        ? "%s. What this disk held before it lost its identity is in %s, and may be the last copy: see TernDataKept in the runbooks first"
            .formatted(reason, keptAtStart)
        : reason;
  }

  /** The folders of data that only an operator deletes, as they were when the node started. */
  public List<String> keptAtStart() {
    return keptAtStart;
  }

  private boolean keepsData() {
    return store() == null && !keptAtStart.isEmpty();
  }

  /** The members of group 0 that run on blank disks, and so do not answer its replica here. */
  public List<Address> blankMembers() {
    return blankMembers;
  }

  /**
   * An operator's command to found the region's store. It takes one step, so repeat it until it is
   * done. It never founds a store while any node that it hears of has one, or keeps the data of
   * one.
   */
  public CompletableFuture<FoundingProgress> found() {
    return CompletableFuture.supplyAsync(this::advanceFounding, loop::execute);
  }

  /** On the loop: says where to learn of this node's replicas. */
  public void describeWith(Supplier<ReplicaSummary> summary) {
    replicas = summary;
  }

  /** The configuration's {@code store.seeds} as they are now, and will be at the next start. */
  public void nameSeeds(List<Address> nodes) {
    loop.execute(
        () -> {
          seeds = settings.withSeeds(nodes).seeds();
          poll.meetListed(seeds);
        });
  }

  /** The same of {@code store.directory}, which must name a second region before that joins. */
  public void nameDirectory(List<Address> nodes) {
    List<Address> named =
        nodes.stream().map(it -> it.withEndpoint(StoreSettings.ENDPOINT)).toList();
    loop.execute(
        () -> {
          directory = named;
          poll.meet(named);
        });
  }

  /** The same of {@code store.rejoins}. */
  public void nameRejoins(int count) {
    loop.execute(() -> rejoins = count);
  }

  /** On the loop. */
  public int rejoins() {
    return rejoins;
  }

  /** On the loop: the nodes of other regions that {@code store.directory} names. */
  public List<Address> listedAbroad() {
    return directory.stream().filter(it -> !it.region().equals(fixed.region())).toList();
  }

  /**
   * On the loop: the nodes of other regions onto which the directory may have spread since the end
   * of a log. They are those that it {@linkplain NodeIdentity#asksAbroad asks} and that have not
   * just said that they have no replica of it, and whomever one of them knows as its members.
   */
  public List<Address> mayHoldAbroad(LogPosition log) {
    List<Address> suspects = own().asksAbroad();
    asksAbroad = !suspects.isEmpty();
    return asksAbroad ? poll.possibleHoldersAbroad(suspects.stream(), log) : List.of();
  }

  /** On the loop, once the store is known: see {@link ReplicaSummary#retired}. */
  public List<Address> retiredByNeighbours() {
    return poll.everToldBy(Objects.requireNonNull(store()))
        .flatMap(it -> it.retired().stream())
        .toList();
  }

  /** On the loop, once the store is known: where the neighbours have said that a group is. */
  public Stream<GroupView> viewsOfNeighbours(int group) {
    return poll.everToldBy(Objects.requireNonNull(store()))
        .flatMap(it -> it.layout().stream())
        .filter(it -> it.group() == group);
  }

  /** On the loop: the seeds that were named last. */
  public List<Address> seeds() {
    return seeds;
  }

  /** On the loop: whether this node would ask the other at a restart, whatever its disk held. */
  public boolean isListed(Address node) {
    return listed().anyMatch(node::equals);
  }

  /** In the only region of a cluster, the founders stand for an empty list of seeds. */
  private Stream<Address> listed() {
    return seeds.isEmpty() && directoryIsAtHome() ? founders().stream() : seeds.stream();
  }

  private List<Address> founders() {
    return (store() instanceof StoreIdentity it ? it.fixed() : fixed)
        .founders().stream().map(StoreSettings.Node::address).toList();
  }

  /** Whether this node or a neighbour knows the directory's members, and all are in this region. */
  private boolean directoryIsAtHome() {
    return Stream.concat(Stream.of(own()), poll.neighbours().values().stream())
        .flatMap(it -> it.replicas().membersOf(GroupView.DIRECTORY).stream())
        .map(Address::region)
        .distinct()
        .toList()
        .equals(List.of(fixed.region()));
  }

  /**
   * On the loop: the nodes onto which the group may have grown. They are the seeds and members of
   * group 0 that have not just said that they have no replica of it, and whomever a neighbour knows
   * as its members. A node of another store counts, since that may have taken this one's place.
   */
  public List<Address> mayHold(int group) {
    return poll.possibleHolders(
        group, Stream.concat(seeds.stream(), replicas.get().members().stream()), LogPosition.NONE);
  }

  /**
   * On the loop: the nodes onto which a full group may have moved since the end of a log. Only the
   * seeds and newer layouts count, or it would wait for nodes that left long ago.
   */
  public List<Address> mayHaveTaken(int group, LogPosition log) {
    return poll.possibleHolders(group, listed(), log);
  }

  /** On the loop: the neighbours that have just said that they have a replica of the group. */
  public List<Address> holders(int group) {
    return poll.holders(group);
  }

  /**
   * On the loop: a node of another store counts on this address. That may be all that tells the
   * disk of a store of one node that it has been replaced.
   */
  public void heardStranger(Peer from) {
    if (store() != null && loop.millis() - strangerHeardAtMs >= SLOW_ROUND_MS) {
      strangerHeardAtMs = loop.millis();
      poll.askForMembers(from);
    }
  }

  /** On the loop: stops asking. */
  public void stop() {
    round.cancel();
    beacon.stop();
  }

  private void round() {
    boolean eager = loop.millis() - startedAtMs < EAGER_FOR_MS;
    round = loop.scheduleMs(eager ? ROUND_MS : SLOW_ROUND_MS, this::round);
    ReplicaSummary summary = replicas.get();
    boolean challenged = loop.millis() - strangerHeardAtMs < EAGER_FOR_MS;
    if (!mismatch.isDone() && (!confirmed || challenged || summary.asking())) {
      poll.meet(summary.members());
      poll.meet(founders());
      boolean mayFound = settings.founders().getFirst().address().equals(settings.self().address());
      poll.ask((mayFound && store() == null) || (asksAbroad && summary.asking()));
    }
    weigh();
  }

  private void receive(Peer from, Input message) {
    switch (IdentityMessage.read(message)) {
      case IdentityMessage.Who question ->
          from.send(new IdentityMessage.IAm(question, own(), settings.self().address()));
      case IdentityMessage.IAm answer -> {
        poll.take(answer);
        weigh();
      }
      case IdentityMessage.Replaced word -> {
        if (store() instanceof StoreIdentity store && store.id() == word.store()) {
          poll.meet(word.members());
        }
      }
    }
  }

  private NodeIdentity own() {
    return new NodeIdentity(disk, fixed, directory, replicas.get(), keepsData());
  }

  private void weigh() {
    if (busy || mismatch.isDone()) {
      return;
    }
    AdoptionRules rules = new AdoptionRules(settings.self().address(), own(), poll.neighbours());
    if (store() instanceof StoreIdentity store) {
      confirmed = confirmed || rules.serves(store);
      blankMembers = rules.blankMembers();
      if (rules.successor().or(rules::claimant).orElse(null) instanceof StoreIdentity other) {
        refuse(
            "%s belongs to %s, but %s belong to %s. Either this disk or theirs are from another cluster, or from before the region left and joined again. If it is this one, give the node its own disk, or move this data folder away, and keep it, to start empty and catch up. If it is theirs, stop those nodes"
                .formatted(folder, store, rules.holdersOf(other), other));
      }
    } else if (chosen != null) {
      adopt(chosen);
    } else {
      rules.storeToAdopt().ifPresentOrElse(this::adopt, () -> waitingFor = rules.whyBlank());
    }
  }

  private FoundingProgress advanceFounding() {
    if (store() instanceof StoreIdentity store) {
      return new FoundingProgress.Founded(store);
    }
    if (refusal instanceof String reason) {
      refusal = null;
      return new FoundingProgress.Refused(reason);
    }
    if (mismatch.isDone()) {
      return new FoundingProgress.Refused(mismatch.resultNow());
    }
    if (!busy && chosen == null) {
      Map<Address, NodeIdentity> answers = poll.answers();
      answers.put(settings.self().address(), own());
      switch (new FoundingRules(settings, answers).decide(loop.random())) {
        case FoundingRules.Hold hold -> {
          return hold.progress();
        }
        case FoundingRules.Proceed plan -> prepare(plan, loop.random().nextLong());
      }
    }
    return new FoundingProgress.Waiting("writing the store's identity");
  }

  /** The one write that follows founds the store. The other founders then learn of it by asking. */
  private void prepare(FoundingRules.Proceed plan, long id) {
    inBackground(
        () -> {
          String tables = database.prepare(plan.cluster().id());
          return () -> adopt(new StoreIdentity(plan.cluster(), id, fixed, plan.founders(), tables));
        },
        failure -> refusal = failure.getMessage());
  }

  private void adopt(StoreIdentity store) {
    Check.that(store() == null, "a disk takes a second identity");
    if (differenceFrom(store) instanceof String difference) {
      offered = store;
      refuse(difference);
      return;
    }
    chosen = store;
    DiskIdentity next = new DiskIdentity(disk.id(), store);
    inBackground(
        () -> {
          new UnidentifiedReplicas(folder).takeBack(store);
          file.write(next);
          return () -> {
            LOG.info("This node's disk now belongs to {}", store);
            disk = next;
            known.complete(next);
            onAdopted.run();
            waitingFor = null;
          };
        },
        failure -> waitingFor = "cannot write to " + folder + " (" + failure + "); check the disk");
  }

  private @Nullable String differenceFrom(StoreIdentity store) {
    return FixedSettings.of(settingsIn(store), database)
        .differenceFrom(store.fixed(), "the region's store")
        .orElse(null);
  }

  /** The node's settings, with what they leave out taken from its store. */
  public StoreSettings settingsIn(StoreIdentity store) {
    return settings.ofStore(store.fixed().founders(), store.fixed().groups());
  }

  private void refuse(String reason) {
    waitingFor = reason;
    mismatch.complete(reason);
  }

  /** Work that blocks, and returns what is then to be done on the loop. */
  private interface BlockingStep {
    Runnable run() throws IOException;
  }

  private void inBackground(BlockingStep step, Consumer<IOException> onFailure) {
    busy = true;
    chores.execute(
        () -> {
          Runnable then = attempt(step, onFailure);
          loop.execute(
              () -> {
                busy = false;
                then.run();
              });
        });
  }

  private static Runnable attempt(BlockingStep step, Consumer<IOException> onFailure) {
    try {
      return step.run();
    } catch (IOException e) {
      return () -> onFailure.accept(e);
    }
  }
}
