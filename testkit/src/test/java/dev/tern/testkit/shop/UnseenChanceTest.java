package dev.tern.testkit.shop;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.testkit.junit.SimulatedTern;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** "The test kit sees what runs. That catches the clock, static state, unseeded randomness." */
final class UnseenChanceTest {
  @Test
  @ExpectedToFail("U16")
  void chanceInOnCreateOrInALetterIsNamed() {
    SimulatedTern tern =
        new SimulatedTern(List.of("virginia"), 1, 1, List.of(LotteryType.INSTANCE));
    LotteryRef lottery = LotteryRef.of(tern.in("virginia"), "weekly");
    lottery.reveal().join();
    lottery.drawAndPost().join();

    assertThatThrownBy(tern::close).hasMessageContaining("is not deterministic");
  }
}
