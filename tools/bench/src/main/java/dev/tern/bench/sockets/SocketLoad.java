package dev.tern.bench.sockets;

import dev.tern.bench.control.ControlWrites;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.run.LocalControl;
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
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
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
import java.util.stream.IntStream;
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
  private final List<URI> nodes;
  private final @Nullable Path controlFolder;
  private final NodeCpu cpu;
  private final Consumer<String> say;
  private final List<PlayerGroup> groups = new ArrayList<>();
  private final AtomicLong wrongAnswers = new AtomicLong();
  private final AtomicLong droppedSockets = new AtomicLong();
  private List<ControlWrites> controls = List.of();
  private volatile @Nullable Throwable lastTrouble;

  /**
   * @param nodes their HTTP ports. The CPU of all is counted, also of those that take no players.
   * @param controlFolder where the control is to sync, or null if the nodes' disk is not at hand
   */
  public SocketLoad(
      SocketPlan plan, List<URI> nodes, @Nullable Path controlFolder, Consumer<String> say) {
    this.plan = plan;
    this.nodes = nodes;
    this.controlFolder = controlFolder;
    this.cpu = new NodeCpu(nodes);
    this.say = say;
  }

  /**
   * Passes if every answer is right, no node drops a socket, and 99% of each window's calls take at
   * most 20 ms. From the storm on, only the players who stayed must be on time.
   */
  public boolean run() throws IOException, InterruptedException {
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
      int turn = i / plan.gateways();
      PlayerGroup group = groups.get(turn % groups.size());
      var account = new PlayerAccount(run + "-" + i);
      URI gateway = nodes.get(i % plan.gateways());
      var node = new InetSocketAddress(gateway.getHost(), gateway.getPort());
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

  private boolean play() throws IOException, InterruptedException {
    var clock = new RunClock(System.nanoTime() + TimeUnit.SECONDS.toNanos(plan.warmUpS()));
    say.accept(
        "%d players are connected; measuring from %s"
            .formatted(plan.players(), Instant.now().plusSeconds(plan.warmUpS())));
    groups.forEach(group -> group.loop().execute(() -> group.play(clock.startNanos())));
    try (LocalControl control =
        controlFolder == null ? null : new LocalControl(clock, plan.seconds(), controlFolder)) {
      cpu.start(clock, plan.seconds());
      boolean back = plan.stormAtS() < 0 || storm(clock);
      clock.sleepUntil((plan.seconds() + 1) * 1000.0);
      controls = control == null ? List.of() : control.await();
      return await(() -> sum(PlayerGroup::openCalls) == 0) && back;
    }
  }

  private boolean storm(RunClock clock) throws InterruptedException {
    clock.sleepUntil(plan.stormAtS() * 1000.0);
    leavers().stream()
        .map(group -> group.loop().submit(group::reconnectAll))
        .toList()
        .forEach(closing -> closing.syncUninterruptibly());
    boolean back = await(() -> connected() == plan.players());
    say.accept(
        "%d players were connected %.1f s after the storm began"
            .formatted(connected(), clock.nowMs() / 1000 - plan.stormAtS()));
    return back;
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
      reportBeside(fromS, judged.due() + (stormed ? ofLeavers.due() : 0));
    }
    return passed;
  }

  private void reportBeside(int fromS, long calls) {
    int toS = Math.min(plan.seconds(), fromS + CallWindow.SECONDS);
    for (ControlWrites control : controls) {
      CallWindow writes = new CallWindow();
      control
          .microsIn(IntStream.range(fromS, toS).boxed().toList())
          .forEach(
              micros -> {
                writes.fellDue();
                writes.ended(micros, false);
              });
      say.accept("       control     " + writes + (writes.passed() ? "" : " MISSED"));
    }
    double cpuS = cpu.secondsBetween(fromS, toS);
    say.accept(
        "       servers     %.2f cores, %.1f us a call"
            .formatted(cpuS / (toS - fromS), 1e6 * cpuS / calls));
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
