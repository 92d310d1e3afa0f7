package dev.tern.core.call;

import dev.tern.api.Receipt;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * A receipt: the id of a tentative update, and where and when a copy accepted it.
 *
 * @param issuedAtS on the shard's clock; tells an update that was lost from one long forgotten
 */
public record UpdateReceipt(int region, ActorId actor, int method, CallId id, long issuedAtS)
    implements Receipt {
  /** What a host says of a receipt that it cannot decide. Applications are told it as a doubt. */
  public static final Answer.Invalid EXPIRED =
      new Answer.Invalid(
          Answer.Flaw.NOT_FOUND,
          "this receipt has expired or was not issued here, and its update may have been applied; ask the region that issued it, within 15 minutes of the verdict");

  /** In place of a time of issue. No shard's clock gets so far. */
  private static final long OF_REPEAT = 1L << 40;

  /** What stands for the repeat of a numbered key, which may never have had a receipt. */
  public static UpdateReceipt ofRepeat(int region, ActorId actor, int method, CallId id) {
    return new UpdateReceipt(region, actor, method, id, OF_REPEAT);
  }

  public boolean isOfRepeat() {
    return issuedAtS == OF_REPEAT;
  }

  /** Reads a token, or throws {@link Malformed}. */
  public static UpdateReceipt parse(String token) {
    Input in;
    try {
      in = new Input(Base64.getUrlDecoder().decode(token));
    } catch (IllegalArgumentException e) {
      throw new Malformed("this is not a receipt");
    }
    UpdateReceipt receipt = read(in);
    if (!receipt.token().equals(token)) {
      throw new Malformed("this receipt is damaged");
    }
    return receipt;
  }

  @Override
  public String token() {
    Output out = new Output();
    write(out);
    CRC32C checksum = new CRC32C();
    checksum.update(out.array(), 0, out.size());
    out.writeInt((int) checksum.getValue());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  public UpdateReceipt withId(CallId other) {
    return new UpdateReceipt(region, actor, method, other, issuedAtS);
  }

  public static UpdateReceipt read(Input in) {
    return new UpdateReceipt(
        in.readVarInt(), ActorId.read(in), in.readInt(), CallId.read(in), in.readVarLong());
  }

  public void write(Output out) {
    out.writeVarLong(region);
    actor.write(out);
    out.writeInt(method);
    id.write(out);
    out.writeVarLong(issuedAtS);
  }
}
