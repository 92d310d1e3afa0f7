package dev.tern.core.port;

import dev.tern.api.spi.Input;
import java.util.function.Consumer;

/** One loop's connections. */
public interface Network {
  /**
   * A connection on which nothing has arrived for this long delivers nothing more. So no cut can
   * hold a call until the outcome of its retry has been forgotten.
   */
  long LONGEST_SILENCE_MS = 4 * 60_000;

  /** Takes the messages of one protocol. */
  interface Receiver {
    /**
     * @param from reaches the sender for as long as its connection lasts
     * @param message valid only during this call; throwing {@code Malformed} drops the connection
     */
    void receive(Peer from, Input message);
  }

  /** The peer at an address, this loop's own included. It connects and reconnects as needed. */
  Peer peer(Address address);

  /** Sets the one receiver of a protocol. */
  void listen(Protocol protocol, Receiver receiver);

  /**
   * Adds a listener for a connection to an address breaking or being declined. That is a hint that
   * the process died and that messages were lost. A silent failure gives none.
   */
  void onDisconnect(Consumer<Address> listener);
}
