package dev.tern.server.rehearsal;

import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.group.ElectionWarmup;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * What a new process runs once for nobody. Meanwhile it serves the shards that need it, but is
 * given none by choice, and does not say that the next node may stop.
 */
public final class Rehearsals {
  private static final AtomicBoolean BEGUN = new AtomicBoolean();
  private static volatile boolean pending;

  private Rehearsals() {}

  /** They count as pending from now until the returned thread has been started and has ended. */
  public static Thread prepare(NodeConfig config) {
    BEGUN.set(true);
    pending = true;
    return Thread.ofPlatform().name("tern-rehearsals").daemon().unstarted(() -> run(config));
  }

  /** For a node within another program, which waits for them. They run once in a process. */
  public static void runUnlessBegun(NodeConfig config) {
    if (!BEGUN.getAndSet(true)) {
      run(config);
    }
  }

  public static boolean pending() {
    return pending;
  }

  private static void run(NodeConfig config) {
    try {
      if (config.is(NodeConfig.Role.HOST) && !CallRehearsal.run()) {
        LoggerFactory.getLogger(Rehearsals.class)
            .info("Not every call was rehearsed, so this node's first may be slow");
      }
      if (config.is(NodeConfig.Role.STORE)) {
        ElectionWarmup.run();
      }
    } finally {
      pending = false;
    }
  }
}
