package dev.tern.core.standby;

import dev.tern.core.port.Result;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.StoredNotice;
import java.util.List;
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

  /** What the holder said of a group's disks with its last answer or refusal. */
  default DiskRoom roomAt(int holder, int group) {
    return DiskRoom.AMPLE;
  }

  /**
   * Has the holder log a request after those made before, and then {@linkplain StoredNotices#give
   * give} the notices. It may be lost.
   */
  default void passOn(int holder, int group, List<StoredNotice> notices) {}
}
