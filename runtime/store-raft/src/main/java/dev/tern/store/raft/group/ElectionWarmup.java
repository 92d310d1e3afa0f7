package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a private group of two, which touches no socket and none of the node's data, elect a leader,
 * commit, and hand over. A follower has never run a leader's code. Without this, the first time
 * that it wins an election its whole group waits while some two hundred classes are loaded.
 */
public final class ElectionWarmup {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionWarmup.class);
  private static final List<Address> MEMBERS =
      IntStream.of(1, 2).mapToObj(port -> new Address("rehearsal", "nowhere", port, 0)).toList();

  private static final int TERMS = 2;

  /** Together, the terms bring the quick compiler to each method of a round. */
  private static final int ROUNDS_A_TERM = 150;

  private static final long POLL_MS = 20;
  private static final long LIMIT_S = 30;

  private final PrivateLoop loop;
  private final List<Replica> replicas;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private int rounds;

  private ElectionWarmup(PrivateLoop loop, Path folder) {
    this.loop = loop;
    replicas = MEMBERS.stream().map(self -> open(self, folder)).toList();
    round();
  }

  /** Blocks for a second or two, and returns whether it got to the end. Failing does no harm. */
  public static boolean run() {
    try (PrivateLoop loop = new PrivateLoop("tern-rehearsal")) {
      Path folder = Files.createTempDirectory("tern-rehearsal");
      try {
        CompletableFuture.supplyAsync(() -> new ElectionWarmup(loop, folder), loop::execute)
            .thenCompose(ElectionWarmup::finish)
            .orTimeout(2 * LIMIT_S, TimeUnit.SECONDS)
            .join();
      } finally {
        DurableFolders.delete(folder);
      }
      return true;
    } catch (IOException | CompletionException e) {
      LOG.info("No election was rehearsed, so this node's first may be slow: {}", e.toString());
      return false;
    }
  }

  private Replica open(Address self, Path folder) {
    GroupSettings settings =
        GroupSettings.founding("rehearsal", folder.resolve("member-" + self.port()), MEMBERS)
            .withSnapshotLogBytes(1 << 20);
    return new Replicas(loop, loop.network(self), self).open(settings, _ -> new Forgetful());
  }

  private void round() {
    Replica leader = replicas.stream().filter(Replica::leads).findFirst().orElse(null);
    if (done.isDone() || rounds == TERMS * ROUNDS_A_TERM) {
      done.complete(null);
    } else if (leader == null) {
      loop.scheduleMs(POLL_MS, this::round);
    } else if (++rounds == ROUNDS_A_TERM) {
      leader.transferLeadership(null);
      loop.scheduleMs(POLL_MS, this::round);
    } else {
      leader.barrier(_ -> {});
      leader.propose(new byte[100], _ -> round());
    }
  }

  /** Stops the replicas even if the time has run out. */
  private CompletableFuture<Void> finish() {
    return done.orTimeout(LIMIT_S, TimeUnit.SECONDS)
        .handleAsync(
            (_, _) ->
                CompletableFuture.allOf(
                    replicas.stream().map(Replica::stop).toArray(CompletableFuture<?>[]::new)),
            loop::execute)
        .thenCompose(stopped -> stopped.thenCompose(_ -> done));
  }

  private static final class Forgetful implements ReplicatedStateMachine {
    @Override
    public long appliedIndex() {
      return 0;
    }

    @Override
    public byte[] apply(long index, long term, Input entry) {
      return LeaderOperations.NOTHING;
    }

    @Override
    public byte[] coldStart(long id) {
      return new byte[1];
    }

    @Override
    public void save(Path folder) throws IOException {
      Files.createDirectories(folder);
    }

    @Override
    public void load(Path folder) {}

    @Override
    public void close() {}
  }
}
