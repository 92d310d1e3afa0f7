package dev.tern.testkit.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Refused;
import dev.tern.api.Tentative;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class SimulatedTernTest {
  @TernTest
  void aCutOffRegionIsTentativeForOneKindOfActorAndRefusedForTheOther(SimulatedTern tern) {
    DiceRef.of(tern.in("virginia"), "d").roll().join();
    SingleProbeRef.of(tern.in("virginia"), "s").append(1, 0).join();
    DiceRef dice = DiceRef.of(tern.in("sydney"), "d");
    dice.last().join();

    tern.cutOff("sydney");
    Tentative<Long> roll = dice.tentatively().roll().join();
    tern.advance(Duration.ofMinutes(5));

    assertThat(roll.verdict()).isNotDone();
    assertThatThrownBy(SingleProbeRef.of(tern.in("sydney"), "s").look()::join)
        .hasCauseInstanceOf(Refused.class);
    assertThatThrownBy(roll.verdict()::join).hasMessageContaining("heal() first");

    tern.heal();
    assertThat(roll.verdict().join().result()).isEqualTo(roll.result());
    assertThat(tern.elapsed()).isGreaterThan(Duration.ofMinutes(6));
  }

  @TernTest(nodes = 1)
  void aMarkedUpdateIsConfirmedOnceThereAreStandbys(SimulatedTern tern) {
    CoinJarRef purse = CoinJarRef.of(tern.in("virginia"), "p");
    assertThatThrownBy(purse.buy(1)::join).hasMessageContaining("has no standby");

    tern.startStandbys();
    purse.buy(2).join();

    assertThat(purse.tags().join()).containsExactly(2);
  }

  @TernTest(regions = "virginia")
  void stateOutlivesPausesAndTheCrashOfEveryNode(SimulatedTern tern) {
    SingleProbeRef probe = SingleProbeRef.of(tern.in("virginia"), "s");
    tern.await(CompletableFuture.allOf(probe.append(1, 0), probe.append(2, 0)));

    tern.pause("virginia", Duration.ofSeconds(3));
    assertThatThrownBy(probe.look()::join).hasCauseInstanceOf(Refused.class);
    tern.crash("virginia");
    tern.advance(Duration.ofSeconds(5));
    assertThatThrownBy(probe.look()::join).hasCauseInstanceOf(Refused.class);
    tern.restart("virginia");

    assertThat(probe.look().thenApply(it -> it.log().size()).join()).isEqualTo(2);
  }

  @TernTest(regions = "virginia", nodes = 1)
  void mistakesInATestAreExplained(SimulatedTern tern) {
    DiceRef dice = DiceRef.of(tern.in("virginia"), "d");

    assertThatThrownBy(() -> tern.in("oslo")).hasMessageContaining("the regions are [virginia]");
    assertThatThrownBy(() -> tern.crash("oslo")).hasMessageContaining("[virginia-1]");
    assertThatThrownBy(dice.roll().thenApply(_ -> dice.last().join())::join)
        .hasMessageContaining("block an event loop");
  }

  @Test
  void anUpdateThatIsNotDeterministicIsNamed() {
    assertFlagged(dice -> dice.rollByTheClock().join(), "Dice.rollByTheClock", "another state");
    assertFlagged(dice -> dice.countRolls().join(), "Dice.countRolls", "another result");
    assertFlagged(
        dice -> {
          Elsewhere.reset();
          dice.rollUnlessCounted().join();
          Elsewhere.count();
        },
        "Dice.rollUnlessCounted",
        "threw only once");
  }

  @Test
  void soIsAQueryThatChangesTheState() {
    assertFlagged(dice -> dice.peek().join(), "Dice.peek", "changed its actor's state");
  }

  private static void assertFlagged(Consumer<DiceRef> play, String... words) {
    SimulatedTern tern = new SimulatedTern(List.of("virginia"), 1, 1);
    play.accept(DiceRef.of(tern.in("virginia"), "d"));

    assertThatThrownBy(tern::close).hasMessageContainingAll(words);
  }
}
