package dev.tern.bench.load;

import dev.tern.api.Instances;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.bench.check.Checker;
import dev.tern.bench.check.Observation;
import dev.tern.bench.players.PlayerClient;
import dev.tern.bench.players.PlayerEntry;
import dev.tern.bench.score.TallyRecorder;
import dev.tern.bench.workload.Workload;
import dev.tern.client.TernClient;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.transport.Endpoint;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client and a share of one region's calls. It runs on the client's own loop, so a call costs
 * no hand-over between threads.
 */
final class LoadClient {
  private static final int FLUSH_EVERY_MS = 50;

  /**
   * A lane that is behind stops this often to read answers. It is more than the longest turn of
   * reading, or a lane that has many to read would never catch up.
   */
  private static final int MOST_MS_A_TURN = 50;

  /** Ids are a lane's number above a count of this many bits. */
  private static final int SERIAL_BITS = 40;

  private static final int LANE_BITS = 16;

  private final GeneratorContext stage;
  private final int region;
  private final int roundMs;
  private final RunClock clock;
  private final Checker.Feed feed;
  private final TallyRecorder scorecard;
  private final VisibilityProbes probes;
  private final ReceiptPoller inquiries;
  private final Arrivals arrivals;
  private final IntPredicate ownSessions;
  private final @Nullable PlayerEntry players;
  private volatile @Nullable SessionSockets sockets;
  private volatile @Nullable TernClient client;
  private volatile @Nullable RuntimeException failure;
  private volatile boolean drained;
  private double connectedMs = Double.POSITIVE_INFINITY;
  private double flushedMs;
  private int nextMs;
  private long open;

  /**
   * The lane makes the calls that have come due once in {@code roundMs}, and sends them together.
   */
  LoadClient(
      GeneratorContext stage,
      int region,
      int lane,
      int lanes,
      int roundMs,
      RunClock clock,
      Checker.Feed feed,
      @Nullable PlayerEntry players) {
    this.players = players;
    this.ownSessions = session -> players == null || session % lanes == lane;
    this.roundMs = roundMs;
    this.stage = stage;
    this.region = region;
    this.clock = clock;
    this.feed = feed;
    this.scorecard = new TallyRecorder(stage.rulebook(), region);
    this.probes = new VisibilityProbes(this);
    this.inquiries = new ReceiptPoller(this);
    this.arrivals =
        new Arrivals(
            stage,
            new CallFactory(this, ((long) region << LANE_BITS | lane) << SERIAL_BITS),
            region,
            lane,
            lanes);
  }

  /**
   * The workload's retries, and no bound that would have the client shed load in the cluster's
   * place.
   */
  CallerSettings settings() {
    Workload.Client it = stage.world().workload().client();
    return CallerSettings.defaults()
        .withRetries(it.timeoutMs(), it.retries(), it.backoffMs(), it.backoffJitter())
        .withBounds(Integer.MAX_VALUE, Integer.MAX_VALUE)
        .withObserver(this::attemptEnded);
  }

  /** Starts on the schedule. Calls that were due before now have failed for want of a region. */
  void start(TernClient connected) {
    connectedMs = clock.nowMs();
    client = connected;
    connected.loop().execute(this::connectPlayers);
    connected.loop().execute(this::turn);
  }

  private void connectPlayers() {
    if (players != null) {
      var around =
          new PlayerClient.Surroundings(
              (Endpoint) loop(), players, region, this::attemptEnded, this::fail);
      sockets = new SessionSockets(this, around, ownSessions);
    }
  }

  /** Whether this lane makes a session's calls. Only a socket ties a session to one lane. */
  boolean carries(int session) {
    return ownSessions.test(session);
  }

  Stream<PlayerCounts> playerCounts() {
    return Stream.ofNullable(sockets).map(SessionSockets::counts);
  }

  /** Makes a call that is not scored, through the lane's own client. */
  void ask(Request request, Consumer<Answer> listener) {
    Objects.requireNonNull(client).caller().call(request, listener);
  }

