package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.jraft.RaftNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The entries that a leader has taken on. Each is answered once, whatever becomes of JRaft. */
final class Proposals {
  /** One entry of any size is taken beyond this. */
  static final long MAX_PENDING_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 16, 2L * Replica.MAX_ENTRY_BYTES);

  private static final int MAX_PENDING = RaftEngine.QUEUE_SLOTS / 2;

  private final Loop loop;
  private final RaftNode node;
  private final Supplier<@Nullable Address> leader;
  private final Set<Proposal> pending = new LinkedHashSet<>();
  private final List<Task> unsent = new ArrayList<>();
  private long pendingBytes;

  Proposals(Loop loop, RaftNode node, Supplier<@Nullable Address> leader) {
    this.loop = loop;
    this.node = node;
    this.leader = leader;
  }

  void add(byte[] entry, long term, Consumer<ReplicaResult> callback) {
    if (pending.size() == MAX_PENDING || pendingBytes > MAX_PENDING_BYTES) {
      ReplicaResult refusal =
          new ReplicaResult.Refused("the group is overloaded; try again later", leader.get());
      loop.execute(() -> callback.accept(refusal));
      return;
    }
    Proposal proposal = new Proposal(entry.length, callback);
    pending.add(proposal);
    pendingBytes += entry.length;
    unsent.add(new Task(ByteBuffer.wrap(entry), proposal, term));
  }

  /** Whether an entry has been appended, and not yet answered. */
  boolean underWay() {
    return pending.size() > unsent.size();
  }

  /** Appends what has been added, as one batch. */
  void flush() {
    if (!unsent.isEmpty()) {
      List<Task> batch = List.copyOf(unsent);
      unsent.clear();
      node.append(batch);
    }
  }

  void close() {
    unsent.clear();
    for (Proposal proposal : List.copyOf(pending)) {
      loop.execute(
          () -> proposal.finish(new ReplicaResult.InDoubt("the replica has closed", null)));
    }
  }

  final class Proposal implements Closure {
    private final int bytes;
    private final Consumer<ReplicaResult> callback;
    private byte[] result = LeaderOperations.NOTHING;

    private Proposal(int bytes, Consumer<ReplicaResult> callback) {
      this.bytes = bytes;
      this.callback = callback;
    }

    /** On the apply thread, which then has the loop {@link #report} a whole batch. */
    Proposal applied(byte[] machineResult) {
      result = machineResult;
      return this;
    }

    void report() {
      finish(new ReplicaResult.Done(result));
    }

    /** JRaft calls this only with a failure. It is busy only before it has appended the entry. */
    @Override
    public void run(Status status) {
      loop.execute(
          () ->
              finish(
                  status.getRaftError() == RaftError.EBUSY
                      ? new ReplicaResult.Refused(status.toString(), leader.get())
                      : new ReplicaResult.InDoubt(status.toString(), leader.get())));
    }

    private void finish(ReplicaResult outcome) {
      if (pending.remove(this)) {
        pendingBytes -= bytes;
        callback.accept(outcome);
      }
    }
  }
}
