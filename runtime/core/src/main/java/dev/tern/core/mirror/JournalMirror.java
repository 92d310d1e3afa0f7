package dev.tern.core.mirror;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.mirror.MirrorMessage.BatchId;
import dev.tern.core.mirror.MirrorMessage.Fetch;
import dev.tern.core.mirror.MirrorMessage.Fetched;
import dev.tern.core.mirror.MirrorMessage.Held;
import dev.tern.core.mirror.MirrorMessage.Hold;
import dev.tern.core.mirror.MirrorMessage.Opened;
import dev.tern.core.mirror.MirrorMessage.Part;
import dev.tern.core.mirror.MirrorMessage.Release;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a neighbour all that a host's copies accept in one turn, as one message. If that neighbour
 * is late, a second gets it too, and the messages that follow.
 *
 * <p>While the loop holds its answers for a commit that is about to leave, a neighbour could not
 * hasten them. It is then sent only what that commit has not stored in time.
 */
public final class JournalMirror {
  /** A message is late at the second look that finds it unanswered, and overdue at the third. */
  private static final int LOOK_EVERY_MS = 4;

  private static final int LATE_LOOKS = 2;
  private static final int OVERDUE_LOOKS = 3;

  /** So many overdue messages may still have their answers. */
  private static final int MOST_OVERDUE = 1024;

  private static final int MESSAGE_BYTES = 1 << 20;
  private static final int RELEASE_EVERY_MS = 100;
  private static final long ROUND_TRIP_NANOS = 500_000;

  /** Updates that wait to be held. None of its methods may throw. */
  public interface Updates {
    /** Called once, at the end of the turn. */
    byte[] pack();

    /** A neighbour has them. That may follow {@link #overdue}. */
    void held();

    /** No neighbour has answered promptly, or there is none. */
    void overdue();
  }

  private record Offer(BatchId batch, Updates updates) {}

  private static final class Sent {
    final Hold message;
    final List<Updates> waiting;
    final @Nullable Peer to;
    int looks;

    Sent(Hold message, List<Updates> waiting, @Nullable Peer to) {
      this.message = message;
      this.waiting = waiting;
      this.to = to;
    }
  }

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;
  private final HeldTails held;
  private final TailHolders holders;
  private final TailFetches fetches;
  private final ArrayDeque<Offer> offers = new ArrayDeque<>();
  private final Map<Long, Sent> unanswered = new LinkedHashMap<>();
  private final LinkedHashMap<Long, List<Updates>> overdue = new LinkedHashMap<>();
  private final Int2ObjectLinkedOpenHashMap<BatchId> stored = new Int2ObjectLinkedOpenHashMap<>();

  /** By shard, the last batch that a neighbour was sent, until it is told to release that. */
  private final Int2ObjectLinkedOpenHashMap<BatchId> lastSent = new Int2ObjectLinkedOpenHashMap<>();

  /** The quicker one first. Null once the region has changed. */
  private @Nullable List<Peer> neighbours;

  private long lastTicket;
  private Loop.@Nullable Timer nextLook;
  private Loop.@Nullable Timer unlessStored;

