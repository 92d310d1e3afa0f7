package dev.tern.transport;

import java.util.concurrent.atomic.AtomicLong;

/** An endpoint of the same transport, perhaps the sender itself. No socket is involved. */
final class LocalPeer extends PackingPeer {
  private final int targetId;
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private final FrameReader incoming;

  LocalPeer(Endpoint endpoint, int targetId) {
    super(endpoint, false);
    this.targetId = targetId;
    this.incoming =
        new FrameReader(
            FrameWriter.LARGEST_FRAME_BYTES,
            cutNumber(),
            (protocol, in) -> endpoint.deliver(this, protocol, in));
  }

  @Override
  void arrangeFlush() {
    if (targetId == endpoint.id()) {
      // Within this turn, so that whatever the messages cause shares the turn's writes.
      endpoint.execute(this::flush);
    } else {
      super.arrangeFlush();
    }
  }

  /** A message to this very loop wakes nobody, so it gains nothing by waiting. */
  @Override
  void arrangeLeisurelyFlush() {
    if (targetId == endpoint.id()) {
      arrangeFlush();
    } else {
      super.arrangeLeisurelyFlush();
    }
  }

  @Override
  long roomBytes() {
    return endpoint.transport().settings().queueBytes() - undeliveredBytes.get();
  }

  @Override
  void passOn() {
    byte[] bytes = frames.seal().toBytes();
    frames.clear();
    Endpoint target = endpoint.transport().find(targetId);
    if (target == null) {
      endpoint.disconnected(endpoint.transport().address(targetId));
      return;
    }
    undeliveredBytes.addAndGet(bytes.length);
    target.execute(
        () -> {
          undeliveredBytes.addAndGet(-bytes.length);
          target.localPeer(endpoint.id()).incoming.deliver(bytes, bytes.length);
        });
  }

  @Override
  public String toString() {
    return "local endpoint " + targetId;
  }
}
