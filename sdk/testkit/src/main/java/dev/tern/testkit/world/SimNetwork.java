package dev.tern.testkit.world;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AuthorizedConnection;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.NodeNetwork;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.standby.NeedsNetwork;
import dev.tern.testkit.history.LinkStall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Every connection in the world. Messages are really encoded, and keep their order within one
 * connection. Behind a cut, a connection either loses them or holds them until the cut heals.
 */
public final class SimNetwork {
  private static final long REDIAL_NANOS = 50 * World.MS;
  private static final long RETRANSMIT_NANOS = 200 * World.MS;
  private static final long SILENCE_CHECK_NANOS = 5000 * World.MS;
  private static final int MAX_HELD_MESSAGES = 500;

  private final World world;
  private final SimLinks links;
  private final Map<Address, Endpoint> endpoints = new HashMap<>();
  private final List<Endpoint> running = new ArrayList<>();
  private final List<LinkStall> stalls = new ArrayList<>();
  private final DuplicatedCalls revivals = new DuplicatedCalls();
  private final Output scratch = new Output(4096);
  private Predicate<Message> lost = _ -> false;
  private BiConsumer<SimProcess, Message> sendListener = (_, _) -> {};
  private BiConsumer<SimProcess, CallMessage.Call> callListener = (_, _) -> {};

  public SimNetwork(World world, SimLinks links) {
    this.world = world;
    this.links = links;
  }

  public List<LinkStall> stalls() {
    return stalls;
  }

  /** The calls that were delivered twice, and accepted in two epochs. */
  public List<CallMessage.Call> revivedCalls() {
    return revivals.calls();
  }

  /** Sets the one listener that is shown each message, and its sender, as it leaves. */
  public void onSend(BiConsumer<SimProcess, Message> listener) {
    sendListener = listener;
  }

  /** Loses every message of a protocol from now on, as if each had met a broken connection. */
  public void loseAll(Protocol protocol) {
    loseIf(it -> it.protocol() == protocol);
  }

  /** The same for any kind of message, in place of what was lost so far. */
  public void loseIf(Predicate<Message> test) {
    lost = test;
  }

  /** As {@link #onSend}, for calls alone. */
  public void onCall(BiConsumer<SimProcess, CallMessage.Call> listener) {
    callListener = listener;
  }

  /** Gives a loop of the process its network, and the address to it. */
  public Endpoint bind(SimProcess process, Address address) {
    Endpoint endpoint = new Endpoint(process, address);
    Endpoint earlier = endpoints.put(address, endpoint);
    if (earlier != null) {
      hangUp(earlier.process);
    }
    running.add(endpoint);
    return endpoint;
  }

  /** Does what the kernel does for a dead process: breaks its connections and declines new ones. */
  public void hangUp(SimProcess process) {
    for (Endpoint endpoint : running) {
      if (endpoint.process == process) {
        endpoint.declining = true;
        List.copyOf(endpoint.accepted).forEach(Connection::sever);
      }
    }
    running.removeIf(endpoint -> endpoint.declining);
  }

  /** One loop's network. */
  public final class Endpoint implements NodeNetwork {
    private final SimProcess process;
    private final Address address;
    private final Map<Protocol, Receiver> receivers = new EnumMap<>(Protocol.class);
    private final List<Consumer<Address>> disconnectListeners = new ArrayList<>();
    private final Map<Address, Peer> dialers = new HashMap<>();
    private final List<Connection> accepted = new ArrayList<>();
    private final Set<Address> sentTo = new HashSet<>();
    private @Nullable VerifiedToken pass;
    private @Nullable BiFunction<VerifiedToken, Peer, AuthorizedConnection> door;
    private boolean declining;
    private long messagesSent;
    private long bytesSent;

    private Endpoint(SimProcess process, Address address) {
      this.process = process;
      this.address = address;
    }

    @Override
    public CutNumber cutNumber() {
      return process.cutNumber();
    }

    @Override
    public Peer peer(Address other) {
      return dialers.computeIfAbsent(other, _ -> new Dialer(this, other));
    }

    @Override
    public void listen(Protocol protocol, Receiver receiver) {
      receivers.put(protocol, receiver);
    }

    @Override
    public void onDisconnect(Consumer<Address> listener) {
      disconnectListeners.add(listener);
    }

    /** Makes this a client's loop, whose later connections pass a node's door with this pass. */
    public void present(VerifiedToken shown) {
      pass = shown;
    }

