package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.jraft.PeerIds;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.jraft.RaftNode;
import dev.tern.store.raft.group.jraft.TernNodeOptions;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One JRaft node on Tern's log, ballot and factories. The test plays all the other members. */
final class BareNode implements AutoCloseable {
  static final int ELECTION_TIMEOUT_MS = 100;

  final List<Message> sent = new CopyOnWriteArrayList<>();
  final List<ByteBuffer> applied = new CopyOnWriteArrayList<>();
  final AtomicInteger loopTasks = new AtomicInteger();
  final AtomicInteger loads = new AtomicInteger();
  final Path snapshots;
  final HardState ballot;
  final SegmentLog log;
  final RaftNode node;

  /** Whether the others grant every vote and take every entry. Otherwise they are silent. */
  volatile boolean othersAgree;

  int electionTimeoutMs = ELECTION_TIMEOUT_MS;
  volatile int leaseMs = 60_000;
  volatile boolean applyThrows;
  volatile Status snapshotResult = Status.OK();
  volatile SnapshotManifest saved;

  private final Path folder;
  private final BackgroundJobs background = BackgroundJobs.threads();

  BareNode(Path folder) throws IOException {
    this.folder = folder;
    snapshots = folder.resolve("snapshots");
    ballot = new HardState(folder, background, _ -> {});
    LogPosition after = SnapshotManifest.furthest(snapshots);
    log = new SegmentLog(folder.resolve("log"), after, 1, background, _ -> folder, _ -> {});
    RaftLibrary raft = RaftLibrary.JRAFT;
    node = raft.newNode(raft.register("bare", new CountingLoop(), background), peer(0));
  }

  static PeerId peer(int number) {
    return PeerIds.peer(new Address("a region", "::1", 7000 + number, 1000));
  }

  BareNode start(int members) {
    NodeOptions options = new TernNodeOptions(this::carry, () -> leaseMs);
    options.setFsm(new Recorder());
    options.setElectionTimeoutMs(electionTimeoutMs);
    options.setSnapshotUri(snapshots.toString());
    options.setSnapshotIntervalSecs(1);
    options.setInitialConf(
        new Configuration(IntStream.range(0, members).mapToObj(BareNode::peer).toList()));
    options.setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions raft) {
            return log;
          }

          @Override
          public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raft) {
            return ballot;
          }
        });
    assertThat(node.init(options)).isTrue();
    return this;
  }

  void timeOut(long term) {
    String self = peer(0).toString();
    node.handleTimeoutNowRequest(
        TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(self)
            .setPeerId(self)
            .setTerm(term)
            .build(),
        replyTo(new CompletableFuture<>()));
  }

  void lead() {
    othersAgree = true;
    timeOut(ballot.getTerm());
    await(() -> node.isLeader(false) && node.getLastAppliedLogIndex() > 0);
  }

  /** The result completes only if JRaft runs the task's closure. */
  CompletableFuture<Status> append(long term) {
    CompletableFuture<Status> closure = new CompletableFuture<>();
    node.append(List.of(new Task(ByteBuffer.wrap(Ledger.entry(7, 16)), closure::complete, term)));
    return closure.orTimeout(60, TimeUnit.SECONDS);
  }

  void commit() {
    long index = node.getLastLogIndex() + 1;
    var _ = append(ballot.getTerm());
    await(() -> node.getLastAppliedLogIndex() >= index);
  }

  Status snapshot() {
    CompletableFuture<Status> done = new CompletableFuture<>();
    node.snapshot(done::complete);
    return done.orTimeout(60, TimeUnit.SECONDS).join();
  }

  void await(BooleanSupplier condition) {
    Await.until(condition, () -> node.getNodeState() + " in term " + ballot.getTerm());
  }

  static RpcRequestClosure replyTo(CompletableFuture<Message> reply) {
    return new RpcRequestClosure(null) {
      @Override
      public void sendResponse(Message response) {
        reply.complete(response);
      }
    };
  }

  private void carry(Endpoint to, Message request, InvokeCallback callback) {
    sent.add(request);
    if (!othersAgree) {
      return;
    }
    Message response =
        switch (request) {
          case RequestVoteRequest vote ->
              RequestVoteResponse.newBuilder().setTerm(vote.getTerm()).setGranted(true).build();
          case AppendEntriesRequest append ->
              AppendEntriesResponse.newBuilder()
                  .setTerm(append.getTerm())
                  .setSuccess(true)
                  .setLastLogIndex(append.getPrevLogIndex() + append.getEntriesCount())
                  .build();
          default -> null;
        };
    if (response != null) {
      background.execute(() -> callback.complete(response, null));
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    node.shutdown();
    node.join();
    ballot.saved().join();
    log.close();
  }

  private final class Recorder extends StateMachineAdapter {
    @Override
    public void onApply(Iterator entries) {
      if (applyThrows) {
        throw new IllegalStateException("the machine failed");
      }
      for (; entries.hasNext(); entries.next()) {
        applied.add(entries.getData());
      }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
      try {
        ReplicatedStateMachine machine =
            new Ledger(Files.createDirectories(folder.resolve("machine")), () -> false);
        SnapshotRepair repair = new SnapshotRepair(folder, new DiskCounters());
        Path target = Path.of(writer.getPath());
        saved = SnapshotManifest.save(machine, () -> 0, writer, target, null, repair, background);
      } catch (IOException e) {
        throw new AssertionError(e);
      }
      background.execute(() -> done.run(snapshotResult));
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
      loads.incrementAndGet();
      return reader.listFiles().containsAll(List.of("manifest", "machine/ledger"));
    }
  }

  private final class CountingLoop implements Loop {
    @Override
    public void execute(Runnable task) {
      loopTasks.incrementAndGet();
      background.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      throw new AssertionError("JRaft has timers of its own");
    }

    @Override
    public long nanos() {
      return System.nanoTime();
    }

    @Override
    public long wallMs() {
      return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
      return background.random();
    }
  }
}
