package dev.tern.core.standby;

import dev.tern.core.port.Result;
import java.util.function.Consumer;

/** The way to the {@link StandbyGroup}s that other regions keep for one site of one region. */
public interface StandbyLink {
  /**
   * Has a request logged and applied. The callback runs exactly once, in a later turn and in
   * bounded time. Requests should arrive in the order made, but safety does not depend on that.
   *
   * @param holder the id of the standby or the spare
   */
  void request(int holder, int group, StandbyRequest request, Consumer<Result<StandbyReply>> done);
}