    /** Screens the connections of clients that present a pass, as a real node's port does. */
    public void guard(Loop loop, AccessPolicy policy) {
      SubjectQuotas allowances = new SubjectQuotas();
      door = (shown, client) -> new AuthorizedConnection(loop, policy, allowances, shown, client);
    }

    /** What this loop has sent since it was last asked. */
    public Traffic takeTraffic() {
      Traffic traffic = new Traffic(messagesSent, bytesSent, sentTo.size());
      messagesSent = 0;
      bytesSent = 0;
      sentTo.clear();
      return traffic;
    }
  }

  /** Messages and bytes sent, and to how many different loops. */
  public record Traffic(long messages, long bytes, int peers) {}

  private final class Dialer implements Peer {
    final Endpoint from;
    final Address to;
    @Nullable Connection connection;
    long downUntilNanos;

    Dialer(Endpoint from, Address to) {
      this.from = from;
      this.to = to;
    }

    @Override
    public boolean send(Message message) {
      if (connection == null) {
        Endpoint target = endpoints.get(to);
        if (target == null || world.nanos() < downUntilNanos) {
          return false;
        }
        connection = new Connection(this, target);
        if (target.declining) {
          connection.sever();
        }
      }
      connection.outward.send(message);
      return true;
    }

    void disconnected(boolean declined) {
      connection = null;
      downUntilNanos = declined ? world.nanos() + REDIAL_NANOS : 0;
      from.disconnectListeners.forEach(listener -> listener.accept(to));
    }
  }

  private final class Connection {
    final Dialer dialer;
    final Endpoint target;
    final Direction outward;
    final Direction inward;
    final @Nullable AuthorizedConnection visit;
    final long distanceNanos;
    final boolean holdsBehindCuts = world.random().nextBoolean();
    boolean broken;

    Connection(Dialer dialer, Endpoint target) {
      this.dialer = dialer;
      this.target = target;
      this.outward = new Direction(this, dialer.from, target);
      this.inward = new Direction(this, target, dialer.from);
      this.visit =
          dialer.from.pass == null || target.door == null
              ? null
              : target.door.apply(dialer.from.pass, inward);
      this.distanceNanos = links.distanceNanos(dialer.from.process, target.process);
      target.accepted.add(this);
    }

    void sever() {
      if (!broken) {
        broken = true;
        target.accepted.remove(this);
        world.trace(
            () -> "connection " + dialer.from.address + " -> " + target.address + " breaks");
        tellDialer();
      }
    }

    private void tellDialer() {
      SimProcess process = dialer.from.process;
      if (links.passes(target.process, process)) {
        process.at(
            world.nanos() + links.delayNanos(distanceNanos),
            () -> dialer.disconnected(target.declining));
      } else {
        process.at(world.nanos() + RETRANSMIT_NANOS, this::tellDialer);
      }
    }
  }

  private record Packet(Protocol protocol, byte[] bytes, long cut) {}

  private final class Direction implements Peer {
    final Connection connection;
    final Endpoint from;
    final Endpoint to;
    final Queue<Packet> held = new ArrayDeque<>(0);
    long heldSinceMs;
    boolean losing;
    long lastSentNanos = -1;
    long lastArrivalNanos;

    Direction(Connection connection, Endpoint from, Endpoint to) {
      this.connection = connection;
      this.from = from;
      this.to = to;
    }

    @Override
    public boolean disconnected() {
      return connection.broken;
    }

    @Override
    public boolean send(Message message) {
      if (connection.broken) {
        return false;
      }
      Message plain = message instanceof NeedsNetwork.WithNeeds it ? it.message() : message;
      if (lost.test(plain)) {
        return true;
      }
      for (Message each : plain instanceof CallMessage it ? it.unpacked() : List.of(plain)) {
        revivals.sent(to.address, each);
        sendListener.accept(from.process, each);
        if (each instanceof CallMessage.Call call) {
          callListener.accept(from.process, call);
        }
      }
      message.write(scratch.truncate(0));
      if (scratch.size() > Limits.MESSAGE_BYTES) {
        throw new IllegalArgumentException("a message has " + scratch.size() + " bytes");
      }
      Packet packet = new Packet(message.protocol(), scratch.toBytes(), from.cutNumber().get());
      world.digest(Arrays.hashCode(packet.bytes));
      world.trace(
          () ->
              from.address
                  + " -> "
                  + to.address
                  + (links.passes(from.process, to.process) ? " " : " (cut) ")
                  + (packet.protocol == Protocol.SHARD
                      ? ShardEnvelope.read(new Input(packet.bytes))
                      : message));
      from.messagesSent++;
      from.bytesSent += packet.bytes.length;
      from.sentTo.add(to.address);
      // Only a cut loses a message. Once it has healed, new ones queue behind those still held.
      boolean passes = links.passes(from.process, to.process);
      if (held.isEmpty() && passes) {
        transmit(packet);
      } else if (connection.holdsBehindCuts
          && (passes || (links.mayHoldBehindCuts() && held.size() < MAX_HELD_MESSAGES))) {
        held.add(packet);
        if (held.size() == 1) {
          heldSinceMs = world.millis();
          world.after(RETRANSMIT_NANOS, this::retransmit);
        }
      } else if (!passes && !losing) {
        losing = true;
        closeIfStillCut(world.millis());
      }
      return true;
    }

