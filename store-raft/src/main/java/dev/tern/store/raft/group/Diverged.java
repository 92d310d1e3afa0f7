package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.Position;
import java.io.IOException;

/** A replica has applied an entry that its group's log does not have. */
final class Diverged extends IOException {
  private static final long serialVersionUID = 1;

  Diverged(Position applied, Position ofLeader) {
    super(
        "this replica has applied %s, and its leader has %s, so the group went on from older disks and may have lost confirmed updates. The replica is kept aside and copied afresh: see TernDataKept in the runbooks"
            .formatted(applied, ofLeader));
  }
}
