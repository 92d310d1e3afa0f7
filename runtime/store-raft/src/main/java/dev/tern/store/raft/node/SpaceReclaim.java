package dev.tern.store.raft.node;

import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.Replica;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives back the disk of rows that are gone, in one replica at a time. Use it on the loop. */
final class SpaceReclaim {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclaim.class);

  private final Loop loop;
  private final Executor background;
  private final LocalReplicas holdings;
  private boolean busy;

  SpaceReclaim(Loop loop, Executor background, LocalReplicas holdings) {
    this.loop = loop;
    this.background = background;
    this.holdings = holdings;
  }

  void round() {
    for (int group : holdings.stored()) {
      if (!busy
          && holdings.get(group) instanceof LocalReplica local
          && local.servingMachine() instanceof TableMachine machine
          && machine.mayReclaim()) {
        busy = true;
        background.execute(() -> reclaim(GroupView.nameOf(group), machine, local.replica()));
      }
    }
  }

  private void reclaim(String name, TableMachine machine, Replica replica) {
    try {
      if (machine.reclaim()) {
        LOG.info("The tables of {} were rewritten without the rows that are gone", name);
        loop.execute(replica::snapshotSoon);
      }
    } catch (IOException e) {
      LOG.warn("The tables of {} were not rewritten: {}", name, e.toString());
    } finally {
      loop.execute(() -> busy = false);
    }
  }
}