    /** Whether it holds messages or loses them, a connection that stays silent is closed. */
    private void closeIfStillCut(long sinceMs) {
      if (connection.broken || links.passes(from.process, to.process)) {
        losing = false;
      } else if (world.millis() - sinceMs > Network.LONGEST_SILENCE_MS) {
        connection.sever();
      } else {
        world.after(SILENCE_CHECK_NANOS, () -> closeIfStillCut(sinceMs));
      }
    }

    private void retransmit() {
      if (world.millis() - heldSinceMs > Network.LONGEST_SILENCE_MS) {
        world.count("network: silent connection closed");
        held.clear();
        connection.sever();
      } else if (links.passes(from.process, to.process)) {
        world.count("network: held messages delivered after a cut");
        held.forEach(this::transmit);
        held.clear();
      } else if (from.process.alive() && !connection.broken) {
        world.after(RETRANSMIT_NANOS, this::retransmit);
      }
    }

    private void transmit(Packet packet) {
      // The messages of one turn travel together, as they do in a real write.
      if (from.process.nowNanos() != lastSentNanos) {
        lastSentNanos = from.process.nowNanos();
        lastArrivalNanos =
            Math.max(lastArrivalNanos, lastSentNanos + links.delayNanos(connection.distanceNanos));
      }
      lastArrivalNanos =
          links.transfer(connection.distanceNanos, packet.bytes.length, lastArrivalNanos);
      FaultRates mishaps = from.process == to.process ? FaultRates.NONE : links.mishaps();
      if (befalls(mishaps.stall(), "network: stalled")) {
        lastArrivalNanos += world.random().nextLong(1000 * World.MS);
        String region = from.process.region();
        stalls.add(
            new LinkStall(
                region.equals(to.process.region()) ? region : LinkStall.BETWEEN_REGIONS,
                world.nanos(),
                lastArrivalNanos));
      }
      if (befalls(mishaps.reset(), "network: connection reset")) {
        connection.sever();
        if (world.random().nextBoolean()) {
          return;
        }
        lastArrivalNanos += world.random().nextLong(1000 * World.MS);
      }
      if (befalls(mishaps.drop(), "network: dropped")) {
        return;
      }
      to.process.at(lastArrivalNanos, () -> deliver(packet));
      if (befalls(mishaps.duplicate(), "network: duplicated")) {
        long firstNanos = lastArrivalNanos;
        long laterNanos = world.random().nextLong(1000 * World.MS);
        revivals.duplicate(
            from.address,
            packet.protocol,
            packet.bytes,
            () ->
                to.process.at(
                    Math.max(firstNanos, world.nanos()) + laterNanos, () -> deliver(packet)));
      }
    }

    private boolean befalls(double probability, String mishap) {
      if (!world.chance(probability)) {
        return false;
      }
      world.count(mishap);
      world.trace(() -> "  " + mishap);
      return true;
    }

    private void deliver(Packet packet) {
      to.cutNumber().raiseTo(packet.cut);
      Network.Receiver receiver = to.receivers.get(packet.protocol);
      if (receiver != null) {
        byte[] lent = packet.bytes.clone();
        if (this != connection.outward || connection.visit == null) {
          receiver.receive(
              this == connection.outward ? connection.inward : connection.outward, new Input(lent));
        } else if (connection.visit.screen(packet.protocol, new Input(lent))
            instanceof Input screened) {
          receiver.receive(connection.visit, screened);
        }
        // The bytes are valid only during the call. A receiver that kept them now holds rubbish.
        Arrays.fill(lent, (byte) 0xDB);
      }
    }
  }
}
