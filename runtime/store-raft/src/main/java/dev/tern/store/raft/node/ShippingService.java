package dev.tern.store.raft.node;

import dev.tern.api.spi.Output;
import dev.tern.core.directory.Standby;
import dev.tern.core.port.Loop;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.StoredNotice;
import dev.tern.store.raft.adapter.ShardRoutes;
import dev.tern.store.raft.group.CommittedLog;
import dev.tern.store.raft.group.Replica;
import dev.tern.store.raft.group.ReplicaResult;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.standby.LedGroup;
import dev.tern.store.raft.standby.StandbyAgent;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.ReplicaReply.Verdict;
import dev.tern.store.raft.wire.StoreMessage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shows this node's replicas to its {@link StandbyAgent}. It runs on the store's loop. */
public final class ShippingService {
  private static final long ROUND_MS = 200;

  /** The logs may take one part in this many of the disk's room, for the sake of a late standby. */
  private static final int DISK_PARTS = 4;

  /** A replica reads all of its log as it opens. */
  private static final long MOST_LOG_BYTES = 16L << 30;

  private static final long MEASURE_EVERY_MS = 5000;

  private final Loop loop;
  private final Path folder;
  private final LocalReplicas holdings;
  private final DiskWorkers workers;
  private @Nullable StandbyAgent agent;
  private List<LedGroup> led = List.of();
  private boolean running;
  private long measureAtMs = Long.MIN_VALUE;
  private volatile long roomBytes = MOST_LOG_BYTES;

  public ShippingService(Loop loop, Path folder, LocalReplicas holdings, DiskWorkers workers) {
    this.loop = loop;
    this.folder = folder;
    this.holdings = holdings;
    this.workers = workers;
  }

  /** Until this is called, nothing is shipped. */
  public void start(StandbyAgent shipping, ShardRoutes routes) {
    agent = shipping;
    shipping.onStored(
        it ->
            loop.execute(() -> routes.client(Shipping.GATHERER).tell(new StoreMessage.Stored(it))));
    Runnable wake =
        () -> {
          if (!running) {
            round(shipping);
          }
        };
    shipping.onPlan(() -> loop.execute(wake));
    wake.run();
  }

  /** Null until the node has a standby loop. */
  @Nullable StandbyAgent agent() {
    return agent;
  }

  void grew() {
    if (agent != null) {
      agent.grew();
    }
  }

  /** Takes what another group's leader has told the gatherer. */
  public void learn(LogVector stored) {
    if (agent != null) {
      agent.learn(stored);
    }
  }

  void hurry(int group, StoredNotice notice) {
    if (agent != null) {
      agent.hurry(group, notice);
    }
  }

  /** Whether the region certainly has none, as of the term that a group's vector shows. */
  boolean hasNoStandby(LogVector reached) {
    Standby plan = agent == null ? Standby.NEVER : agent.plan();
    return plan.region() == 0 && plan.term() >= reached.term();
  }

  /** Whether the standby itself holds a group as far as its vector had come, or there is none. */
  void askStandby(int group, LogVector reached, Consumer<Boolean> answer) {
    if (agent == null || hasNoStandby(reached)) {
      answer.accept(hasNoStandby(reached));
    } else {
      agent.askStandby(group, reached, holds -> loop.execute(() -> answer.accept(holds)));
    }
  }

  void ask(int group, long id, StandbyAgent.Question question, Consumer<ReplicaReply> respond) {
    if (agent == null
        || !(holdings.get(group) instanceof LocalReplica local && local.replica().leads())) {
      respond.accept(ReplicaReply.refusal(id, Verdict.ELSEWHERE, "this replica does not lead"));
      return;
    }
    Replica replica = local.replica();
    long term = replica.servingTerm();
    Consumer<@Nullable ShippingProgress> answer =
        progress -> respond.accept(replyOf(id, replica.servingTerm() == term ? progress : null));
    if (led.stream().noneMatch(it -> it.group() == group && it.log().term() == term)) {
      answer.accept(null);
      return;
    }
    agent.ask(group, question, it -> loop.execute(() -> confirm(replica, it, answer)));
  }

  /** The standby is ahead of a leader that has been deposed too, and that must stop no region. */
  private static void confirm(
      Replica replica,
      @Nullable ShippingProgress progress,
      Consumer<@Nullable ShippingProgress> answer) {
    if (progress != null && progress.state() == ShippingProgress.State.DIVERGED) {
      replica.barrier(it -> answer.accept(it instanceof ReplicaResult.Done ? progress : null));
    } else {
      answer.accept(progress);
    }
  }

  private static ReplicaReply replyOf(long id, @Nullable ShippingProgress progress) {
    if (progress == null) {
      return ReplicaReply.refusal(id, Verdict.LATER, "this replica is not shipping");
    }
    Output answer = new Output();
    progress.write(answer);
    return new ReplicaReply(id, Verdict.DONE, answer.toBytes());
  }

  private void round(StandbyAgent shipping) {
    running = shipping.plan().phase() != Standby.Phase.OFF;
    if (running) {
      loop.scheduleMs(ROUND_MS, () -> round(shipping));
    }
    if (loop.millis() >= measureAtMs) {
      measureAtMs = loop.millis() + MEASURE_EVERY_MS;
      workers.chore(() -> roomBytes = DurableFolders.usableBytes(folder) / DISK_PARTS);
    }
    List<Integer> held = holdings.stored().stream().filter(it -> holdings.get(it) != null).toList();
    List<LedGroup> now = new ArrayList<>();
    for (int group : held) {
      LocalReplica local = Objects.requireNonNull(holdings.get(group));
      Replica replica = local.replica();
      replica.keepLogFrom(
          shipping.neededFrom(group), Math.min(MOST_LOG_BYTES, roomBytes / held.size()));
      if (replica.leadersLog() instanceof CommittedLog log
          && local.servingMachine() instanceof TableMachine machine) {
        now.add(new LedGroup(group, log, machine, replica.members()));
      }
    }
    if (!now.isEmpty() || !led.isEmpty()) {
      led = running ? now : List.of();
      shipping.lead(led);
    }
  }
}
