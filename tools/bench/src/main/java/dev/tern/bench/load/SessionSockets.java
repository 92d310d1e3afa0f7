package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.bench.actors.BenchRoomRef;
import dev.tern.bench.actors.BenchSingleRef;
import dev.tern.bench.actors.Stamp;
import dev.tern.bench.check.Observation;
import dev.tern.bench.players.PlayerClient;
import dev.tern.bench.score.TallyRecorder;
import dev.tern.bench.world.Sessions;
import dev.tern.bench.world.WorkloadModel;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A lane's sessions as real players. Each has a socket from its login to its end, watches its own
 * actor, and may be present in a room. Use it only on the lane's loop.
 */
final class SessionSockets {
  private static final int SWEEP_MS = 500;
  private static final int WATCHED_BYTES = 16;

  /** A lane that stood still for so long may have left its players' pings unanswered. */
  private static final int STALLED_MS = 3000;

  private static final int ASK_AGAIN_MS = 2000;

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
  private final PlayerCounts counts;
  private final int roomSize;
  private long sweptAtMs;
  private long unstalledSinceMs;

  SessionSockets(LoadClient lane, PlayerClient.Surroundings around, IntPredicate isOwn) {
    this.lane = lane;
    this.around = around;
    WorkloadModel world = lane.stage().world();
    this.counts = PlayerCounts.none(world.workload());
    this.roomSize = Objects.requireNonNull(world.workload().sockets()).roomSize();
    this.sessions = world.sessions();
    int[] first =
        IntStream.range(0, sessions.size())
            .filter(it -> sessions.region(it) == lane.region() && sessions.isCalling(it, 0))
            .filter(isOwn)
            .toArray();
    long joiningMs = Generator.joiningMs(world, lane.stage().part());
    for (int i = 0; i < first.length; i++) {
      int session = first[i];
      around.loop().scheduleMs(joiningMs * i / first.length, () -> seatOf(session));
    }
    sweptAtMs = around.loop().millis();
    unstalledSinceMs = sweptAtMs;
    sweep();
  }

  void call(TallyRecorder.Entry entry, int session, Request request, Consumer<Answer> listener) {
    Seat seat = seatOf(session);
    boolean stayed = seat.client.connectedForMs() > STAYED_MS;
    seat.client.call(request, stayed ? counting(entry, listener) : listener);
  }

  PlayerCounts counts() {
    return counts;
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
      if (!seat.seated() && seat.unbrokenMs() > RoomVisit.SETTLED_AFTER_MS) {
        seat.wrong("a player who watched his room was not present in it at the end");
      }
      seat.client.close();
    }
    seats.clear();
  }

  private Consumer<Answer> counting(TallyRecorder.Entry call, Consumer<Answer> listener) {
    int second = (int) (call.scheduledMs() / 1000);
    counts.stayedCalls()[second]++;
    boolean[] answered = {false};
    return answer -> {
      boolean served = answer instanceof Answer.Confirmed || answer instanceof Answer.Tentative;
      if (!answered[0] && served && lane.nowMs() - call.scheduledMs() <= call.limitMs()) {
        counts.stayedOnTime()[second]++;
      }
      answered[0] = true;
      listener.accept(answer);
    };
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
    // Not by the clock: a lane that is behind would seat a session again for its last calls.
    int endedMs = lane.playedMs() - 1;
    unstalledSinceMs = nowMs - sweptAtMs > STALLED_MS ? nowMs : unstalledSinceMs;
    sweptAtMs = nowMs;
    int count = 0;
    int missing = 0;
    for (var each = seats.values().iterator(); each.hasNext(); ) {
      Seat seat = each.next();
      seat.client.expire(nowMs);
      boolean served = seat.version >= 0 && seat.client.connected() && seat.seated();
      count += served ? 1 : 0;
      missing += seat.wasServed && !served ? 1 : 0;
      seat.wasServed |= served;
      if (sessions.hasEnded(seat.session, endedMs) && !seat.client.calling()) {
        seat.client.close();
        each.remove();
        around.loop().scheduleMs(RoomVisit.GONE_AFTER_MS, seat::checkGone);
      }
    }
    watching = count;
    int second = (int) Math.ceil(lane.nowMs() / 1000);
    if (second >= 0 && second < counts.served().length) {
      counts.served()[second] = count;
      counts.missing()[second] = Math.max(counts.missing()[second], missing);
    }
    around.loop().scheduleMs(SWEEP_MS, this::sweep);
  }

  private final class Seat {
    final int session;
    final int player;
    final PlayerClient client;
    final @Nullable RoomVisit visit;
    long version = -1;
    boolean wasServed;

    Seat(int session) {
      this.session = session;
      this.player = sessions.player(session);
      String key = lane.stage().roll().name(player);
      Request watched = BenchSingleRef.Requests.read(key, new byte[0], WATCHED_BYTES, 0);
      this.client = new PlayerClient(around, key);
      client.watch(watched, this::pushed);
      this.visit = roomSize == 0 ? null : new RoomVisit(this::wrong);
      if (visit instanceof RoomVisit it) {
        client.watch(attendance(), value -> it.pushed(value, unbrokenMs()));
      }
    }

    boolean seated() {
      return visit == null || visit.present();
    }

    long unbrokenMs() {
      long nowMs = around.loop().millis();
      return nowMs - sweptAtMs > STALLED_MS
          ? 0
          : Math.min(client.connectedForMs(), nowMs - unstalledSinceMs);
    }

    /** A call of that query makes nobody present. */
    void checkGone() {
      if (visit instanceof RoomVisit it) {
        long askedAtMs = (long) lane.nowMs();
        lane.ask(
            attendance(),
            answer -> {
              if (it.checkGone(answer, askedAtMs, lane.stage().world().workload().faults())) {
                counts
                    .leavesSeen()[
                    Math.clamp(askedAtMs / 1000, 0, counts.leavesSeen().length - 1)]++;
              } else {
                around.loop().scheduleMs(ASK_AGAIN_MS, this::checkGone);
              }
            });
      }
    }

    private Request attendance() {
      int rooms = Math.max(1, sessions.count(lane.region(), 0) / roomSize);
      String room = "room-" + lane.region() + "-" + sessions.rankInRegion(session) % rooms;
      return BenchRoomRef.Requests.attend(room, lane.stage().roll().name(player), session);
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
