package dev.tern.core.link;

import dev.tern.api.spi.Output;
import dev.tern.core.link.ShardMessage.LinkEcho;
import dev.tern.core.link.ShardMessage.LinkProbe;
import dev.tern.core.link.ShardMessage.Piece;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries the journals, pushes and moves of all this host's actors to one other host. It takes a
 * piece from each {@link Queue} in turn, and within a queue from each actor, while its {@link
 * LinkWindow} has room. Every other message passes between the pieces. It repeats nothing. See
 * journal/link-flow.md.
 */
public final class HostLink {
  /** One actor's messages. The link may ask for them in any turn of the loop. */
  public interface Source {
    /** Whether this is still its way. */
    boolean uses(HostLink link);

    /** About the size of the next message, or 0 if none can leave. It then comes back by itself. */
    int nextBytes();

    ShardEnvelope take();

    /** Whether it is one of the very many messages of a leave, which share one turn. */
    default boolean isOfLeave() {
      return false;
    }

    /** When its oldest news for a copy was made, or {@link Long#MAX_VALUE} if it has none. */
    default long newsSinceMs() {
      return Long.MAX_VALUE;
    }
  }

  /** Longer than most round trips. A probe or its echo may have been lost. */
  private static final int PROBE_AGAIN_MS = 250;

  /** After so much the link pauses for a millisecond, so that both loops get to their calls. */
  private static final int BURST_BYTES = 256 << 10;

  private static final int ENVELOPE_BYTES = 48;

  private enum Queue {
    /** Those that have come with a small message, which should not wait for every backlog. */
    QUIET,
    BUSY,
    /** In the order given. A large one passes to the next queue, and the rest wait for it. */
    LEAVE,
    /** One message at a time is in pieces, so that neither end holds many in part. */
    LARGE
  }

  private static final Queue[] QUEUES = Queue.values();

  /** A message that is leaving piece by piece. */
  private static final class Large {
    final Source source;
    final long newsSinceMs;
    final long id;
    final Output bytes;
    int sentBytes;

    Large(Source source, int bytes, long id) {
      this.source = source;
      this.newsSinceMs = source.newsSinceMs();
      this.id = id;
      this.bytes = new Output(bytes + ENVELOPE_BYTES);
      source.take().write(this.bytes);
    }
  }

  private final Loop loop;
  private final int id;
  private final Peer peer;
  private final Consumer<ShardMessage.AboutLink> control;
  private final int pieceBytes;
  private final boolean local;
  private final LinkWindow window;
  private final Map<Queue, SequencedSet<Source>> waiting = new EnumMap<>(Queue.class);
  private @Nullable Large large;
  private @Nullable Source largeOfLeave;

  /** Since when something of a leave has been waiting, if anything is. */
  private long leaveWaitsSinceMs;

  private Queue turn = Queue.QUIET;
  private long turnBytes;

  /** Those whose news a heartbeat may have overtaken. */
  private final Set<Source> late = new LinkedHashSet<>();

  private long roomBytes = 1 << 20;
  private long unprobedBytes;
  private long probedAtMs = Long.MIN_VALUE / 2;
  private long burstBytes;
  private boolean pulling;
  private boolean timerSet;

  /**
   * @param control sends the link's own messages to the peer
   * @param local whether the peer is this host, which takes every message whole and at once
   */
  HostLink(
      Loop loop,
      int id,
      Peer peer,
      Consumer<ShardMessage.AboutLink> control,
      int pieceBytes,
      boolean local) {
    this.loop = loop;
    this.id = id;
    this.peer = peer;
    this.control = control;
    this.pieceBytes = pieceBytes;
    this.local = local;
    this.window = new LinkWindow(pieceBytes);
    for (Queue queue : QUEUES) {
      waiting.put(queue, new LinkedHashSet<>());
    }
  }

  /** Gives a source its turns, until it has nothing more. The first may be within this call. */
  public void offer(Source source) {
    int bytes = carries(source) ? 0 : source.nextBytes();
    if (bytes > 0) {
      if (!source.isOfLeave()) {
        waiting(bytes <= pieceBytes / 8 ? Queue.QUIET : Queue.BUSY).add(source);
      } else {
        leaveWaitsSinceMs = waiting(Queue.LEAVE).isEmpty() ? loop.millis() : leaveWaitsSinceMs;
        waiting(Queue.LEAVE).add(source);
      }
      pull();
      if (source.newsSinceMs() != Long.MAX_VALUE && carries(source)) {
        noteLate(source);
      }
    }
  }

  /** Whether a source waits for its turn, or for the last piece of a message to leave. */
  public boolean carries(Source source) {
    for (Queue queue : QUEUES) {
      if (!waiting(queue).isEmpty() && waiting(queue).contains(source)) {
        return true;
      }
    }
    return isCutting(source);
  }

  public boolean isCutting(Source source) {
    return large != null && large.source.equals(source);
  }

  /** Has heartbeats tell the age of a source's news, until it has none. */
  public void noteLate(Source source) {
    late.add(source);
    setTimer();
  }

  /** For how long news has been waiting to leave. */
  int newsHeldMs() {
    long nowMs = loop.millis();
    long sinceMs = large == null ? nowMs : Math.min(nowMs, large.newsSinceMs);
    for (Source source : late) {
      sinceMs = Math.min(sinceMs, source.newsSinceMs());
    }
    return Math.clamp(nowMs - sinceMs, 0, Integer.MAX_VALUE);
  }

