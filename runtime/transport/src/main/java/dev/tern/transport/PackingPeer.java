package dev.tern.transport;

import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import org.jspecify.annotations.Nullable;

/** A peer that gathers the messages of a turn, to pass them on together. */
abstract sealed class PackingPeer implements Peer
    permits LocalPeer, RemotePeer, InboundPeer, ClientPeer {
  /** A write this large has nothing more to gain by waiting. */
  private static final int MOST_PATIENT_BYTES = 32 << 10;

  final Endpoint endpoint;
  final FrameWriter frames;
  final boolean far;
  private final CutNumber cut;
  private boolean flushDue;
  private boolean leisurelyFlushDue;
  private Loop.@Nullable Timer leisure;

  PackingPeer(Endpoint endpoint, boolean far) {
    this(endpoint, far, endpoint.cutNumber());
  }

  PackingPeer(Endpoint endpoint, boolean far, CutNumber cut) {
    this.cut = cut;
    this.frames = new FrameWriter(cut);
    this.far = far;
    this.endpoint = endpoint;
  }

  @Override
  public final boolean send(Message message) {
    if (!endpoint.inLoop()) {
      throw new IllegalStateException(
          "send was called on thread %s; use Loop.execute to get onto endpoint %d first"
              .formatted(Thread.currentThread().getName(), endpoint.id()));
    }
    // The bound is checked first, so that a message larger than the whole queue can still pass.
    if (frames.size() >= roomBytes()) {
      return false;
    }

    frames.add(message);
    if (flushDue) {
      return true;
    }
    if (!message.patient() || frames.size() > MOST_PATIENT_BYTES) {
      flushDue = true;
      arrangeFlush();
    } else if (!leisurelyFlushDue) {
      leisurelyFlushDue = true;
      arrangeLeisurelyFlush();
    }
    return true;
  }

  public final CutNumber cutNumber() {
    return cut;
  }

  final void flush() {
    flushDue = false;
    leisurelyFlushDue = false;
    if (leisure != null) {
      leisure.cancel();
      leisure = null;
    }
    if (frames.size() > 0) {
      passOn();
    }
  }

  void arrangeFlush() {
    endpoint.sendAfterTurn(this, far);
  }

  /** Within a region the next message is seldom far off, and takes the patient ones along. */
  void arrangeLeisurelyFlush() {
    if (far) {
      endpoint.sendAtLeisure(this);
    } else {
      leisure = endpoint.schedule(TimerSlack.LOOSE_FROM_NANOS, this::arrangeFlush);
    }
  }

  /** How much may wait in {@link #frames}; 0 if the peer is down or backed up. */
  abstract long roomBytes();

  /** Empties {@link #frames} towards the peer, now or once it can be reached. */
  abstract void passOn();
}
