package dev.tern.testkit.probe;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;

/** A multi-instance log of tags. */
@Actor(Instances.MULTI)
public class MultiProbe {
  private Ledger ledger = new Ledger();

  @Update
  public Sight append(Context context, long tag, int paddingBytes) {
    return ledger.append(context, tag, paddingBytes);
  }

  @Update
  public Sight appendIfEven(Context context, long tag, int paddingBytes) {
    ledger.requireEven();
    return ledger.append(context, tag, paddingBytes);
  }

  @Update
  public Sight appendAndThrow(Context context, long tag) {
    return ledger.appendAndThrow(context, tag);
  }

  /** Its verdict takes some 3 KB. */
  @Update
  public void declineAtLength(Context context) {
    throw new Rejected(new String(context.random().ints(1000, 0x4e00, 0x9fff).toArray(), 0, 1000));
  }

  @Update
  public Sight appendTooMuch(Context context, long tag) {
    return ledger.appendTooMuch(context, tag);
  }

  @Query
  public Sight look() {
    return ledger.sight();
  }
}
