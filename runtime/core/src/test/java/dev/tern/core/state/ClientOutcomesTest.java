package dev.tern.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ClientOutcomesTest {
  private static final Answer NO = new Answer.Rejected("no", false);

  @Test
  void outcomesAddedOutOfOrderAreFoundAfterASave() {
    ClientOutcomes outcomes = new ClientOutcomes();
    for (long client = 1; client <= 20; client++) {
      for (long number : new long[] {5, 9, 3, 7, 4}) {
        outcomes.add(
            CallId.numbered(client, number),
            new Answer.Rejected(client + "/" + number, false),
            1000 * number,
            0);
      }
    }
    ClientOutcomes loaded = saveAndLoad(outcomes);
    assertThat(loaded.recall(CallId.numbered(17, 4))).isEqualTo(new Answer.Rejected("17/4", false));
    assertThat(loaded.recall(CallId.numbered(17, 6))).isNull();
    assertThat(loaded.bornMs(17)).isEqualTo(9000);
  }

  @Test
  void aLateRepeatBelowTheFloorIsNotRunAgain() {
    ClientOutcomes outcomes = new ClientOutcomes();
    outcomes.add(CallId.numbered(1, 5), NO, 0, 0);
    outcomes.raiseFloor(1, 6, 0);
    outcomes.raiseFloor(1, 2, 0);
    assertThat(saveAndLoad(outcomes).recall(CallId.numbered(1, 5)))
        .isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void aHandoverToAShardWithALaterClockDoesNotShortenTheTerm() {
    ClientOutcomes outcomes = new ClientOutcomes();
    outcomes.add(CallId.numbered(1, 5), NO, 0, 100);
    outcomes.shiftClock(50_000);
    outcomes.forgetExpired(50_100 + 15 * 60, _ -> true);
    assertThat(outcomes.recall(CallId.numbered(1, 5))).isEqualTo(NO);
    outcomes.forgetExpired(50_101 + ClientOutcomes.KEPT_S, _ -> true);
    assertThat(outcomes.isEmpty()).isTrue();
  }

  @Test
  void aTableOfDiskFormatFiveIsReadWithNoDates() {
    ClientOutcomes old =
        ClientOutcomes.read(
            new Input(HexFormat.of().parseHex("010000000000000001940a00010502026e6f00")));

    assertThat(old.recall(CallId.numbered(1, 5))).isEqualTo(NO);
    assertThat(old.bornMs(1)).isZero();
  }

  private static ClientOutcomes saveAndLoad(ClientOutcomes outcomes) {
    Output out = new Output();
    outcomes.write(out);
    return ClientOutcomes.read(new Input(out.toBytes()));
  }
}
