package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop and its network. Messages really are encoded, and are counted. */
final class FakeLoop implements Loop, Network {
  final Address address;
  final Set<Address> dialled = new LinkedHashSet<>();
  final Set<Address> sentTo = new LinkedHashSet<>();
  long messagesSent;
  long bytesSent;
  DoubleSupplier busyShare = () -> 0;
  int lagMicros;
  boolean dead;

  private final World world;
  private final long originMs;
  private final RandomGenerator wallClock;
  private final List<Consumer<Address>> disconnectListeners = new ArrayList<>();
  private Receiver receiver = (_, _) -> {};
  private long pausedUntilMs;

  private record Route(FakeLoop from, Address to) implements Peer {
    @Override
    public boolean send(Message message) {
      from.send(to, message);
      return true;
    }
  }

  FakeLoop(World world, Address address) {
    this.world = world;
    this.address = address;
    this.originMs = world.random.nextInt();
    this.wallClock = new SplittableRandom(originMs);
    world.loops.put(address, this);
  }

  boolean reaches(@Nullable Peer peer, Address to) {
    return new Route(this, to).equals(peer);
  }

  void pause(long ms) {
    pausedUntilMs = world.nowMs + ms;
  }

  void kill() {
    dead = true;
    world.loops.values().stream()
        .filter(other -> other.dialled.contains(address))
        .forEach(other -> other.refusedBy(address));
  }

  void post(long delayMs, Runnable task) {
    world.after(
        delayMs,
        () -> {
          if (world.nowMs < pausedUntilMs) {
            post(pausedUntilMs - world.nowMs, task);
          } else if (!dead) {
            task.run();
          }
        });
  }

  void refusedBy(Address other) {
    if (!world.cut.test(other, address)) {
      post(
          world.latencyMs(other, address),
          () -> disconnectListeners.forEach(listener -> listener.accept(other)));
    }
  }

  private void send(Address to, Message message) {
    Output out = new Output();
    message.write(out);
    sentTo.add(to);
    messagesSent++;
    bytesSent += out.size();
    FakeLoop target = world.loops.get(to);
    if (target == null || target.dead) {
      refusedBy(to);
    } else if (!world.cut.test(address, to)) {
      target.post(
          world.latencyMs(address, to),
          () -> target.receiver.receive(new Route(target, address), new Input(out.toBytes())));
    }
  }

  @Override
  public long nanos() {
    return (originMs + world.nowMs) * 1_000_000;
  }

  /** It leaps by days at each reading, since membership passes it on and must not rely on it. */
  @Override
  public long wallMs() {
    return wallClock.nextLong(1_700_000_000_000L, 1_900_000_000_000L);
  }

  @Override
  public double takeBusyShare() {
    return busyShare.getAsDouble();
  }

  @Override
  public int lagMicros() {
    return lagMicros;
  }

  @Override
  public RandomGenerator random() {
    return world.random;
  }

  @Override
  public void execute(Runnable task) {
    post(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    boolean[] cancelled = {false};
    post(
        delayNanos / 1_000_000,
        () -> {
          if (!cancelled[0]) {
            task.run();
          }
        });
    return () -> cancelled[0] = true;
  }

  @Override
  public Peer peer(Address to) {
    dialled.add(to);
    return new Route(this, to);
  }

  @Override
  public void listen(Protocol protocol, Receiver listener) {
    receiver = listener;
  }

  @Override
  public void onDisconnect(Consumer<Address> listener) {
    disconnectListeners.add(listener);
  }
}
