package dev.tern.transport;

import com.sun.management.ThreadMXBean;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.SecretRandom;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.NodeNetwork;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread, with its timers and its connections. Any thread may set it up and hand it tasks, but
 * only its own may call {@link Peer#send} or draw from {@link #random}.
 */
public final class Endpoint implements Loop, NodeNetwork, AutoCloseable {
  private static final String RETRIAL_THREAD = "tern-retrial";
  private static final Logger LOG = LoggerFactory.getLogger(Endpoint.class);
  private static final SecureRandom SEEDS = new SecureRandom();

  /**
   * The least time between two rounds of writes to other regions. It is little beside the 70 ms
   * that the nearest is away, and saves most of the writes here and the wake-ups there.
   */
  private static final long FAR_LINGER_NANOS = 10_000_000;

  /** The same, for writes that hold only {@linkplain Message#patient patient} messages. */
  private static final long PATIENT_LINGER_NANOS = 30_000_000;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** If the heap allows, above what a few healthy clients can have queued, which is 32 MiB each. */
  private static final long HOARD_BYTES =
      Math.clamp(HEAP_BYTES / 16, Math.min(96 << 20, HEAP_BYTES / 8), 512 << 20);

  private final BlockingWork blockingWork = new BlockingWork();
  private final SideThread sideThread = new SideThread();
  private final SideThread retrials = new SideThread(RETRIAL_THREAD, 1);
  private final Transport transport;
  private final int id;
  private final TurnLoop loop;
  private final BusyMeter busy = new BusyMeter();
  private final RandomGenerator random = new SecretRandom(newSeed());
  private final AtomicReferenceArray<Receiver> receivers =
      new AtomicReferenceArray<>(Protocol.values().length);
  private final List<Consumer<Address>> disconnectListeners = new CopyOnWriteArrayList<>();
  private final Map<Address, RemotePeer> remotePeers = new ConcurrentHashMap<>();
  private final Map<Integer, LocalPeer> localPeers = new ConcurrentHashMap<>();
  private final FlushScheduler near;
  private final HeldAnswers answers;
  private final FlushScheduler far = new FlushScheduler(this, FAR_LINGER_NANOS);
  private final FlushScheduler farAndPatient = new FlushScheduler(this, PATIENT_LINGER_NANOS);
  private final Set<Connection> connections = new HashSet<>();
  private final SlowClientBuffers hoard = new SlowClientBuffers(HOARD_BYTES);
  private final SubjectQuotas allowances = new SubjectQuotas();
  private final ClosePacer hangUps = new ClosePacer(this);

  private boolean sweeping;
  private volatile boolean closed;

  Endpoint(Transport transport, int id, long lingerNanos) {
    this.transport = transport;
    this.id = id;
    this.near = new FlushScheduler(this, lingerNanos);
    this.answers = new HeldAnswers(this, lingerNanos);
    this.loop =
        new TurnLoop(
            "tern-loop-" + id + (transport.isGuest() ? "-" + transport.settings().region() : ""),
            hangUps.around(transport.sockets().ioHandlers()),
            this::endTurn,
            answers::dozeEnded);
  }

  public int id() {
    return id;
  }

  /** Where others reach this endpoint. Only one of a listening transport has an address. */
  public Address address() {
    return transport.address(id);
  }

  /** Whether the calling thread is this endpoint's. */
  public boolean inLoop() {
    return loop.inEventLoop();
  }

  /** Computes something on this endpoint's thread, for another thread. */
  public <T> CompletableFuture<T> submit(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, loop);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Moves a channel to this thread, and runs {@code moved} before anything is read here. */
  public void adopt(Channel channel, Runnable moved) {
    if (channel.isRegistered()) {
      channel.deregister().addListener(_ -> register(channel, moved));
    } else {
      register(channel, moved);
    }
  }

  private void register(Channel channel, Runnable moved) {
    // A listener added after the registration could run a turn late.
    ChannelPromise registered = new DefaultChannelPromise(channel, loop);
    loop.register(
        registered.addListener(
            _ -> {
              if (registered.isSuccess()) {
                moved.run();
              }
            }));
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public double takeBusyShare() {
    return busy.takeShare();
  }

  @Override
  public double busyShare() {
    return busy.lastShare();
  }

  @Override
  public int lagMicros() {
    return transport.lagMicros.getAsInt();
  }

  @Override
  public long allocatedBytes() {
    return Threads.BEAN.getCurrentThreadAllocatedBytes();
  }

  @Override
  public long wallMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long wallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  private static byte[] newSeed() {
    byte[] seed = new byte[32];
    SEEDS.nextBytes(seed);
    return seed;
  }

  @Override
  public boolean offload(Object kind, Runnable work) {
    return blockingWork.start(kind, work);
  }

  @Override
  public void offloadSteps(BooleanSupplier step) {
    sideThread.start(step);
  }

  @Override
  public void offloadRetrial(BooleanSupplier step) {
    retrials.start(step);
  }

  public static boolean runsRetrials(Thread thread) {
    return thread.getName().equals(RETRIAL_THREAD);
  }

  /** Once the endpoint is closed, tasks are dropped, as a crash would drop them. */
  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("Endpoint {} is closed, and dropped a task", id);
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return schedule(delayNanos, delayNanos < TimerSlack.LOOSE_FROM_NANOS, task);
  }

  Timer schedule(long delayNanos, boolean exact, Runnable task) {
    Runnable guarded = () -> runGuarded(task);
    try {
      Future<?> timer =
          exact
              ? loop.scheduleExactly(guarded, delayNanos)
              : loop.schedule(guarded, delayNanos, TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }

  @Override
  public boolean doze(long nanos, long holdNanos) {
    answers.plan(holdNanos == 0 ? nanos() : nanos() + nanos + holdNanos);
    return loop.poller().doze(nanos);
  }

  @Override
  public void releaseAnswers() {
    answers.release();
  }

  /** Sets who is told how long each turn of the loop took. It is told on the loop. */
  public void onTurn(LongConsumer tookNanos) {
    execute(() -> loop.poller().turns.onTurn(tookNanos));
  }

  @Override
  public CutNumber cutNumber() {
    return transport.cutNumber;
  }

  @Override
  public Peer peer(Address address) {
    RemotePeer known = remotePeers.get(address);
    if (known != null) {
      return known;
    }
    return transport.isOwn(address)
        ? localPeer(address.endpoint())
        : remotePeers.computeIfAbsent(address, _ -> new RemotePeer(this, address));
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {
    if (!receivers.compareAndSet(protocol.ordinal(), null, receiver)) {
      throw new IllegalStateException("endpoint " + id + " has a receiver for " + protocol);
    }
  }

  @Override
  public void onDisconnect(Consumer<Address> listener) {
    disconnectListeners.add(listener);
  }

  /** Sends what is queued if the sockets take it at once, and ends the thread. */
  @Override
  public void close() {
    transport.forget(this);
    sideThread.close();
    retrials.close();
    Runnable finish =
        () -> {
          closed = true;
          List.of(near, far, farAndPatient).forEach(FlushScheduler::flush);
          answers.flush();
          loop.stop();
        };
    if (inLoop()) {
      finish.run();
    } else {
      execute(finish);
      loop.terminationFuture().awaitUninterruptibly(10, TimeUnit.SECONDS);
    }
  }

  /** Bounds what slow clients make this loop hold, on any port. */
  public SlowClientBuffers hoard() {
    return hoard;
  }

  /**
   * Says that a player's connection has brought a message. A loop that hears from many gathers
   * their messages into fewer turns. Pass what this last returned for the connection, or 0.
   */
  public long heardFromPlayer(long lastPeriod) {
    return loop.pace.heard(lastPeriod);
  }

  /** Says that this channel is a player's, whose hang-up may wait its turn among many. */
  public void paceHangUp(Channel channel) {
    hangUps.pace(channel);
  }

  public SubjectQuotas allowances() {
    return allowances;
  }

  void renewToken() {
    execute(() -> remotePeers.values().forEach(RemotePeer::renewToken));
  }

  Transport transport() {
    return transport;
  }

  DozingPoller poller() {
    return loop.poller();
  }

  EventLoop eventLoop() {
    return loop;
  }

  LocalPeer localPeer(int target) {
    return localPeers.computeIfAbsent(target, _ -> new LocalPeer(this, target));
  }

  /** Hands a message to its receiver. Only {@link Malformed} comes back out. */
  void deliver(Peer from, Protocol protocol, Input message) {
    Receiver receiver = receivers.get(protocol.ordinal());
    if (receiver == null || closed) {
      return;
    }
    try {
      receiver.receive(from, message);
    } catch (Malformed e) {
      throw e;
    } catch (RuntimeException | Error e) {
      LOG.error("The {} receiver failed on a message from {}. This is a bug.", protocol, from, e);
    }
  }

  void disconnected(Address address) {
    for (Consumer<Address> listener : disconnectListeners) {
      execute(() -> listener.accept(address));
    }
  }

  void sendAfterTurn(PackingPeer peer, boolean toOtherRegion) {
    (toOtherRegion ? far : near).add(peer);
  }

  void sendWithAnswers(PackingPeer client) {
    answers.add(client);
  }

  void sendAtLeisure(PackingPeer peer) {
    farAndPatient.add(peer);
  }

  /** Has a node's channel end any doze, unless that node is far away. */
  void wakeFor(Channel channel, String region) {
    if (!transport.settings().isFar(region)) {
      loop.poller().wakeFor(channel);
    }
  }

  /** Sweeps a connection until it closes. */
  void watch(Connection connection) {
    connections.add(connection);
    if (!sweeping) {
      sweeping = true;
      scheduleMs(Connection.SWEEP_MS, this::sweep);
    }
  }

  private void sweep() {
    connections.removeIf(connection -> !connection.isOpen());
    sweeping = !connections.isEmpty();
    if (sweeping) {
      scheduleMs(Connection.SWEEP_MS, this::sweep);
      long nowMs = millis();
      List.copyOf(connections).forEach(connection -> connection.sweep(nowMs));
    }
  }

  private void endTurn() {
    near.turnEnded();
    answers.turnEnded();
    far.turnEnded();
    farAndPatient.turnEnded();
  }

  /** Apart, so that a client does not load the JVM's management classes. */
  private static final class Threads {
    static final ThreadMXBean BEAN = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  }

  private void runGuarded(Runnable task) {
    if (closed) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("A task failed on endpoint {}. This is a bug.", id, e);
    }
  }
}
