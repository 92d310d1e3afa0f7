package dev.tern.testkit.shop;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.testkit.junit.SimulatedTern;
import java.util.List;
import org.junit.jupiter.api.Test;

/** "The test kit sees what runs. That catches the clock, static state, unseeded randomness." */
final class UnseenChanceTest {
  private final SimulatedTern tern =
      new SimulatedTern(List.of("virginia"), 1, 1, List.of(LotteryType.INSTANCE));

  @Test
  void chanceInOnCreateIsNamed() {
    LotteryRef.of(tern.in("virginia"), "weekly").reveal().join();

    assertThatThrownBy(tern::close).hasMessageContaining("Lottery.onCreate is not deterministic");
  }

  @Test
  void soIsChanceInALetter() {
    LotteryRef.of(tern.in("virginia"), "plain").drawAndPost().join();

    assertThatThrownBy(tern::close)
        .hasMessageContaining("Lottery.drawAndPost is not deterministic");
  }
}
