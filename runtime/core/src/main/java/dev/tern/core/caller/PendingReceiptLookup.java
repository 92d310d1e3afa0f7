package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import java.util.function.Consumer;

/** Asks once what became of a receipt. */
final class PendingReceiptLookup extends PendingRequest {
  private final UpdateReceipt receipt;
  private final Consumer<Answer> listener;

  PendingReceiptLookup(UpdateReceipt receipt, Consumer<Answer> listener) {
    super(receipt.actor(), null);
    this.receipt = receipt;
    this.listener = listener;
  }

  @Override
  CallMessage message(long ticket) {
    return new CallMessage.Inquiry(ticket, receipt);
  }

  @Override
  void answered(Answer answer, long issuedAtS) {
    PendingCall.tell(
        listener, answer instanceof Answer.Tentative it ? it.withReceipt(receipt) : answer);
  }
}
