package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A loop on a thread of its own, with a network of one protocol that never leaves that thread. */
final class PrivateLoop implements Loop, AutoCloseable {
  private final ScheduledThreadPoolExecutor thread;
  private final Map<Address, Network.Receiver> receivers = new HashMap<>();

  PrivateLoop(String name) {
    thread =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name(name).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  Network network(Address self) {
    return new Network() {
      @Override
      public Peer peer(Address other) {
        return link(self, other);
      }

      @Override
      public void listen(Protocol protocol, Receiver receiver) {
        receivers.put(self, receiver);
      }

      @Override
      public void onDisconnect(Consumer<Address> listener) {}
    };
  }

  private Peer link(Address from, Address to) {
    return message -> {
      Output out = new Output();
      message.write(out);
      execute(
          () -> {
            if (receivers.get(to) instanceof Network.Receiver receiver) {
              receiver.receive(link(to, from), new Input(out.toBytes()));
            }
          });
      return true;
    };
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Future<?> due = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    return () -> due.cancel(false);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