  int playersWatching() {
    return sockets instanceof SessionSockets it ? it.watching() : 0;
  }

  /** Whether every call has been made and has had its last answer. */
  boolean drained() {
    return drained || client == null;
  }

  /** Ends what is still open as in doubt. The lane belongs to the calling thread from here on. */
  void stop() {
    TernClient mine = client;
    if (mine == null) {
      play(stage.world().timeline().endMs());
    } else {
      CompletableFuture.runAsync(inquiries::abandonAll, mine.loop()::execute).join();
      if (sockets instanceof SessionSockets it) {
        CompletableFuture.runAsync(it::close, mine.loop()::execute).join();
      }
      mine.close();
    }
    if (failure != null) {
      throw new IllegalStateException("the generator failed, so the run proves nothing", failure);
    }
    if (mine != null && nextMs < stage.world().timeline().endMs()) {
      throw new IllegalStateException(
          "the generator fell so far behind that it never finished; lower the scale");
    }
    feed.flush();
  }

  void send(TallyRecorder.Entry entry, int session, Request request, Consumer<Answer> call) {
    if (entry.scheduledMs() < connectedMs) {
      forgo(entry, "the caller's region did not serve yet");
      return;
    }
    scorecard.offered(entry, clock.nowMs() - entry.scheduledMs());
    opened();
    if (sockets instanceof SessionSockets it) {
      it.call(entry, session, request, call);
    } else {
      Objects.requireNonNull(client).caller().call(request, call);
    }
  }

  /** Counts a call that could not be sent as failed. */
  void forgo(TallyRecorder.Entry entry, String reason) {
    scorecard.offered(entry, 0);
    scorecard.failed(reason);
  }

  /**
   * The client swallows what a listener throws, and an answer that is not checked must not pass.
   */
  void fail(RuntimeException cause) {
    failure = cause;
  }

  void tell(Observation observation) {
    feed.add(observation);
  }

  void opened() {
    open++;
  }

  void closed() {
    open--;
  }

  GeneratorContext stage() {
    return stage;
  }

  int region() {
    return region;
  }

  double nowMs() {
    return clock.nowMs();
  }

  /** Every call that was due before this time has been made. */
  int playedMs() {
    return nextMs;
  }

  Loop loop() {
    return Objects.requireNonNull(client).loop();
  }

  TallyRecorder scorecard() {
    return scorecard;
  }

  VisibilityProbes probes() {
    return probes;
  }

  ReceiptPoller inquiries() {
    return inquiries;
  }

  private void turn() {
    int endMs = stage.world().timeline().endMs();
    double nowMs = clock.nowMs();
    try {
      play(
          (int)
              Math.min(
                  nowMs,
                  Math.min(endMs, Math.max(nextMs, connectedMs) + roundMs + MOST_MS_A_TURN)));
    } catch (RuntimeException e) {
      failure = e;
      drained = true;
      return;
    }
    if (nowMs >= flushedMs + FLUSH_EVERY_MS) {
      flushedMs = nowMs;
      feed.flush();
    }
    drained =
        nextMs == endMs && open == 0 && (!(sockets instanceof SessionSockets it) || it.upToDate());
    double waitMs = nextMs == endMs ? FLUSH_EVERY_MS : nextMs + roundMs - clock.nowMs();
    loop().schedule((long) (Math.max(0, waitMs) * 1e6), this::turn);
  }

  private void play(int untilMs) {
    for (; nextMs < untilMs; nextMs++) {
      arrivals.play(nextMs);
      if (nextMs % 1000 == 0) {
        scorecard.sampleBacklogs(nextMs);
      }
    }
  }

  private void attemptEnded(
      Request request, Address host, long latencyNanos, @Nullable Answer answer) {
    if (request.method().type().instances() == Instances.SINGLE) {
      scorecard.attempted(
          host.host(), host.port(), latencyNanos / 1e6, answer != null, clock.nowMs());
    }
  }
}
