package dev.tern.core.access;

import dev.tern.api.Invalid;
import dev.tern.api.Receipt;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.UpdateReceipt;
import java.util.HexFormat;

/**
 * One subject's own space of call ids. Clients pick their ids, so each is hashed with the subject
 * on its way in, and to name another's id a client would have to invert SHA-256 on 64 bits.
 *
 * <p>A receipt holds the id as its client picked it, and a label of the subject. The label protects
 * nothing. It lets someone else's receipt be refused, where it would otherwise be looked for in the
 * wrong scope and wrongly called lost.
 */
public final class SubjectCallIds {
  private record Labelled(String token) implements Receipt {}

  /** UTF-8 never has this byte, so no client can pick an id that becomes that of a task's key. */
  private static final int IN_NO_KEY = 0xFF;

  private final String subject;
  private final String label;

  /** The scope of an empty subject changes nothing. */
  public SubjectCallIds(String subject) {
    this.subject = subject;
    this.label = isShared() ? "" : "." + HexFormat.of().toHexDigits(CallId.named(subject).client());
  }

  public boolean isShared() {
    return subject.isEmpty();
  }

  long inward(long client) {
    if (isShared()) {
      return client;
    }
    Output name = new Output().writeByte(IN_NO_KEY).writeLong(client).writeString(subject);
    return CallId.digestOf(name.toBytes()).client();
  }

  CallId inward(CallId id) {
    return id.withClient(inward(id.client()));
  }

  NumberedKey inward(NumberedKey key) {
    return key.inStream(inward(key.stream()));
  }

  UpdateReceipt inward(UpdateReceipt receipt) {
    return receipt.withId(inward(receipt.id()));
  }

  /** Labels the answer's receipt, if it has one. */
  public Answer labelled(Answer answer) {
    return !isShared() && answer instanceof Answer.Tentative it && it.receipt() != null
        ? it.withReceipt(new Labelled(it.receipt().token() + label))
        : answer;
  }

  /**
   * Reads a receipt that was issued to this subject.
   *
   * @throws Invalid if it is anything else
   */
  public UpdateReceipt own(String token) {
    int dot = token.contains(".") ? token.indexOf('.') : token.length();
    UpdateReceipt receipt;
    try {
      receipt = UpdateReceipt.parse(token.substring(0, dot));
    } catch (Malformed e) {
      throw new Invalid(
          Answer.Flaw.MALFORMED, e.getMessage() + "; pass it exactly as it was issued");
    }
    if (!token.substring(dot).equals(label)) {
      throw new Invalid(
          Answer.Flaw.FORBIDDEN, "this receipt was issued to someone else; ask with their token");
    }
    return receipt;
  }
}
