package dev.tern.core.mirror;

import dev.tern.core.ActorId;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.mirror.MirrorMessage.BatchId;
import dev.tern.core.mirror.MirrorMessage.Fetch;
import dev.tern.core.mirror.MirrorMessage.Fetched;
import dev.tern.core.mirror.MirrorMessage.Held;
import dev.tern.core.mirror.MirrorMessage.Hold;
import dev.tern.core.mirror.MirrorMessage.Opened;
import dev.tern.core.mirror.MirrorMessage.Part;
import dev.tern.core.mirror.MirrorMessage.Release;
import dev.tern.core.mirror.MirrorMessage.Versions;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends both neighbours all that a host's copies offer in one turn, as one message, and holds it
 * here too, for the host's own next epoch.
 */
public final class JournalMirror {
  private static final int LOOK_EVERY_MS = 100;

  /** Longer than a host takes to notice that it may have been replaced. */
  private static final int SILENT_LOOKS = 9;

  /** For so long after such a silence, nothing waits for the neighbours unless one is heard. */
  private static final int SILENT_FOR_MS = 1000;

  private static final int MESSAGE_BYTES = 1 << 20;

  /** Beyond this, the neighbours are sent only versions, lest heartbeats queue behind states. */
  private static final int SHOWN_BYTES_A_SECOND = 24 << 20;

  /** Hears what became of an offer. It must not throw. */
  public interface Waiter {
    /** {@code held} is false if there is no neighbour, or each has declined or stays silent. */
    void answered(boolean held);
  }

  /** Updates that wait to be held. */
  public interface Updates extends Waiter {
    /** Called once, at the end of the turn. */
    byte[] pack();
  }

  /**
   * What earlier epochs left.
   *
   * @param parts in any order, and perhaps twice
   * @param mayLackSome whether a host that may be alive has not answered
   */
  public record Tail(List<byte[]> parts, boolean mayLackSome) {}

  private sealed interface Offer {}

  private record UpdateOffer(BatchId batch, Updates updates) implements Offer {}

  private record StateOffer(ShownState state, Waiter waiter) implements Offer {}

  private record Sent(List<Waiter> waiting, int mayHold, long atLook) {}

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final HeldTails forOthers;
  private final HeldTails own;
  private final ShownStates shown;
  private final ShownAbroad abroad;
  private final TailHolders holders;
  private final TailFetches fetches;
  private final TailReleases releases;
  private final ArrayDeque<Offer> offers = new ArrayDeque<>();
  private final LinkedHashMap<Long, Sent> unanswered = new LinkedHashMap<>();

  /** The shards that have had no other owner since this host last held a part of its own. */
  private final BitSet ownedThroughout = new BitSet();

  /** Null once the region has changed. */
  private @Nullable List<Peer> neighbours;

  private long shownInSecond;
  private int shownBytes;
  private long lastTicket;
  private long looks;
  private boolean looking;

  private long lastHeldTicket;
  private long silentUntilMs = Long.MIN_VALUE;

