package dev.tern.core.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whom others' stops hold back, and for how long. */
final class StopThrottleTest {
  private static final ActorId TABLE = ActorId.of(1, "t");
  private static final int MOVE = 7;

  private final StopThrottle throttle = new StopThrottle();

  @Test
  void aFewPlayersHoldNobodyBack() {
    for (int i = 0; i < 12; i++) {
      throttle.stopped("player " + i % 4, ActorId.of(1, "t" + i), MOVE, i);
    }

    assertThat(throttle.holdsBack("player ana", TABLE, MOVE, 12)).isFalse();
  }

  @Test
  void manyDoOnlyWhileTheirStopsComeInARow() {
    for (int i = 0; i < 5; i++) {
      throttle.stopped("player " + i, TABLE, MOVE, i);
    }
    assertThat(throttle.holdsBack("player ana", TABLE, MOVE, 50)).isTrue();
    assertThat(throttle.holdsBack("player ana", TABLE, MOVE + 1, 50)).isFalse();
    assertThat(throttle.holdsBack("player ana", TABLE, MOVE, 104)).isFalse();

    throttle.stopped("player 5", TABLE, MOVE, 2000);
    assertThat(throttle.holdsBack("player ana", TABLE, MOVE, 2000)).isFalse();
  }

  @Test
  void aServiceThatIsStoppedOnManyActorsHoldsBackOnlyItself() {
    for (int i = 0; i < 20; i++) {
      throttle.stopped("service shop", ActorId.of(1, "t" + i), MOVE, i);
    }

    assertThat(throttle.holdsBack("service shop", TABLE, MOVE, 20)).isTrue();
    assertThat(throttle.holdsBack("player ana", TABLE, MOVE, 20)).isFalse();
  }

  @Test
  void theWideBansThatAnEarlierReleaseStoredCloseNothing() {
    Ban ofOne = new Ban(1, "player eve", 1, MOVE, null, 0);
    Ban ofLeaks = new Ban(1, "the letters of any player", 1, MOVE, null, 0);
    List<Ban> stored =
        List.of(
            ofOne,
            new Ban(1, "any player", 1, MOVE, "t", 0),
            new Ban(1, "service shop", 1, MOVE, null, 0),
            ofLeaks);
    StopReportLog log = new StopReportLog();

    log.read(new Input(new Output().writeVarLong(0).writeList(stored, Ban::write).toBytes()));

    assertThat(log.bans()).containsExactly(ofOne, ofLeaks);
  }
}
