package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.Store;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A host's network, for what one actor does to another within the region. That waits for no
 * standby. Each message bears all that its sender has seen committed instead, and the receiver's
 * commits and outputs then need that too. A vector means nothing in another region, so one that
 * gets there is left unread.
 */
public final class NeedsNetwork implements Network {
  private static final Protocol[] PROTOCOLS = Protocol.values();

  /** A message of another protocol, behind its needs. */
  public record WithNeeds(int region, LogVector needs, Message message) implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.NEEDS;
    }

    @Override
    public void write(Output out) {
      message.write(needs.write(out.writeVarLong(region)).writeByte(message.protocol().ordinal()));
    }

    @Override
    public boolean patient() {
      return message.patient();
    }
  }

  private record Bearer(StandbyGate gate, Peer peer) implements Peer {
    @Override
    public boolean send(Message message) {
      return peer.send(gate.withNeeds(message));
    }

    @Override
    public boolean disconnected() {
      return peer.disconnected();
    }
  }

  private final Network network;
  private final Store store;
  private final StandbyGate gate;
  private final Map<Protocol, Receiver> receivers = new EnumMap<>(Protocol.class);

  public NeedsNetwork(Network network, Store store, StandbyGate gate) {
    this.network = network;
    this.store = store;
    this.gate = gate;
    network.listen(Protocol.NEEDS, this::receive);
  }

  /** The same peer, to which messages bear their needs. */
  public Peer bearing(Peer peer) {
    return new Bearer(gate, peer);
  }

  @Override
  public Peer peer(Address address) {
    return bearing(network.peer(address));
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {
    listenPlainly(protocol, (from, message) -> receiver.receive(bearing(from), message));
  }

  /** As {@link #listen}, for a receiver that chooses which of its answers bear their needs. */
  public void listenPlainly(Protocol protocol, Receiver receiver) {
    receivers.put(protocol, receiver);
    network.listen(protocol, receiver);
  }

  @Override
  public void onDisconnect(Consumer<Address> listener) {
    network.onDisconnect(listener);
  }

  private void receive(Peer from, Input message) {
    int region = message.readVarInt();
    LogVector needs = LogVector.read(message);
    if (!(receivers.get(message.readEnum(PROTOCOLS)) instanceof Receiver receiver)) {
      throw new Malformed("a message of that protocol bears no needs");
    }
    if (!gate.isAbroad(region) && store.shipping() instanceof Shipping shipping) {
      shipping.see(needs);
    }
    receiver.receive(from, message);
  }
}
