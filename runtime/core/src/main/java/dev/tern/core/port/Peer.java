package dev.tern.core.port;

/** The other end of a conversation. */
public interface Peer {
  /**
   * Queues a message, to leave with the others of this turn. It may be lost, and across a reconnect
   * also overtaken. It arrives once at most, which only the refusal of a call may rely on.
   *
   * @return false if it was dropped at once, because the queue is full or the peer is known to be
   *     down
   */
  boolean send(Message message);

  /**
   * The time, by the loop, up to which messages went on a connection that has since been given up
   * for its silence. They get no reply, though the peer may well answer later ones.
   */
  default long lostThroughMs() {
    return Long.MIN_VALUE;
  }

  /** Whether it had connected to this loop, and that connection has ended. */
  default boolean disconnected() {
    return false;
  }
}
