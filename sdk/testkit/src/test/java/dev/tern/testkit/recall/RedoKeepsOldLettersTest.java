package dev.tern.testkit.recall;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** "What an update asks for is saved with it": its state and its letters are of one run. */
final class RedoKeepsOldLettersTest {
  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("virginia"), 3, 1, List.of(PunterType.INSTANCE, PaymasterType.INSTANCE));
  private final PaymasterRef office = PaymasterRef.of(tern.in("virginia"), "office");

  @Test
  void anotherCallersRejectionDoesNotChangeWhoIsPaid() {
    assertThat(goldAfterPayingAll(true)).containsExactly(100L, 100L);
  }

  @Test
  void withNoRejectionEachIsPaidOnce() {
    assertThat(goldAfterPayingAll(false)).containsExactly(100L, 100L);
  }

  @Test
  void norWhatAQueryHasSeen() {
    forgetOneOfTwo();
    var seen = office.creditors();
    var _ = office.complain();
    tern.advance(Duration.ofSeconds(2));

    assertThat(office.creditors().join()).isEqualTo(seen.join());
  }

  @Test
  void aRejectionIsTrueOfTheStateThatIsSaved() {
    forgetOneOfTwo();
    var closed = office.close();
    tern.advance(Duration.ofSeconds(2));

    assertThat(closed.exceptionNow()).hasMessage("it owes " + office.creditors().join());
  }

  private void forgetOneOfTwo() {
    office.debts().join();
    var _ = office.owe(List.of("ana", "zoe"));
    var _ = office.forgetOne();
  }

  private List<Long> goldAfterPayingAll(boolean withRejection) {
    List<String> players = List.of("ana", "zoe");
    office.debts().join();
    var _ = office.owe(players);
    var _ = office.payOne();
    if (withRejection) {
      var _ = office.complain();
    }
    tern.advance(Duration.ofSeconds(2));
    for (int i = 0; i < players.size(); i++) {
      office.payOne().join();
    }
    tern.advance(Duration.ofSeconds(5));

    assertThat(office.debts().join()).isZero();
    return players.stream().map(it -> PunterRef.of(tern.in("virginia"), it).gold().join()).toList();
  }
}
