package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.store.raft.group.ReplicatedStateMachine;
import dev.tern.store.raft.machine.RegionRequests.Kind;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Answers what is shipped to a standby from its header alone. Nobody reads a standby's rows, so
 * they need not follow until it is filled anew, promoted or purged.
 */
final class StandbyPreview implements ReplicatedStateMachine.Preview {
  private final TableMachine machine;

  /** As it will be once the entries that were answered here are applied, or null if none waits. */
  private @Nullable StandbyHeader header;

  StandbyPreview(TableMachine machine) {
    this.machine = machine;
  }

  @Override
  public byte @Nullable [] answer(Input entry) throws IOException {
    StandbyHeader known = header;
    header = null;
    int kind = entry.remaining() == 0 ? -1 : entry.readByte();
    if (kind != Kind.STANDBY.ordinal() && !Kind.isColdStart(kind)) {
      return null;
    }
    StandbyHeader was = known != null ? known : machine.read(StandbyRows::headerOf);
    if (was.role() != StandbyHeader.Role.STANDBY || was.sealed()) {
      return null;
    }
    if (Kind.isColdStart(kind)) {
      header = was;
      return new byte[0];
    }
    StandbyHeader next =
        switch (StandbyRequest.readWithoutEntries(entry)) {
          case StandbyRequest.Ask _ -> was;
          case StandbyRequest.Ship it -> StandbyGroup.afterLogging(was, it);
          case StandbyRequest.Piece it -> StandbyGroup.afterLogging(was, it);
          default -> null;
        };
    header = next;
    return next == null
        ? null
        : new StandbyReply(next, LogSpan.emptyAt(next.through())).write(new Output()).toBytes();
  }
}
