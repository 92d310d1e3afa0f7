package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.StoredNotice;
import dev.tern.store.raft.wire.StoreMessage;
import java.util.function.Consumer;

/** The {@link Shipping} port, over a region's replicated groups. */
final class RaftShipping implements Shipping {
  private final ShardRoutes routes;
  private final int siteTerm;
  private LogVector seen = LogVector.NONE;

  RaftShipping(ShardRoutes routes, int siteTerm) {
    this.routes = routes;
    this.siteTerm = siteTerm;
  }

  @Override
  public int siteTerm() {
    return siteTerm;
  }

  @Override
  public LogVector seen() {
    return seen;
  }

  @Override
  public void see(LogVector vector) {
    seen = seen.merge(vector);
  }

  /** Reads the end of the answer to a commit or to fences. */
  void seeAnswer(Input answer) {
    see(LogVector.read(answer));
  }

  @Override
  public void progress(int group, LogVector stored, Consumer<Result<ShippingProgress>> done) {
    byte[] known = stored.write(new Output(32)).toBytes();
    routes
        .client(group)
        .request(StoreMessage.Action.SHIPPING_PROGRESS, known, ShippingProgress::read, done);
  }

  @Override
  public void await(
      int group, LogVector stored, LogVector needs, Consumer<Result<ShippingProgress>> done) {
    byte[] both = needs.write(stored.write(new Output(64))).toBytes();
    routes
        .client(group)
        .request(StoreMessage.Action.AWAIT_STORED, both, ShippingProgress::read, done);
  }

  @Override
  public void hurry(int group, StoredNotice notice) {
    Output body = new Output(64);
    notice.write(body);
    routes
        .client(group)
        .request(StoreMessage.Action.HURRY_SHIPPING, body.toBytes(), _ -> true, _ -> {});
  }
}
