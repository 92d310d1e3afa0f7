package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.cluster.DateLeaps;
import dev.tern.core.state.ClientOutcomes;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** These bytes were written by a build of disk format 3, whose backups had format 2. */
final class OldRecordsTest {
  @Test
  void anOutcomeIsReadAndHasItsUsualTerm() {
    StoredOutcome memory = StoredOutcome.read(bytes("ac020000004d000702090002"));

    assertThat(memory)
        .usingRecursiveComparison()
        .isEqualTo(new StoredOutcome(300, 77, new Answer.Confirmed(7, new byte[] {9}), 2));
    assertThat(memory.expired(300 + ClientOutcomes.KEPT_S)).isFalse();
    assertThat(memory.expired(301 + ClientOutcomes.KEPT_S)).isTrue();
  }

  @Test
  void aRejectionIsRead() {
    assertThat(StoredOutcome.read(bytes("ac020000004d02026e6f0002")))
        .isEqualTo(new StoredOutcome(300, 77, new Answer.Rejected("no", false), 2));
  }

  @Test
  void whatAShardStoredAboutItselfIsRead() {
    Input in = new Input(bytes("ac0201030401d902c801011efa01028407"));

    assertThat(ShardMeta.Stored.read(in))
        .isEqualTo(
            new ShardMeta.Stored(
                300,
                true,
                3,
                4,
                true,
                345,
                200,
                List.of(new ShardMeta.Lull(30, 250)),
                new RestoreWindow(2, 900),
                0,
                0,
                1530,
                ExpiredTaskDays.NONE,
                LossWindow.NONE,
                0,
                0,
                0,
                0,
                DateLeaps.NONE,
                DateLeaps.NONE,
                ExpiryTerms.UNKNOWN));
  }

  @Test
  void andSoIsThatOfFormatFour() {
    ShardMeta.Stored stored =
        ShardMeta.Stored.read(new Input(bytes("ac0201030401d902c801011efa01028407002a")));

    assertThat(stored.writtenOffS()).isEqualTo(42);
    assertThat(stored.outageCountsUntilS()).isZero();
    assertThat(stored.unnotedMarksUntilS()).isEqualTo(1530);
  }

  private static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex);
  }
}
