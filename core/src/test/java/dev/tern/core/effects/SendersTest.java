package dev.tern.core.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SendersTest {
  private static final ActorId ANA = ActorId.of(7, "ana");
  private static final long NOW_MS = 1_000_000;
  private static final long YEAR_MS = 365 * 86_400_000L;

  private final Senders senders = new Senders();

  @Test
  void aDeliveryThatOverlapsAnEarlierOneYieldsOnlyWhatIsNew() {
    assertThat(admit(senders, letters(NOW_MS, 1, 4))).containsExactly(1L, 4L);
    assertThat(admit(senders, letters(NOW_MS, 1, 4, 9))).containsExactly(9L);
    assertThat(admit(senders, letters(NOW_MS, 1))).isEmpty();
  }

  @Test
  void aSenderIsKeptWithItsRejectionsUntilItsFarewellHoweverLate() {
    Delivery delivery = letters(NOW_MS, 1, 2);
    senders.admit(delivery);
    senders.hadTurn(ANA, 1, true);
    senders.hadTurn(ANA, 2, false);
    senders.forget(NOW_MS + YEAR_MS);
    Senders reloaded = reloaded();

    assertThat(admit(reloaded, delivery)).isEmpty();
    assertThat(reloaded.acknowledge(delivery, NOW_MS))
        .isEqualTo(new Delivery.Acknowledgement(2, List.of(2L), 0));
  }

  @Test
  void aStaleDeliveryIsTurnedAwayOnceItsSenderIsForgotten() {
    Delivery stale = letters(NOW_MS, 1);
    admit(senders, stale);
    senders.admit(new Delivery(ANA, 2, NOW_MS, List.of()));
    senders.forget(NOW_MS + YEAR_MS);
    Senders reloaded = reloaded();

    assertThat(admit(reloaded, stale)).isEmpty();
    assertThat(reloaded.acknowledge(stale, 0).through()).isZero();
  }

  @Test
  void aSenderWithASlowClockIsToldAStampThatWillDo() {
    admit(senders, letters(NOW_MS, 1));
    senders.admit(new Delivery(ANA, 2, NOW_MS, List.of()));
    senders.forget(NOW_MS + YEAR_MS);
    Delivery slow = letters(5, 2);

    assertThat(admit(senders, slow)).isEmpty();
    assertThat(admit(senders, letters(senders.acknowledge(slow, 0).restampMs(), 2)))
        .containsExactly(2L);
  }

  private Senders reloaded() {
    Output out = new Output();
    senders.write(out);
    Senders again = new Senders();
    again.read(new Input(out.toBytes()));
    return again;
  }

  private static List<Long> admit(Senders senders, Delivery delivery) {
    List<Long> fresh = senders.admit(delivery).stream().map(Delivery.Item::number).toList();
    fresh.forEach(number -> senders.hadTurn(ANA, number, true));
    return fresh;
  }

  private static Delivery letters(long stampMs, long... numbers) {
    return new Delivery(
        ANA,
        numbers[0],
        stampMs,
        Arrays.stream(numbers).mapToObj(it -> new Delivery.Item(it, 9, new byte[0])).toList());
  }
}
