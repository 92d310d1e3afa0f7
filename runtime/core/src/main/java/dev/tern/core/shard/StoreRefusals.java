package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.LackOfTime;

/** What a shard answers to work that its store cannot take just now. */
final class StoreRefusals {
  static final Answer.Refused SILENT =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE, "the region's store is not answering; try again shortly");

  static final Answer.Refused TOO_MANY_LOADS =
      new Answer.Refused(Answer.Cause.OVERLOADED, "this host is waking too many actors; slow down");

  static final Answer.Refused TOO_MANY_WRITES = LackOfTime.OF_STORE;

  private StoreRefusals() {}
}
