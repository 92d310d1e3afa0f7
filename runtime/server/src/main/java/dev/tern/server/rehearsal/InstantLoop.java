package dev.tern.server.rehearsal;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A loop whose clock leaps to its next turn, and on which every message comes back to itself. */
final class InstantLoop implements Loop, Network, Peer {
  private static final long TURN_NANOS = 10_000;

  private record Turn(long atNanos, long serial, Runnable task) {}

  private final TreeSet<Turn> turns =
      new TreeSet<>(Comparator.comparingLong(Turn::atNanos).thenComparingLong(Turn::serial));
  private final Map<Protocol, Receiver> receivers = new EnumMap<>(Protocol.class);
  private final RandomGenerator random = new SplittableRandom(1);
  private final long startWallMs = System.currentTimeMillis();
  private long nowNanos;
  private long lastSerial;

  /** Returns whether the goal was met within so much of this loop's time. */
  boolean runUntil(BooleanSupplier goal, long limitMs) {
    long untilMs = millis() + limitMs;
    while (!goal.getAsBoolean() && millis() < untilMs && turns.pollFirst() instanceof Turn next) {
      nowNanos = Math.max(nowNanos + TURN_NANOS, next.atNanos());
      next.task().run();
    }
    return goal.getAsBoolean();
  }

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public long wallMs() {
    return startWallMs + millis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Turn turn = new Turn(nowNanos + delayNanos, ++lastSerial, task);
    turns.add(turn);
    return () -> turns.remove(turn);
  }

  @Override
  public Peer peer(Address address) {
    return this;
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {
    receivers.put(protocol, receiver);
  }

  @Override
  public void onDisconnect(Consumer<Address> listener) {}

  @Override
  public boolean send(Message message) {
    Output out = new Output();
    message.write(out);
    if (receivers.get(message.protocol()) instanceof Receiver receiver) {
      execute(() -> receiver.receive(this, new Input(out.toBytes())));
    }
    return true;
  }
}
