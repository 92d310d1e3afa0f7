package dev.tern.core.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SenderPositionsTest {
  private static final ActorId ANA = ActorId.of(7, "ana");
  private static final long NOW_MS = 1_000_000;
  private static final long YEAR_MS = 365 * 86_400_000L;

  private final SenderPositions senders = new SenderPositions();

  @Test
  void aDeliveryThatOverlapsAnEarlierOneYieldsOnlyWhatIsNew() {
    assertThat(admit(senders, letters(NOW_MS, 1, 4))).containsExactly(1L, 4L);
    assertThat(admit(senders, letters(NOW_MS, 1, 4, 9))).containsExactly(9L);
    assertThat(admit(senders, letters(NOW_MS, 1))).isEmpty();
  }

  @Test
  void aSenderIsKeptWithItsRejectionsUntilItsFarewellHoweverLate() {
    LetterBatch delivery = letters(NOW_MS, 1, 2);
    senders.admit(delivery);
    senders.hadTurn(ANA, 1, true);
    senders.hadTurn(ANA, 2, false);
    senders.forget(NOW_MS + YEAR_MS);
    SenderPositions reloaded = reloaded();

    assertThat(admit(reloaded, delivery)).isEmpty();
    assertThat(reloaded.acknowledge(delivery, NOW_MS))
        .isEqualTo(new LetterBatch.Acknowledgement(2, List.of(2L), List.of(), 0));
  }

  @Test
  void aStaleDeliveryIsTurnedAwayOnceItsSenderIsForgotten() {
    LetterBatch stale = letters(NOW_MS, 1);
    admit(senders, stale);
    senders.admit(farewell(ANA, NOW_MS));
    senders.forget(NOW_MS + YEAR_MS);
    SenderPositions reloaded = reloaded();

    assertThat(admit(reloaded, stale)).isEmpty();
    assertThat(reloaded.acknowledge(stale, 0).through()).isZero();
  }

  @Test
  void aSenderWithASlowClockIsToldAStampThatWillDo() {
    admit(senders, letters(NOW_MS, 1));
    senders.admit(farewell(ANA, NOW_MS));
    senders.forget(NOW_MS + YEAR_MS);
    LetterBatch slow = letters(5, 2);

    assertThat(admit(senders, slow)).isEmpty();
    assertThat(admit(senders, letters(senders.acknowledge(slow, 0).restampMs(), 2)))
        .containsExactly(2L);
  }

  @Test
  void aStaleDeliveryIsNotNewToASenderThatIsBackAndWaitsForRoom() {
    LetterBatch stale = letters(NOW_MS, 1);
    admit(senders, stale);
    senders.admit(farewell(ANA, NOW_MS));
    senders.forget(NOW_MS + YEAR_MS);
    assertThat(senders.admit(letters(NOW_MS + YEAR_MS, 2))).hasSize(1);

    assertThat(admit(senders, stale)).isEmpty();
  }

  @Test
  void finishedSendersWhoseClocksRanAheadCrowdNobodyOut() {
    for (int i = 0; i < 200_000; i++) {
      ActorId from = ActorId.of(7, "sender " + i);
      senders.admit(letters(from, NOW_MS + YEAR_MS, 1));
      senders.admit(farewell(from, NOW_MS + YEAR_MS));
    }
    senders.forget(NOW_MS);

    long stampMs = Math.max(NOW_MS, senders.acknowledge(letters(NOW_MS, 1), NOW_MS).restampMs());
    assertThat(admit(senders, letters(stampMs, 1))).containsExactly(1L);
  }

  @Test
  void sendersWithTheLongestKeysLeaveRoomInABatch() {
    for (int i = 0; i < 60_000; i++) {
      senders.admit(letters(ActorId.of(7, "k".repeat(1000) + i), NOW_MS, 1));
    }
    Output header = new Output();
    senders.write(header);

    assertThat(header.size()).isLessThan(5 << 20);
  }

  private SenderPositions reloaded() {
    Output out = new Output();
    senders.write(out);
    SenderPositions again = new SenderPositions();
    again.read(new Input(out.toBytes()));
    return again;
  }

  private static List<Long> admit(SenderPositions senders, LetterBatch delivery) {
    List<Long> fresh = senders.admit(delivery).stream().map(LetterBatch.Item::number).toList();
    fresh.forEach(number -> senders.hadTurn(ANA, number, true));
    return fresh;
  }

  private static LetterBatch farewell(ActorId from, long stampMs) {
    return new LetterBatch(from, 2, stampMs, 0, List.of(), 0);
  }

  private static LetterBatch letters(long stampMs, long... numbers) {
    return letters(ANA, stampMs, numbers);
  }

  private static LetterBatch letters(ActorId from, long stampMs, long... numbers) {
    return new LetterBatch(
        from,
        numbers[0],
        stampMs,
        0,
        Arrays.stream(numbers).mapToObj(it -> new LetterBatch.Item(it, 9, new byte[0])).toList(),
        0);
  }
}
