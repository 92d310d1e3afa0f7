package dev.tern.testkit.cookbook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A daily reminder is set before its time in a region that is cut off, and ordered after it. */
final class LateCalendarTest {
  private final SimulatedTern tern =
      new SimulatedTern(List.of("virginia", "sydney"), 1, 1, List.of(BelfryType.INSTANCE));
  private final BelfryRef home = BelfryRef.of(tern.in("virginia"), "b").withView(View.LATEST);
  private final BelfryRef abroad = BelfryRef.of(tern.in("sydney"), "b");
  private final LocalTime time;

  LateCalendarTest() {
    home.silence().join();
    abroad.silence().join();
    time = LocalTime.ofInstant(home.time().join().plusSeconds(5), ZoneOffset.UTC);
  }

  @AfterEach
  void close() {
    tern.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWasOnlySetAfterTheTimeDoesNotSkipIt(boolean thenCancelled) {
    setAbroadAndPassTheTime();
    home.strikeDailyAt(time).join();
    if (thenCancelled) {
      home.silence().join();
    }

    assertThat(strokesAfterARestartAndTheHealing()).isOne();
  }

  @Test
  void oneThatGaveWayToAPlainReminderDoesNotFireAgain() {
    home.strikeDailyAt(time).join();
    setAbroadAndPassTheTime();
    home.putOff().join();

    assertThat(strokesAfterARestartAndTheHealing()).isOne();
  }

  @Test
  void norOneThatGaveWayToAnotherHourWhichHasFiredToo() {
    home.strikeDailyAt(time).join();
    setAbroadAndPassTheTime();
    home.strikeDailyAt(time.plusSeconds(8)).join();
    tern.advance(Duration.ofSeconds(8));

    assertThat(strokesAfterARestartAndTheHealing()).isEqualTo(2);
  }

  @Test
  void norOneThatWasCancelledAndSetAndCancelledSince() {
    home.strikeDailyAt(time).join();
    setAbroadAndPassTheTime();
    home.silence().join();
    home.strikeDailyAt(time).join();
    home.silence().join();

    assertThat(strokesAfterARestartAndTheHealing()).isOne();
  }

  @Test
  void norAnyOfAThousandThatWereCancelled() {
    home.strikeEachBellOnceAt(1000, time).join();
    tern.cutOff("sydney");
    abroad.tentatively().strikeEachBellOnceAt(1000, time).join();
    tern.advance(Duration.ofSeconds(8));

    assertThat(strokesAfterARestartAndTheHealing()).isEqualTo(1000);
  }

  @Test
  void anUpdateThatCancelsAndSetsItBeforeTheAlarmHasRungSkipsNothing() {
    home.strikeDailyAt(time).join();
    tern.crash("virginia");
    tern.advance(Duration.ofSeconds(8));
    var login = home.silenceAndStrikeDailyAt(time);
    tern.restart("virginia");
    login.join();

    assertThat(strokesAfterARestartAndTheHealing()).isOne();
  }

  private void setAbroadAndPassTheTime() {
    tern.cutOff("sydney");
    abroad.tentatively().strikeDailyAt(time).join();
    tern.advance(Duration.ofSeconds(8));
  }

  private int strokesAfterARestartAndTheHealing() {
    tern.crash("virginia");
    tern.restart("virginia");
    tern.heal();
    tern.advance(Duration.ofSeconds(10));
    return home.strokes().join();
  }
}
