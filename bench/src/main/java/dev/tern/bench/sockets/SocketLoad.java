package dev.tern.bench.sockets;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One run: connect, warm up, measure, and read every account back. The half of the players that
 * reconnects has threads of its own, so that its work here does not make the other half late.
 */
public final class SocketLoad {
  private static final int WRONG_ANSWERS_SHOWN = 10;
  private static final int JOINING_AT_ONCE = 1000;
  private static final int READING_AT_ONCE = 250;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final SocketPlan plan;
  private final Consumer<String> say;
  private final List<PlayerGroup> groups = new ArrayList<>();
  private final AtomicLong wrongAnswers = new AtomicLong();
  private final AtomicLong droppedSockets = new AtomicLong();
  private volatile @Nullable Throwable lastTrouble;

  public SocketLoad(SocketPlan plan, Consumer<String> say) {
    this.plan = plan;
    this.say = say;
  }

  /**
   * Passes if every answer is right, no node drops a socket, and 99% of each window's calls take at
   * most 20 ms. From the storm on, only the players who stayed must be on time.
   */
  public boolean run() throws InterruptedException {
    EventLoopGroup threads =
        new MultiThreadIoEventLoopGroup(
            2 * plan.threads(),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    try {
      for (int i = 0; i < 2 * plan.threads(); i++) {
        groups.add(new PlayerGroup(threads.next(), this));
      }
      if (!connect()) {
        say.accept(
            "Only %d of %d players are connected, and nodes dropped %d sockets. The last error: %s"
                .formatted(connected(), plan.players(), droppedSockets.get(), lastTrouble));
        return false;
      }
      boolean complete = play() && readBack();
      boolean onTime = report();
      say.accept(
          "%d wrong answers, %d sockets dropped by nodes, %d calls never answered"
              .formatted(wrongAnswers.get(), droppedSockets.get(), sum(PlayerGroup::openCalls)));
      return complete && onTime && wrongAnswers.get() == 0 && droppedSockets.get() == 0;
    } finally {
      threads.shutdownGracefully(0, 10, TimeUnit.SECONDS).await();
    }
  }

  private boolean connect() throws InterruptedException {
    String run = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    for (int i = 0; i < plan.players(); i++) {
      int joined = i;
      if (i % JOINING_AT_ONCE == 0 && !await(() -> connected() >= joined - JOINING_AT_ONCE)) {
        return false;
      }
      int turn = i / plan.nodes().size();
      PlayerGroup group = groups.get(turn % groups.size());
      var account = new PlayerAccount(run + "-" + i);
      InetSocketAddress node = plan.nodes().get(i % plan.nodes().size());
      var player = new PlayerSocket(group, account, dialer(group, turn / groups.size()), node);
      group.loop().execute(() -> group.join(player));
    }
    return await(() -> connected() == plan.players());
  }

  private Bootstrap dialer(PlayerGroup group, int turn) {
    Bootstrap dialer = new Bootstrap().group(group.loop());
    dialer.channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
    // A socket ends with a reset, as when a balancer restarts, and leaves no port in use here.
    dialer.option(ChannelOption.SO_LINGER, 0);
    if (!plan.sources().isEmpty()) {
      dialer.localAddress(plan.sources().get(turn % plan.sources().size()), 0);
      if (Epoll.isAvailable()) {
        dialer.option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
      }
    }
    return dialer;
  }

  private boolean play() throws InterruptedException {
    long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(plan.warmUpS());
    say.accept(
        "%d players are connected; measuring from %s"
            .formatted(plan.players(), Instant.now().plusSeconds(plan.warmUpS())));
    groups.forEach(group -> group.loop().execute(() -> group.play(startNanos)));
    boolean back = true;
    if (plan.stormAtS() >= 0) {
      sleepUntil(startNanos, plan.stormAtS());
      long stormNanos = System.nanoTime();
      leavers().stream()
          .map(group -> group.loop().submit(group::reconnectAll))
          .toList()
          .forEach(closing -> closing.syncUninterruptibly());
      back = await(() -> connected() == plan.players());
      say.accept(
          "%d players were connected %.1f s after the storm began"
              .formatted(connected(), (System.nanoTime() - stormNanos) / 1e9));
    }
    sleepUntil(startNanos, plan.seconds() + 1);
    return await(() -> sum(PlayerGroup::openCalls) == 0) && back;
  }

  private boolean readBack() throws InterruptedException {
    boolean more = true;
    for (int from = 0; more; from += READING_AT_ONCE) {
      int first = from;
      more = sum(group -> group.readBack(first, READING_AT_ONCE) ? 1 : 0) > 0;
      if (!await(() -> sum(PlayerGroup::openCalls) == 0)) {
        return false;
      }
    }
    return true;
  }

  private boolean report() {
    boolean passed = true;
    for (int fromS = 0; fromS < plan.seconds(); fromS += CallWindow.SECONDS) {
      CallWindow judged = total(groups.subList(0, plan.threads()), fromS);
      CallWindow ofLeavers = total(leavers(), fromS);
      boolean stormed = plan.stormAtS() >= 0 && plan.stormAtS() < fromS + CallWindow.SECONDS;
      if (!stormed) {
        judged.add(ofLeavers);
      }
      passed &= judged.passed();
      say.accept(
          "%4d s %-11s %s%s"
              .formatted(
                  fromS, stormed ? "stayed" : "all", judged, judged.passed() ? "" : " MISSED"));
      if (stormed) {
        say.accept("       reconnected " + ofLeavers);
      }
    }
    return passed;
  }

  private static CallWindow total(List<PlayerGroup> some, int fromS) {
    CallWindow total = new CallWindow();
    for (PlayerGroup group : some) {
      Runnable add = () -> total.add(group.windows().get(fromS / CallWindow.SECONDS));
      group.loop().submit(add).syncUninterruptibly();
    }
    return total;
  }

  private List<PlayerGroup> leavers() {
    return groups.subList(plan.threads(), groups.size());
  }

  private int connected() {
    return sum(PlayerGroup::connectedPlayers);
  }

  private int sum(ToIntFunction<PlayerGroup> ofOne) {
    int sum = 0;
    for (PlayerGroup group : groups) {
      Callable<Integer> ask = () -> ofOne.applyAsInt(group);
      sum += group.loop().submit(ask).syncUninterruptibly().getNow();
    }
    return sum;
  }

  private static boolean await(BooleanSupplier done) throws InterruptedException {
    long beganNanos = System.nanoTime();
    while (!done.getAsBoolean()) {
      if (System.nanoTime() - beganNanos > PATIENCE.toNanos()) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }

  private static void sleepUntil(long startNanos, int seconds) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(seconds) - System.nanoTime());
  }

  SocketPlan plan() {
    return plan;
  }

  void wrong(String what) {
    if (wrongAnswers.incrementAndGet() <= WRONG_ANSWERS_SHOWN) {
      say.accept("WRONG: " + what);
    }
  }

  void dropped() {
    droppedSockets.incrementAndGet();
  }

  void noteTrouble(Throwable cause) {
    lastTrouble = cause;
  }
}
