package dev.tern.core.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.function.Consumer;

/** One group's log, and the way to the holders that one revision of the plan names. */
record ShippedGroup(Loop loop, int number, Standby plan, ShippedLog log, StandbyLink link) {
  void request(int holder, StandbyRequest request, Consumer<Result<StandbyReply>> done) {
    link.request(holder, number, request, done);
  }
}
