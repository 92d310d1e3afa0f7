package dev.tern.core.call;

import dev.tern.api.Receipt;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A receipt: the id of a tentative update, and where and when a copy accepted it.
 *
 * @param issuedAtS on the shard's clock; tells an update that was lost from one long forgotten
 * @param page null unless the id is of a key that may have been pooled
 */
public record UpdateReceipt(
    int region, ActorId actor, int method, CallId id, long issuedAtS, Pooling.@Nullable Page page)
    implements Receipt {
  /** What a host says of a receipt that it cannot decide. Applications are told it as a doubt. */
  public static final Answer.Invalid EXPIRED =
      new Answer.Invalid(
          Answer.Flaw.NOT_FOUND,
          "this receipt has expired or was not issued here, and its update may have been applied; ask the region that issued it, within 15 minutes of the verdict");

  /** In place of a time of issue. No shard's clock gets so far. */
  private static final long OF_REPEAT = 1L << 40;

  /** Likewise. A page follows, and then the time. */
  private static final long WITH_PAGE = OF_REPEAT + 1;

  public UpdateReceipt(int region, ActorId actor, int method, CallId id, long issuedAtS) {
    this(region, actor, method, id, issuedAtS, null);
  }

  /** What stands for the repeat of a numbered key, which may never have had a receipt. */
  public static UpdateReceipt ofRepeat(ActorId actor, int method, NumberedKey key) {
    return new UpdateReceipt(key.region(), actor, method, key.id(), OF_REPEAT, key.page());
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
    return new UpdateReceipt(region, actor, method, other, issuedAtS, page);
  }

  public UpdateReceipt inPage(Pooling.@Nullable Page other) {
    return new UpdateReceipt(region, actor, method, id, issuedAtS, other);
  }

  public static UpdateReceipt read(Input in) {
    int region = in.readVarInt();
    ActorId actor = ActorId.read(in);
    int method = in.readInt();
    CallId id = CallId.read(in);
    long issuedAtS = in.readVarLong();
    Pooling.Page page = issuedAtS == WITH_PAGE ? Pooling.Page.read(in) : null;
    return new UpdateReceipt(
        region, actor, method, id, page == null ? issuedAtS : in.readVarLong(), page);
  }

  public void write(Output out) {
    out.writeVarLong(region);
    actor.write(out);
    out.writeInt(method);
    id.write(out);
    if (page != null) {
      page.write(out.writeVarLong(WITH_PAGE));
    }
    out.writeVarLong(issuedAtS);
  }
}