  /** {@code mostHeldBytes} bounds what this host holds for others. */
  public JournalMirror(Loop loop, Network network, Cluster cluster, long mostHeldBytes) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    this.held = new HeldTails(loop, mostHeldBytes);
    this.holders = new TailHolders(loop, cluster);
    this.fetches = new TailFetches(loop, network);
    cluster.onChange(holders::regionChanged);
    cluster.onChange(() -> neighbours = null);
    network.listen(Protocol.MIRROR, (from, message) -> receive(from, MirrorMessage.read(message)));
  }

  /** Whether the region has another node. */
  public boolean hasNeighbour() {
    return !neighbours().isEmpty();
  }

  /** Has a neighbour hold updates that are in a shard's open batch, which a commit will take. */
  public void offer(int shard, long epoch, long commit, Updates updates) {
    if (offers.isEmpty()) {
      long waitNanos = loop.answersHeldNanos() - ROUND_TRIP_NANOS;
      if (waitNanos > 0) {
        unlessStored = loop.schedule(waitNanos, this::sendOffers);
      } else {
        loop.execute(this::sendOffers);
      }
    }
    offers.add(new Offer(new BatchId(shard, epoch, commit), updates));
  }

  /** Says that such a commit is through, so that its updates need not be held. */
  public void stored(int shard, long epoch, long commit) {
    if (!hasNeighbour()) {
      return;
    }
    if (stored.isEmpty()) {
      loop.scheduleMs(RELEASE_EVERY_MS, this::release);
    }
    stored.put(shard, new BatchId(shard, epoch, commit));
    if (unlessStored instanceof Loop.Timer timer) {
      while (offers.peek() instanceof Offer oldest && isStored(oldest.batch())) {
        offers.remove();
      }
      if (offers.isEmpty()) {
        timer.cancel();
        unlessStored = null;
      }
    }
  }

  private boolean isStored(BatchId batch) {
    return stored.get(batch.shard()) instanceof BatchId last
        && last.epoch() == batch.epoch()
        && last.commit() >= batch.commit();
  }

  /**
   * Gives what the hosts within reach hold of the epoch before, in any order and perhaps twice. If
   * there is no other host, it does so at once.
   */
  public void fetch(int shard, long epoch, Consumer<List<byte[]>> then) {
    Set<Address> others = new LinkedHashSet<>(holders.all());
    others.remove(cluster.address());
    fetches.start(
        cluster.region(), new Opened(shard, epoch), others, held.handOver(shard, epoch), then);
  }

  private void receive(Peer from, MirrorMessage message) {
    int region = cluster.region();
    if (message.region() != region) {
      return;
    }
    switch (message) {
      case Hold it -> {
        boolean all = true;
        for (Part part : it.parts()) {
          all &= held.hold(part);
        }
        if (all) {
          from.send(new Held(region, it.ticket()));
        }
      }
      case Held it -> answered(it.ticket());
      case Release it -> it.batches().forEach(held::release);
      case Fetch it -> handOver(from, it);
      case Fetched it -> fetches.take(it);
    }
  }

  private void handOver(Peer to, Fetch fetch) {
    List<Opened> empty = new ArrayList<>();
    for (Opened it : fetch.shards()) {
      List<byte[]> parts = held.handOver(it.shard(), it.epoch());
      if (parts.isEmpty()) {
        empty.add(it);
      } else {
        to.send(new Fetched(fetch.region(), List.of(it), cluster.address(), parts));
      }
    }
    to.send(new Fetched(fetch.region(), empty, cluster.address(), List.of()));
  }

  private void answered(long ticket) {
    List<Updates> waiting =
        unanswered.remove(ticket) instanceof Sent sent ? sent.waiting : overdue.remove(ticket);
    if (nextLook != null && unanswered.isEmpty()) {
      // It would only wake the loop.
      nextLook.cancel();
      nextLook = null;
    }
    if (waiting != null) {

      waiting.forEach(Updates::held);
    }
  }

  private void sendOffers() {
    unlessStored = null;
    while (!offers.isEmpty()) {
      List<Part> parts = new ArrayList<>();
      List<Updates> waiting = new ArrayList<>();
      for (int bytes = 0; bytes < MESSAGE_BYTES && !offers.isEmpty(); ) {
        Offer next = offers.remove();
        parts.add(new Part(next.batch(), next.updates().pack()));
        waiting.add(next.updates());
        lastSent.put(next.batch().shard(), next.batch());
        bytes += parts.getLast().bytes().length;
      }
      Hold message = new Hold(cluster.region(), ++lastTicket, parts);
      unanswered.put(lastTicket, new Sent(message, waiting, sendToOne(message, null)));
    }
    lookSoon();
  }

  /** Returns to whom the message left, if it did. */
  private @Nullable Peer sendToOne(Hold message, @Nullable Peer except) {
    for (Peer neighbour : neighbours()) {
      if (!neighbour.equals(except) && neighbour.send(message)) {
        return neighbour;
      }
    }
    return null;
  }

  private void lookSoon() {
    if (nextLook == null && !unanswered.isEmpty()) {
      nextLook = loop.scheduleMs(LOOK_EVERY_MS, this::look);
    }
  }

  private void look() {
    nextLook = null;
    for (Iterator<Sent> all = unanswered.values().iterator(); all.hasNext(); ) {
      Sent sent = all.next();
      if (++sent.looks == LATE_LOOKS) {
        if (neighbours().indexOf(sent.to) == 0) {
          Collections.reverse(neighbours());
        }
        sendToOne(sent.message, sent.to);
      } else if (sent.looks == OVERDUE_LOOKS) {
        all.remove();
        overdue.put(sent.message.ticket(), sent.waiting);
        sent.waiting.forEach(Updates::overdue);
      }
    }
    while (overdue.size() > MOST_OVERDUE) {
      overdue.pollFirstEntry();
    }
    lookSoon();
  }

  private void release() {
    List<BatchId> released = new ArrayList<>();
    for (BatchId batch : stored.values()) {
      if (lastSent.get(batch.shard()) instanceof BatchId sent) {
        released.add(batch);
        if (isStored(sent)) {
          lastSent.remove(batch.shard());
        }
      }
    }
    stored.clear();
    if (!released.isEmpty()) {
      Release message = new Release(cluster.region(), released);
      neighbours().forEach(neighbour -> neighbour.send(message));
    }
  }

  private List<Peer> neighbours() {
    if (neighbours == null) {
      neighbours = new ArrayList<>(holders.neighbours().stream().map(network::peer).toList());
    }
    return neighbours;
  }
}
