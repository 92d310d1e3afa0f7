package dev.tern.core.copy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.state.RecordedUpdate;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** What a copy stored under disk format 5, in which no call had a date. */
final class UndatedRecordsTest {
  private static final String HEADER =
      "0504040100640101010000000000000007940a0300000000000000000109";
  private static final String BATCH =
      "000000000000000100000001001b000000000000000007030000000be80703616e61012a00000024";

  @Test
  void aHeaderIsReadAndThenKeepsItsClientsDates() {
    CopyHeader old = CopyHeader.read(HexFormat.of().parseHex(HEADER));
    ClientVerdicts account = requireNonNull(old.accounts().find(7));
    assertThat(account.floor()).isEqualTo(3);
    assertThat(account.bornMs()).isZero();

    account.noteDate(4001);
    CopyHeader saved = CopyHeader.read(old.toBytes(new Output()));

    assertThat(saved.streamMarks()).containsExactly(9);
    assertThat(requireNonNull(saved.accounts().find(7)).bornMs()).isEqualTo(5000);
  }

  @Test
  void soIsABatchOfItsJournal() {
    RecordedUpdate update = UpdateBatch.of(HexFormat.of().parseHex(BATCH)).cursor().next();

    assertThat(update.id()).isEqualTo(CallId.numbered(7, 3));
    assertThat(update.player()).isEqualTo("ana");
    assertThat(update.bytes()[update.argumentsAt()]).isEqualTo((byte) 42);
    assertThat(update.bornMs()).isZero();
  }
}
