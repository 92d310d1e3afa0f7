package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.actors.BenchRoom;
import dev.tern.bench.actors.BenchRoomType;
import dev.tern.bench.workload.Fault;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Judges what one session's room says of its presence. Times are by the run's clock. */
final class RoomVisit {
  /** The promised 12 s, and one for the trips. */
  static final int GONE_AFTER_MS = 13_000;

  /** A leave that is told this long after a break cannot be of that break. */
  static final int SETTLED_AFTER_MS = 25_000;

  private final Consumer<String> wrong;
  private int turns;

  RoomVisit(Consumer<String> wrong) {
    this.wrong = wrong;
  }

  boolean present() {
    return BenchRoom.isPresent(turns);
  }

  /** {@code unbrokenMs} is for how long the player has had his socket, and answered its pings. */
  void pushed(Answer value, long unbrokenMs) {
    if (!(turnsIn(value) instanceof Integer now)) {
      wrong.accept("a watch of presence was given " + value);
    } else if (now < turns) {
      wrong.accept("joined and left did not take turns, or went back from " + turns + " to " + now);
    } else {
      if (now / 2 > turns / 2 && unbrokenMs > SETTLED_AFTER_MS) {
        wrong.accept("left ran for a player who had been connected for " + unbrokenMs + " ms");
      }
      turns = now;
    }
  }

  /**
   * Takes what the room said {@link #GONE_AFTER_MS} or more after the socket had closed. Returns
   * false if it must be asked again, since a fault or its recovery may have held the leave up.
   */
  boolean checkGone(Answer answer, long askedAtMs, List<Fault> faults) {
    if (!(turnsIn(answer) instanceof Integer now)) {
      return false;
    }
    if (now < turns) {
      wrong.accept("joined and left did not take turns, or went back from " + turns + " to " + now);
    } else if (BenchRoom.isPresent(now)) {
      if (faults.stream()
          .anyMatch(
              it -> it.startMs() <= askedAtMs && askedAtMs - GONE_AFTER_MS <= it.recoveredMs())) {
        return false;
      }
      wrong.accept("a player was still present " + GONE_AFTER_MS + " ms after he had gone");
    }
    return true;
  }

  private static @Nullable Integer turnsIn(Answer answer) {
    return answer instanceof Answer.Confirmed it && it.result() instanceof byte[] result
        ? BenchRoomType.ATTEND.decode(result)
        : null;
  }
}
