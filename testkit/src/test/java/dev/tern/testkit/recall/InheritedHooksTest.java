package dev.tern.testkit.recall;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The hooks that look after inherited fields are inherited too, unless the compiler objects. */
final class InheritedHooksTest {
  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("virginia"), 3, 1, List.of(PunterType.INSTANCE, DragonType.INSTANCE));
  private final DragonRef dragon = DragonRef.of(tern.in("virginia"), "smaug");

  @Test
  @ExpectedToFail("D5")
  void onCreateRuns() {
    dragon.steal(70).join();

    assertThat(dragon.health().join()).isEqualTo(500);
  }

  @Test
  @ExpectedToFail("D5")
  void onLoadRuns() {
    dragon.steal(70).join();
    tern.advance(Duration.ofSeconds(1));

    assertThat(dragon.gold().join()).isEqualTo(70);
  }

  @Test
  @ExpectedToFail("D5")
  void onDeleteRuns() {
    dragon.steal(70).join();
    dragon.slay().join();
    tern.advance(Duration.ofSeconds(5));

    assertThat(PunterRef.of(tern.in("virginia"), "crown").gold().join()).isEqualTo(70);
  }
}