  /** For how long a leave has given it more than it can take. */
  long leaveHeldMs() {
    return waiting(Queue.LEAVE).isEmpty() ? 0 : loop.millis() - leaveWaitsSinceMs;
  }

  /** What the peer has last said that its sequencers can take. */
  public long roomBytes() {
    return roomBytes;
  }

  public long flyingBytes() {
    return window.flyingBytes();
  }

  /** Asks for the {@link #roomBytes}, unless that has just been done. */
  public void askForRoom() {
    if (loop.millis() - probedAtMs >= PROBE_AGAIN_MS / 2) {
      probe(false);
    }
  }

  void take(LinkEcho echo) {
    roomBytes = echo.roomBytes();
    window.passed(echo.mark(), loop.millis());
    pull();
  }

  private void pull() {
    if (pulling) {
      return;
    }
    pulling = true;
    try {
      while (hasWork() && !isFull()) {
        if (turnBytes >= pieceBytes || !hasWork(turn)) {
          turn = QUEUES[(turn.ordinal() + 1) % QUEUES.length];
          turnBytes = 0;
        } else if (turn == Queue.LARGE) {
          sendPiece();
        } else {
          serve(waiting(turn).removeFirst());
        }
      }
    } finally {
      pulling = false;
    }
    if (hasWork() && loop.millis() - probedAtMs >= PROBE_AGAIN_MS && window.isFull()) {
      probe(false);
    }
    setTimer();
  }

  private void setTimer() {
    if (!timerSet && (hasWork() || !late.isEmpty())) {
      timerSet = true;
      loop.scheduleMs(PROBE_AGAIN_MS, this::timerFired);
    }
  }

  private boolean isFull() {
    return !local && (window.isFull() || burstBytes >= BURST_BYTES);
  }

  private boolean hasWork() {
    return hasWork(Queue.QUIET)
        || hasWork(Queue.BUSY)
        || hasWork(Queue.LEAVE)
        || hasWork(Queue.LARGE);
  }

  private boolean hasWork(Queue queue) {
    return switch (queue) {
      case QUIET, BUSY -> !waiting(queue).isEmpty();
      case LEAVE -> !waiting(queue).isEmpty() && !holdsLargeOfLeave();
      case LARGE -> !waiting(queue).isEmpty() || large != null;
    };
  }

  private boolean holdsLargeOfLeave() {
    if (largeOfLeave instanceof Source it && !isCutting(it) && !waiting(Queue.LARGE).contains(it)) {
      largeOfLeave = null;
    }
    return largeOfLeave != null;
  }

  private SequencedSet<Source> waiting(Queue queue) {
    return Objects.requireNonNull(waiting.get(queue));
  }

  private void serve(Source source) {
    for (long endBytes = turnBytes + pieceBytes; source.uses(this); ) {
      int bytes = source.nextBytes();
      if (bytes == 0) {
        return;
      }
      boolean isLarge = bytes > 2 * pieceBytes && !local;
      if (isLarge || turnBytes >= endBytes || isFull()) {
        waiting(isLarge ? Queue.LARGE : Queue.BUSY).add(source);
        largeOfLeave = isLarge && source.isOfLeave() ? source : largeOfLeave;
        return;
      }
      peer.send(source.take());
      sent(bytes);
    }
  }

  private void sendPiece() {
    if (large == null) {
      Source next = waiting(Queue.LARGE).removeFirst();
      int bytes = next.uses(this) ? next.nextBytes() : 0;
      large = bytes == 0 ? null : new Large(next, bytes, loop.random().nextLong());
    }
    if (!(large instanceof Large it)) {
      return;
    }
    int from = it.sentBytes;
    it.sentBytes = Math.min(from + pieceBytes, it.bytes.size());
    byte[] piece = Arrays.copyOfRange(it.bytes.array(), from, it.sentBytes);
    control.accept(new Piece(it.id, from, it.sentBytes == it.bytes.size(), piece));
    sent(piece.length);
    if (it.sentBytes == it.bytes.size() || !it.source.uses(this)) {
      large = null;
      waiting(Queue.BUSY).add(it.source);
    }
  }

  private void sent(int messageBytes) {
    int bytes = messageBytes + ENVELOPE_BYTES;
    window.sent(bytes, loop.millis());
    unprobedBytes += bytes;
    turnBytes += bytes;
    burstBytes += bytes;
    if (burstBytes >= BURST_BYTES && burstBytes - bytes < BURST_BYTES) {
      loop.scheduleMs(1, this::endPause);
    }
    if (unprobedBytes >= Math.max(pieceBytes / 4, window.limitBytes() / 8)) {
      probe(true);
    }
  }

  private void endPause() {
    burstBytes = 0;
    pull();
  }

  private void probe(boolean timed) {
    unprobedBytes = 0;
    probedAtMs = loop.millis();
    control.accept(new LinkProbe(id, window.mark(probedAtMs, timed)));
  }

  private void timerFired() {
    timerSet = false;
    late.removeIf(it -> it.newsSinceMs() == Long.MAX_VALUE || !it.uses(this));
    if (loop.millis() - probedAtMs >= PROBE_AGAIN_MS) {
      waiting.values().forEach(queue -> queue.removeIf(it -> !it.uses(this)));
      large = large != null && large.source.uses(this) ? large : null;
    }
    pull();
  }
}
