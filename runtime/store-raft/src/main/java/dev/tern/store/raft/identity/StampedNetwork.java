package dev.tern.store.raft.identity;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A network on which each message says whose it is. One from another cluster, or from another store
 * of this region's name, is dropped unread. Until this node knows its own store, all are.
 */
public final class StampedNetwork implements Network {
  private record Stamped(StoreIdentity own, Message content) implements Message {
    @Override
    public Protocol protocol() {
      return content.protocol();
    }

    @Override
    public void write(Output out) {
      out.writeLong(own.cluster().id()).writeString(own.fixed().region()).writeLong(own.id());
      content.write(out);
    }

    @Override
    public boolean patient() {
      return content.patient();
    }

    @Override
    public String toString() {
      return content.toString();
    }
  }

  private record StampingPeer(Peer peer, Supplier<@Nullable StoreIdentity> identity)
      implements Peer {
    @Override
    public boolean send(Message message) {
      return identity.get() instanceof StoreIdentity own && peer.send(new Stamped(own, message));
    }

    @Override
    public long lostThroughMs() {
      return peer.lostThroughMs();
    }

    @Override
    public String toString() {
      return peer.toString();
    }
  }

  private final Network network;
  private final Supplier<@Nullable StoreIdentity> identity;
  private final Consumer<Peer> onStranger;

  /**
   * @param onStranger hears who sent each message that is dropped
   */
  public StampedNetwork(
      Network network, Supplier<@Nullable StoreIdentity> identity, Consumer<Peer> onStranger) {
    this.onStranger = onStranger;
    this.network = network;
    this.identity = identity;
  }

  @Override
  public Peer peer(Address address) {
    return new StampingPeer(network.peer(address), identity);
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {
    network.listen(
        protocol,
        (from, message) -> {
          if (isOurs(message.readLong(), message.readString(), message.readLong())) {
            receiver.receive(new StampingPeer(from, identity), message);
          } else {
            onStranger.accept(from);
          }
        });
  }

  private boolean isOurs(long cluster, String region, long store) {
    return identity.get() instanceof StoreIdentity own
        && cluster == own.cluster().id()
        && (store == own.id() || !region.equals(own.fixed().region()));
  }

  @Override
  public void onDisconnect(Consumer<Address> listener) {
    network.onDisconnect(listener);
  }
}
