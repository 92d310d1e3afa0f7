package dev.tern.core.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import org.junit.jupiter.api.Test;

final class InheritedReceiptsTest {
  @Test
  void aRangeWhoseResultsHaveExpiredAnswersOnlyOnceTheClientHasTakenThem() {
    CallId first = CallId.numbered(7, 1);
    UpdateReceipt receipt = new UpdateReceipt(1, ActorId.of(1, "m"), 0, first, 1);
    ClientVerdicts account = new ClientVerdicts(7);
    account.add(new VerdictRun(VerdictRun.Kind.CONFIRMED, first, 10, 5, new byte[0]));
    assertThat(account.takeOverflow(0)).hasSize(1);

    assertThat(InheritedReceipts.outcomeOf(receipt, account, null, Long.MAX_VALUE, 2))
        .isEqualTo(InheritedReceipts.FORGOTTEN);
    account.raiseFloor(11);
    assertThat(InheritedReceipts.outcomeOf(receipt, account, null, Long.MAX_VALUE, 2))
        .isEqualTo(new Answer.Confirmed(14, null));
  }
}