  public JournalMirror(Loop loop, Network network, Cluster cluster, HostBudgets budgets) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.forOthers = new HeldTails(loop, budgets.neighboursTails(), _ -> false);
    this.own = new HeldTails(loop, budgets.ownTails(), ownedThroughout::get);
    this.shown = new ShownStates(budgets.shownStates(), budgets.memoryBytes());
    this.abroad = new ShownAbroad(loop, cluster, budgets);
    this.holders = new TailHolders(loop, cluster);
    this.fetches = new TailFetches(loop, network, holders);
    this.releases = new TailReleases(loop, this::owns, this::release);
    cluster.onChange(this::regionChanged);
    network.listen(Protocol.MIRROR, (from, message) -> receive(from, MirrorMessage.read(message)));
  }

  /** Has updates held until that commit, or a later one, is said to be {@link #stored}. */
  public void offer(int shard, long epoch, long commit, Updates updates) {
    BatchId batch = new BatchId(shard, epoch, commit);
    ownedThroughout.set(shard, owns(shard));
    releases.lend(batch);
    add(new UpdateOffer(batch, updates));
  }

  /** Has a state held until it is said to be {@link #saved}. */
  public void offer(ShownState state, Waiter waiter) {
    long second = Math.floorDiv(loop.millis(), 1000);
    shownBytes = second == shownInSecond ? shownBytes : 0;
    shownInSecond = second;
    boolean fits = shownBytes + state.stateBytes() <= SHOWN_BYTES_A_SECOND;
    shownBytes += fits ? state.stateBytes() : 0;
    shown.keep(state);
    abroad.shown(state);
    add(new StateOffer(fits ? state : state.withoutState(), waiter));
  }

  /** Says that a copy has updates which no commit will take until it is {@link #loaded}. */
  public void unloaded(int shard, long epoch) {
    releases.addUnloadedCopies(shard, epoch, 1);
  }

  /** Says that a commit has taken them. */
  public void loaded(int shard, long epoch) {
    releases.addUnloadedCopies(shard, epoch, -1);
  }

  /** Says that a commit is through, so that its updates need not be held. */
  public void stored(int shard, long epoch, long commit) {
    releases.stored(shard, epoch, commit);
  }

  /**
   * The latest state that this host, or one that it has asked, knows to have been shown unsaved.
   */
  public @Nullable ShownState shown(ActorId actor) {
    return shown.of(actor);
  }

  /** Asks the region of an actor's sequencer, too, what has been {@link #shown} here. */
  public void askAbroad(int region, ActorId actor) {
    abroad.ask(region, actor);
  }

  /** Says that the store has that state, or a later one. */
  public void saved(ShownState state) {
    shown.saved(state);
    abroad.saved(state);
    releases.saved(state.withoutState());
  }

  /**
   * Gives what the region's hosts hold of the latest epoch that left anything, if that is no
   * earlier than {@code fromEpoch}. If there is no other host, it does so at once.
   */
  public void fetch(int shard, long fromEpoch, long epoch, Consumer<Tail> then) {
    Set<Address> others = new LinkedHashSet<>(holders.all());
    others.remove(cluster.address());
    Opened opened = new Opened(shard, epoch);
    own.release(new BatchId(shard, fromEpoch, -1));
    List<Part> heldHere = heldFor(opened);
    releases.reopened(opened, !latest(heldHere, fromEpoch).isEmpty());
    fetches.start(
        cluster.region(),
        opened,
        others,
        heldHere,
        (parts, mayLackSome) -> then.accept(new Tail(latest(parts, fromEpoch), mayLackSome)));
  }

  private static List<byte[]> latest(List<Part> parts, long fromEpoch) {
    long epoch = parts.stream().mapToLong(it -> it.batch().epoch()).reduce(fromEpoch, Math::max);
    return parts.stream().filter(it -> it.batch().epoch() == epoch).map(Part::bytes).toList();
  }

  /** A host that was dropped is not asked, so an epoch elsewhere may have gone without its own. */
  private List<Part> heldFor(Opened opened) {
    List<Part> parts = new ArrayList<>(own.handOver(opened.shard(), opened.epoch()));
    if (!ownedThroughout.get(opened.shard())) {
      parts.removeIf(it -> it.batch().epoch() != opened.epoch() - 1);
    }
    parts.addAll(forOthers.handOver(opened.shard(), opened.epoch()));
    return parts;
  }

  private boolean owns(int shard) {
    return cluster.address().equals(cluster.owner(shard));
  }

  private void regionChanged() {
    holders.regionChanged();
    neighbours = null;
    for (int shard : ownedThroughout.stream().toArray()) {
      ownedThroughout.set(shard, owns(shard));
    }
  }

  private void receive(Peer from, MirrorMessage message) {
    int region = cluster.region();
    if (message.region() != region) {
      if (message instanceof Fetch it) {
        from.send(new Fetched(it.region(), it.shards(), cluster.address(), List.of(), List.of()));
      } else if (message instanceof Versions it) {
        abroad.receive(from, it);
      }
      return;
    }
    switch (message) {
      case Hold it -> {
        boolean all = true;
        for (Part part : it.parts()) {
          all &= forOthers.hold(part);
        }
        it.shown().forEach(shown::keep);
        from.send(new Held(region, it.ticket(), all));
      }
      case Held it -> answered(it);
      case Release it -> {
        it.batches().forEach(forOthers::release);
        it.shown().forEach(shown::saved);
      }
      case Fetch it -> handOver(from, it);
      case Versions _ -> {}
      case Fetched it -> {
        it.shown().forEach(shown::keep);
        fetches.take(it);
      }
    }
  }

  private void handOver(Peer to, Fetch fetch) {
    List<Opened> empty = new ArrayList<>();
    for (Opened it : fetch.shards()) {
      List<Part> parts = heldFor(it);
      List<ShownState> states = shown.ofShard(it.shard());
      if (parts.isEmpty() && states.isEmpty()) {
        empty.add(it);
      } else {
        to.send(new Fetched(fetch.region(), List.of(it), cluster.address(), parts, states));
      }
    }
    to.send(new Fetched(fetch.region(), empty, cluster.address(), List.of(), List.of()));
  }

  private void answered(Held answer) {
    if (answer.all()) {
      lastHeldTicket = Math.max(lastHeldTicket, answer.ticket());
      silentUntilMs = Long.MIN_VALUE;
    }
    if (!(unanswered.remove(answer.ticket()) instanceof Sent sent)) {
      return;
    }
    if (answer.all()) {
      sent.waiting().forEach(it -> it.answered(true));
    } else {
      await(answer.ticket(), new Sent(sent.waiting(), sent.mayHold() - 1, sent.atLook()));
    }
  }

  private void await(long ticket, Sent sent) {
    if (sent.mayHold() == 0 || loop.millis() < silentUntilMs) {
      sent.waiting().forEach(it -> it.answered(false));
      return;
    }
    unanswered.put(ticket, sent);
    lookSoon();
  }

  private void lookSoon() {
    if (!looking && !unanswered.isEmpty()) {
      looking = true;
      loop.scheduleMs(LOOK_EVERY_MS, this::look);
    }
  }

  private void look() {
    looking = false;
    looks++;
    while (!unanswered.isEmpty()
        && looks - unanswered.firstEntry().getValue().atLook() >= SILENT_LOOKS) {
      Map.Entry<Long, Sent> oldest = unanswered.pollFirstEntry();
      silentUntilMs =
          oldest.getKey() > lastHeldTicket ? loop.millis() + SILENT_FOR_MS : silentUntilMs;
      oldest.getValue().waiting().forEach(it -> it.answered(false));
    }
    lookSoon();
  }

  private void add(Offer offer) {
    if (offers.isEmpty()) {
      loop.execute(this::sendOffers);
    }
    offers.add(offer);
  }

  private void sendOffers() {
    while (!offers.isEmpty()) {
      List<Part> parts = new ArrayList<>();
      List<ShownState> states = new ArrayList<>(0);
      List<Waiter> waiting = new ArrayList<>();
      for (int bytes = 0; bytes < MESSAGE_BYTES && !offers.isEmpty(); ) {
        switch (offers.remove()) {
          case UpdateOffer(BatchId batch, Updates updates) -> {
            parts.add(new Part(batch, updates.pack()));
            waiting.add(updates);
            bytes += parts.getLast().bytes().length;
          }
          case StateOffer(ShownState state, Waiter waiter) -> {
            states.add(state);
            waiting.add(waiter);
            bytes += state.actor().bytes().length + state.stateBytes();
          }
        }
      }
      parts.forEach(own::hold);
      Hold message = new Hold(cluster.region(), ++lastTicket, parts, states);
      int mayHold = 0;
      for (Peer neighbour : neighbours()) {
        mayHold += neighbour.send(message) ? 1 : 0;
      }
      await(message.ticket(), new Sent(waiting, mayHold, looks));
    }
  }

  private void release(List<BatchId> batches, List<ShownState> states) {
    batches.forEach(own::release);
    batches.forEach(forOthers::release);
    Release message = new Release(cluster.region(), batches, states);
    neighbours().forEach(neighbour -> neighbour.send(message));
  }

  private List<Peer> neighbours() {
    if (neighbours == null) {
      neighbours = holders.neighbours().stream().map(network::peer).toList();
    }
    return neighbours;
  }
}
