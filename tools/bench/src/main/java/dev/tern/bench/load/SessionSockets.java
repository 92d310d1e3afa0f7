package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.bench.actors.BenchSingleRef;
import dev.tern.bench.actors.Stamp;
import dev.tern.bench.check.Observation;
import dev.tern.bench.players.PlayerClient;
import dev.tern.bench.score.TallyRecorder;
import dev.tern.bench.world.Sessions;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A lane's sessions as real players. Each has a socket from its login to its end, and watches its
 * own actor. Use it only on the lane's loop.
 */
final class SessionSockets {
  /** How fast the sessions that are online at the start connect, all lanes together. */
  static final int JOINING_A_SECOND = 250;

  private static final int SWEEP_MS = 500;
  private static final int WATCHED_BYTES = 16;

  /** A socket that is younger may not have had its first value yet. */
  private static final int CATCH_UP_MS = 5000;

  /** A socket that is older was there before the fault that is being looked at. */
  private static final int STAYED_MS = 15_000;

  /** A watch shows a single-instance actor, so it is held to the rule for those. */
  private static final int WATCH_RULE = 1;

  private final LoadClient lane;
  private final Sessions sessions;
  private final PlayerClient.Surroundings around;
  private final Int2ObjectOpenHashMap<Seat> seats = new Int2ObjectOpenHashMap<>();
  private volatile int watching;
  private final StayedCalls stayers;

  SessionSockets(LoadClient lane, PlayerClient.Surroundings around, IntPredicate isOwn) {
    this.lane = lane;
    this.around = around;
    this.stayers = new StayedCalls(lane);
    this.sessions = lane.stage().world().sessions();
    IntStream.range(0, sessions.size())
        .filter(it -> sessions.region(it) == lane.region() && sessions.isCalling(it, 0))
        .filter(isOwn)
        .forEach(it -> around.loop().scheduleMs(1000L * it / JOINING_A_SECOND, () -> seatOf(it)));
    sweep();
  }

  void call(TallyRecorder.Entry entry, int session, Request request, Consumer<Answer> listener) {
    Seat seat = seatOf(session);
    boolean stayed = seat.client.connectedForMs() > STAYED_MS;
    seat.client.call(request, stayed ? stayers.counting(entry, listener) : listener);
  }

  StayedCalls stayers() {
    return stayers;
  }

  /** How many were connected at the last look, and had a value. Any thread may ask. */
  int watching() {
    return watching;
  }

  /** Whether every watch shows the latest version that any call was told. */
  boolean upToDate() {
    return seats.values().stream().noneMatch(Seat::behind);
  }

  /** Judges the watches, and closes every socket. */
  void close() {
    for (Seat seat : List.copyOf(seats.values())) {
      if (seat.behind() && seat.client.connectedForMs() > CATCH_UP_MS) {
        seat.wrong("a watch stayed at version " + seat.version + " until the end of the drain");
      }
      seat.client.close();
    }
    seats.clear();
  }

  private Seat seatOf(int session) {
    Seat seat = seats.get(session);
    if (seat == null) {
      seat = new Seat(session);
      seats.put(session, seat);
    }
    return seat;
  }

  private void sweep() {
    long nowMs = around.loop().millis();
    // A logout is due at its session's end, and may not have been made yet.
    int endedMs = (int) lane.nowMs() - SWEEP_MS;
    int count = 0;
    for (var each = seats.values().iterator(); each.hasNext(); ) {
      Seat seat = each.next();
      seat.client.expire(nowMs);

      count += seat.version >= 0 && seat.client.connected() ? 1 : 0;
      if (sessions.hasEnded(seat.session, endedMs) && !seat.client.calling()) {
        seat.client.close();
        each.remove();
      }
    }
    watching = count;
    around.loop().scheduleMs(SWEEP_MS, this::sweep);
  }

  private final class Seat {
    final int session;
    final int player;
    final PlayerClient client;
    long version = -1;

    Seat(int session) {
      this.session = session;
      this.player = sessions.player(session);
      String key = lane.stage().roll().name(player);
      Request watched = BenchSingleRef.Requests.read(key, new byte[0], WATCHED_BYTES, 0);
      this.client = new PlayerClient(around, key, watched, this::pushed);
    }

    boolean behind() {
      return client.connected() && version < lane.stage().floors().of(player);
    }

    private void pushed(Answer value) {
      if (!(value instanceof Answer.Confirmed it
          && CallObserver.stampOf(it.result()) instanceof Stamp stamp)) {
        wrong("a watch was given " + value);
      } else if (stamp.version() < version) {
        wrong("a watch went back from version " + version + " to " + stamp.version());
      } else {
        version = stamp.version();
        lane.tell(new Observation.Read(player, version, stamp.chain(), Observation.NO_FLOOR));
      }
    }

    void wrong(String problem) {
      lane.tell(new Observation.Wrong(player, WATCH_RULE, problem));
    }
  }
}
