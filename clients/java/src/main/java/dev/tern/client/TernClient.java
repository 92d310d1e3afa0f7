package dev.tern.client;

import dev.tern.api.Invalid;
import dev.tern.api.Tern;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.Trace;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.access.SubjectCallIds;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.RemoteRoutes;
import dev.tern.core.cluster.Routes;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Protocol;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Tls;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A connection to one region of a cluster. Any number of threads may share it. Listeners run on its
 * one thread and must not block; only a call that is refused before it gets there is answered on
 * the thread that made it.
 *
 * {@snippet :
 * try (TernClient tern = TernClient.connect("10.0.0.1:7000", "10.0.0.2:7000")) {
 *   long left = PlayerRef.of(tern, "ana").spend(30).join();
 * }
 * }
 */
public final class TernClient implements Tern, AutoCloseable {
  /** The answer for a receipt whose verdict is no longer kept. Asking again will not change it. */
  public static final Answer RECEIPT_EXPIRED = new Answer.InDoubt(UpdateReceipt.EXPIRED.reason());

  private static final int MAX_HANDED_OVER = 1 << 20;
  private static final SecureRandom KEYS = new SecureRandom();
  private static final Answer CLOSED =
      new Answer.Refused(Answer.Cause.NOT_OWNER, "this client is closed; connect another");
  private static final Answer BEHIND =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "this client's thread is behind; call more slowly");

  private final Transport transport;
  private final Endpoint endpoint;
  private final Routes routes;
  private final TokenSubject holder;
  private final Supplier<@Nullable String> traceparent;
  private final Caller caller;
  private final CompletableFuture<Boolean> routed = new CompletableFuture<>();
  private final InDoubtKeys doubts = new InDoubtKeys();
  private final AtomicInteger handedOver = new AtomicInteger();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final StateReader states;
  private final DeadlockBreaker deadlocks;

  /** Set once a node has said whom the token stands for, before any call is made. */
  private volatile SubjectCallIds scope = new SubjectCallIds("");

  private volatile int birthRegion;
  private volatile Topology topology = Topology.EMPTY;

  private TernClient(
      Transport transport,
      Endpoint endpoint,
      Routes routes,
      CallerSettings settings,
      TokenSubject holder,
      Supplier<@Nullable String> traceparent) {
    this.holder = holder;
    this.traceparent = traceparent;
    this.transport = transport;
    this.endpoint = endpoint;
    this.routes = routes;
    this.deadlocks = new DeadlockBreaker(endpoint::execute, Duration.ofSeconds(1));
    this.caller = new Caller(endpoint, endpoint, routes, settings);
    this.states = new StateReader(this::callForStates);
    endpoint.listen(Protocol.CALL, (_, message) -> receive(CallMessage.read(message)));
    routes.onChange(this::routesChanged);
  }

  /** Connects, with default settings, through any of the nodes given as {@code host:port}. */
  public static TernClient connect(String... seeds) {
    return builder().seeds(seeds).connect();
  }

  public static Builder builder() {
    return new Builder();
  }

  @Override
  public void call(Request asked, Consumer<Answer> given) {
    Request request = asked.withTrace(Trace.parse(traceparent.get()));
    Consumer<Answer> listener = labelling(given);
    BooleanSupplier doubted =
        request.idempotencyKey() == null ? InDoubtKeys.NEVER : deadlocks.failuresFromNow();
    // A call from the client's own thread must not pass one that another thread made before it.
    if (endpoint.inLoop() && handedOver.get() == 0 && !closed.get()) {
      start(request, doubted, listener);
    } else {
      handOver(() -> start(request, doubted, listener), doubts.observing(request, listener));
    }
  }

  private void start(Request request, BooleanSupplier doubted, Consumer<Answer> listener) {
    if (request.idempotencyKey() == null) {
      caller.call(request, listener);
    } else {
      long dateMs = routes.dateMs(endpoint.millis());
      caller.call(
          doubts.dated(request, dateMs), doubts.observing(request, dateMs, doubted, listener));
    }
  }

  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    askAfter(receipt, listener, caller::inquire);
  }

  private void askAfter(
      String receipt, Consumer<Answer> given, BiConsumer<String, Consumer<Answer>> asking) {
    Objects.requireNonNull(receipt, "a receipt cannot be null");
    // That the question was refused, or came too late, says nothing of the update.
    Consumer<Answer> listener =
        answer ->
            given.accept(
                switch (answer) {
                  case Answer.Refused it -> new Answer.InDoubt(it.reason());
                  case Answer.Invalid it when it.equals(UpdateReceipt.EXPIRED) -> RECEIPT_EXPIRED;
                  case Answer.Invalid it when it.flaw() == Answer.Flaw.UNAUTHENTICATED ->
                      new Answer.InDoubt(it.reason());
                  default -> answer;
                });
    handOver(
        () -> {
          try {
            asking.accept(scope.own(receipt).token(), labelling(listener));
          } catch (Invalid e) {
            listener.accept(e.answer());
          }
        },
        listener);
  }

  private Consumer<Answer> labelling(Consumer<Answer> listener) {
    return scope.isShared() ? listener : answer -> listener.accept(scope.labelled(answer));
  }

  /**
   * Goes on under a newer token. Call it before the last one expires.
   *
   * @throws IllegalArgumentException if it names another subject, to whom this client's ids and
   *     receipts mean nothing
   */
  public void renewToken(String token) {
    if (!holder.equals(TokenSubject.of(token))) {
      throw new IllegalArgumentException(
          "the token names another subject, or none; use a client for each subject");
    }
    transport.present(token);
  }

  /** As {@link #inquire}, except that a tentative answer is followed by the verdict. */
  public void follow(String receipt, Consumer<Answer> listener) {
    askAfter(receipt, listener, caller::follow);
  }

  @Override
  public Runnable watch(Request query, Consumer<Answer> listener) {
    return watch(query, Duration.ZERO, listener);
  }

  @Override
  public Runnable watch(Request query, Duration every, Consumer<Answer> listener) {
    CompletableFuture<Runnable> started = new CompletableFuture<>();
    handOver(() -> started.complete(caller.watch(query, every, listener)), listener);
    return () -> {
      if (!closed.get()) {
        var _ = started.thenAccept(endpoint::execute);
      }
    };
  }

  @Override
  public String mintKey() {
    return ActorId.mintKey(birthRegion, KEYS);
  }

  @Override
  public <T> CompletableFuture<T> newFuture() {
    CompletableFuture<T> future = new ClientFuture<>(endpoint);
    if (!closed.get()) {
      deadlocks.add(future);
    }
    return future;
  }

  /** An operator's view of a type's actors, such as {@code PlayerType.INSTANCE}. */
  public <A> StoredActors<A> stored(ActorType<A> type) {
    return new StoredActors<>(type, states, () -> topology);
  }

  /** The client's thread. Calls from its tasks and timers need no hand-over, unless others wait. */
  public Loop loop() {
    return endpoint;
  }

  /** The caller behind this client, to be used only on {@link #loop}. */
  public Caller caller() {
    return caller;
  }

  /** What this client knows of its region, to be used only on {@link #loop}. */
  public Routes routes() {
    return routes;
  }

  /** Answers every open call as refused or in doubt, and ends the thread. */
  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      CompletableFuture<Boolean> answered = new CompletableFuture<>();
      endpoint.execute(() -> answerAll(answered));
      if (endpoint.inLoop()) {
        var _ = answered.thenRun(transport::close);
      } else {
        answered.completeOnTimeout(false, 10, TimeUnit.SECONDS).join();
        transport.close();
      }
    }
  }

  private void answerAll(CompletableFuture<Boolean> answered) {
    if (handedOver.get() > 0) {
      endpoint.scheduleMs(1, () -> answerAll(answered));
    } else {
      caller.close();
      endpoint.execute(() -> answered.complete(true));
    }
  }

  private void handOver(Runnable call, Consumer<Answer> listener) {
    // Counted before the look at "closed", so that closing waits for this call or else refuses it.
    if (handedOver.incrementAndGet() > MAX_HANDED_OVER || closed.get()) {
      handedOver.decrementAndGet();
      listener.accept(closed.get() ? CLOSED : BEHIND);
      return;
    }
    endpoint.execute(
        () -> {
          handedOver.decrementAndGet();
          call.run();
        });
  }

  /** Goes through a future of this client's, so that a wait on its own thread is broken. */
  private void callForStates(Request call, Consumer<Answer> then) {
    CompletableFuture<Answer> answer = newFuture();
    var _ = answer.exceptionally(it -> new Answer.InDoubt(ClientFuture.WAITED)).thenAccept(then);
    handOver(() -> caller.callOnce(call, false, answer::complete), answer::complete);
  }

  private void receive(CallMessage message) {
    if (message instanceof CallMessage.Limited) {
      caller.paceUpkeep();
    } else {
      caller.receive(message);
    }
  }

  private void routesChanged() {
    topology = routes.topology();
    birthRegion = Caller.birthRegion(routes.region(), routes.topology());
    if (!routed.isDone()
        && birthRegion != 0
        && IntStream.range(0, Limits.SHARDS).anyMatch(shard -> routes.owner(shard) != null)) {
      routed.complete(true);
    }
  }

  /** The settings of a client. Only the seeds have no default. */
  public static final class Builder {
    private final List<Address> seeds = new ArrayList<>();
    private String cluster = "tern";
    private CallerSettings settings = CallerSettings.defaults();
    // In an echo at 130,000 messages a second, 1 ms cut their CPU from about 3 µs each to 0.67.
    // Off, since it added 0.5 ms to the median round trip. Turn it on in a client that makes
    // thousands of calls a second. See journal/transport.md.
    private Duration linger = Duration.ZERO;
    private @Nullable Supplier<Tls> tls;
    private String token = "";
    private UnaryOperator<Routes> routing = UnaryOperator.identity();
    // Joins calls to the application's traces. Off, since only the application knows its current
    // trace; what a traced call costs was not measured. Set it if the nodes send spans to a
    // collector. See journal/sight.md.
    private Supplier<@Nullable String> traceparent = () -> null;
    private Duration connectTimeout = Duration.ofSeconds(30);

    private Builder() {}

    /**
     * Adds nodes of one region, each as {@code host:port}. One that is up is enough. A region that
     * has been promoted onto another's machines needs its name too, as {@code region/host:port}.
     */
    public Builder seeds(String... hostsAndPorts) {
      for (String seed : hostsAndPorts) {
        int colon = seed.lastIndexOf(':');
        int slash = seed.indexOf('/');
        if (colon < slash + 2 || !seed.substring(colon + 1).matches("[0-9]{1,5}")) {
          throw new IllegalArgumentException(
              "the seed \"" + seed + "\" is not of the form host:port");
        }
        seeds.add(
            new Address(
                seed.substring(0, Math.max(0, slash)),
                seed.substring(slash + 1, colon),
                Integer.parseInt(seed.substring(colon + 1)),
                0));
      }
      return this;
    }

    /** Adds hosts of one region. */
    public Builder seeds(List<Address> hosts) {
      seeds.addAll(hosts);
      return this;
    }

    /** For tests of the cluster: changes what the client believes of who hosts each shard. */
    public Builder routing(UnaryOperator<Routes> change) {
      routing = change;
      return this;
    }

    /** The name that the nodes were configured with. */
    public Builder cluster(String name) {
      cluster = name;
      return this;
    }

    /**
     * Connects by TLS, as whoever the token names.
     *
     * @param authority the PEM file of the authority that signed the nodes' certificates. Each new
     *     connection goes by what it holds then.
     */
    public Builder credentials(Path authority, String signedToken) {
      tls = Tls.ofClientFollowing(authority);
      token = signedToken;
      return this;
    }

    public Builder settings(CallerSettings other) {
      settings = other;
      return this;
    }

    /**
     * The least time between two rounds of sending. Under load, a millisecond or two packs many
     * calls into each message and saves CPU at both ends. A lone call still leaves at once.
     */
    public Builder linger(Duration time) {
      linger = time;
      return this;
    }

    /**
     * Joins calls to the application's traces. The supplier is asked at each call, on the calling
     * thread, for the current W3C {@code traceparent}, or null.
     */
    public Builder tracing(Supplier<@Nullable String> current) {
      traceparent = current;
      return this;
    }

    public Builder connectTimeout(Duration time) {
      connectTimeout = time;
      return this;
    }

    /**
     * Waits until a node has said who owns the region's shards.
     *
     * @throws UncheckedIOException if none does in time, or if every seed refuses this client
     */
    public TernClient connect() {
      if (seeds.isEmpty()) {
        throw new IllegalStateException("give at least one seed, as host:port");
      }
      Transport transport =
          Transport.client(
              TransportSettings.of(cluster, seeds.getFirst().region()).asClient().withTls(tls));
      transport.present(token);
      CompletableFuture<String> refused = refusalByAll(transport);
      try {
        TokenSubject holder = TokenSubject.of(token);
        Endpoint endpoint = transport.endpoint(0, linger.toNanos());
        TernClient client =
            endpoint
                .submit(
                    () ->
                        new TernClient(
                            transport,
                            endpoint,
                            routing.apply(new RemoteRoutes(endpoint, endpoint, seeds)),
                            settings,
                            holder,
                            traceparent))
                .join();
        client.routed.completeOnTimeout(false, connectTimeout.toMillis(), TimeUnit.MILLISECONDS);
        CompletableFuture.anyOf(client.routed, refused).join();
        if (client.routed.getNow(false)) {
          client.scope = new SubjectCallIds(transport.subject());
          return client;
        }
        if (refused.isDone()) {
          throw new UncheckedIOException(
              new IOException("the cluster refused this client: " + refused.join()));
        }
        throw new UncheckedIOException(
            new IOException(
                "no node of cluster \"%s\" answered at %s within %d ms; check that one is up, and that this is its Tern port and not its HTTP port"
                    .formatted(
                        cluster,
                        seeds.stream().map(seed -> seed.host() + ":" + seed.port()).toList(),
                        connectTimeout.toMillis())));
      } catch (RuntimeException e) {
        transport.close();
        throw e;
      }
    }

    /** Completes, with the last reason, once no seed is left that might yet take this client. */
    private CompletableFuture<String> refusalByAll(Transport transport) {
      CompletableFuture<String> refused = new CompletableFuture<>();
      Set<Address> untried = new HashSet<>(seeds);
      transport.onRefusal(
          (address, reason) -> {
            if (untried.remove(address) && untried.isEmpty()) {
              refused.complete(reason);
            }
          });
      return refused;
    }
  }
}
