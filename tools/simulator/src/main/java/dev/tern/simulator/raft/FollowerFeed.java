package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.Message;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's {@code Replicator}: keeps one follower supplied. It probes for where the logs meet, then
 * pipelines entries, and takes the replies in the order of the requests. It remembers only the next
 * index, so a follower that has lost entries is wound back.
 */
final class FollowerFeed {
  private static final int MAX_ENTRIES = 16;

  private static final class InFlight {
    final Message request;
    final long sentMs;
    boolean ended;
    @Nullable Object reply;

    InFlight(Message request, long sentMs) {
      this.request = request;
      this.sentMs = sentMs;
    }
  }

  final PeerId follower;
  private final SimRaftNode node;
  private final LeaderTerm leader;
  private final Loop loop;
  private final long term;
  private final int heartbeatMs;
  private final Deque<InFlight> inFlight = new ArrayDeque<>();
  private long nextIndex;

  /** The next entry to send, or 0 while the place where the logs meet is not known. */
  private long sendIndex;

  private long heardMs;
  private long wakeAtIndex = Long.MAX_VALUE;
  private Loop.@Nullable Timer retry;
  private boolean matched;
  private boolean stopped;

  FollowerFeed(SimRaftNode node, LeaderTerm leader, PeerId follower) {
    this.node = node;
    this.leader = leader;
    this.follower = follower;
    loop = node.library.loop();
    term = node.term;
    heartbeatMs =
        node.options.getElectionTimeoutMs()
            / node.options.getRaftOptions().getElectionHeartbeatFactor();
    nextIndex = node.log.lastIndex() + 1;
    heardMs = loop.millis();
    loop.scheduleMs(heartbeatMs, this::heartbeat);
    probe();
  }

  long nextIndex() {
    return nextIndex;
  }

  long silenceMs() {
    return loop.millis() - heardMs;
  }

  void stop() {
    stopped = true;
    forgetRequests();
  }

  private void forgetRequests() {
    inFlight.clear();
    sendIndex = 0;
    if (retry != null) {
      retry.cancel();
    }
  }

  private void heartbeat() {
    if (stopped) {
      return;
    }
    long sentMs = loop.millis();
    node.call(
        follower,
        after(isLogged(nextIndex - 1) ? nextIndex - 1 : 0).build(),
        reply -> {
          loop.scheduleMs(sentMs + heartbeatMs - loop.millis(), this::heartbeat);
          if (!stopped && reply instanceof AppendEntriesResponse response) {
            if (response.getTerm() > term) {
              node.stepDown(response.getTerm());
            } else if (response.getSuccess() || !response.hasLastLogIndex()) {
              heardMs = Math.max(heardMs, sentMs);
            } else if (inFlight.isEmpty()) {
              probe();
            }
          }
        });
  }

  private boolean isLogged(long index) {
    return index == 0 || node.log.term(index) != 0;
  }

  private AppendEntriesRequest.Builder after(long index) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId(node.getGroupId())
        .setServerId(node.self.toString())
        .setPeerId(follower.toString())
        .setTerm(term)
        .setPrevLogIndex(index)
        .setPrevLogTerm(node.log.term(index))
        .setCommittedIndex(node.machine.committedIndex());
  }

  private void probe() {
    forgetRequests();
    if (isLogged(nextIndex - 1)) {
      send(after(nextIndex - 1).build(), () -> {});
    } else {
      sendSnapshot();
    }
  }

  private void probeLater() {
    forgetRequests();
    retry = loop.scheduleMs(heartbeatMs, this::probe);
  }

  void sendEntries() {
    while (sendIndex != 0
        && sendIndex <= node.log.lastIndex()
        && inFlight.size() < node.options.getRaftOptions().getMaxReplicatorInflightMsgs()) {
      if (sendIndex < node.log.firstIndex() || !isLogged(sendIndex - 1)) {
        sendSnapshot();
        return;
      }
      AppendEntriesRequest.Builder request = after(sendIndex - 1);
      while (request.getEntriesCount() < MAX_ENTRIES
          && node.log.entry(sendIndex) instanceof LogEntry entry) {
        EntryCodec.write(entry, request);
        sendIndex++;
      }
      if (request.getEntriesCount() == 0) {
        return; // The entry is damaged, and the node is about to fail.
      }
      send(request.build(), () -> {});
    }
  }

  private void sendSnapshot() {
    forgetRequests();
    SnapshotMeta meta = node.snapshots.lend();
    if (meta == null) {
      probeLater();
      return;
    }
    InstallSnapshotRequest.Builder request = InstallSnapshotRequest.newBuilder();
    request.setGroupId(node.getGroupId()).setServerId(node.self.toString());
    request.setPeerId(follower.toString()).setTerm(term).setMeta(meta).setUri("");
    send(request.build(), () -> node.snapshots.giveBack(meta.getLastIncludedIndex()));
  }

  private void send(Message request, Runnable whenEnded) {
    InFlight sent = new InFlight(request, loop.millis());
    inFlight.add(sent);
    node.call(
        follower,
        request,
        reply -> {
          whenEnded.run();
          sent.ended = true;
          sent.reply = reply;
          while (!inFlight.isEmpty() && inFlight.element().ended) {
            take(inFlight.remove());
          }
          sendEntries();
        });
  }

  private void take(InFlight call) {
    if (call.request instanceof InstallSnapshotRequest install
        && call.reply instanceof InstallSnapshotResponse response
        && response.getSuccess()) {
      advanceTo(install.getMeta().getLastIncludedIndex());
    } else if (!(call.request instanceof AppendEntriesRequest request
        && call.reply instanceof AppendEntriesResponse response)) {
      probeLater();
    } else if (response.getTerm() > term) {
      node.stepDown(response.getTerm());
    } else if (response.getSuccess()) {
      heardMs = Math.max(heardMs, call.sentMs);
      long lastIndex = request.getPrevLogIndex() + request.getEntriesCount();
      if (request.getEntriesCount() > 0) {
        leader.acknowledge(follower, request.getPrevLogIndex() + 1, lastIndex);
      }
      advanceTo(lastIndex);
    } else {
      heardMs = Math.max(heardMs, call.sentMs);
      nextIndex = Math.max(1, Math.min(response.getLastLogIndex() + 1, nextIndex - 1));
      probe();
    }
  }

  private void advanceTo(long lastIndex) {
    nextIndex = lastIndex + 1;
    sendIndex = Math.max(sendIndex, nextIndex);
    matched = true;
    leader.progressed(follower, lastIndex);
    wakeAt(wakeAtIndex);
  }

  /** Has the follower stand for election once it holds this entry. */
  void wakeAt(long index) {
    wakeAtIndex = index;
    if (matched && nextIndex > index) {
      wakeAtIndex = Long.MAX_VALUE;
      wake();
    }
  }

  void wake() {
    TimeoutNowRequest.Builder request = TimeoutNowRequest.newBuilder().setTerm(term);
    request.setGroupId(node.getGroupId()).setServerId(node.self.toString());
    node.call(
        follower,
        request.setPeerId(follower.toString()).build(),
        reply -> {
          if (!stopped
              && reply instanceof TimeoutNowResponse response
              && response.getTerm() > term) {
            node.stepDown(response.getTerm());
          }
        });
  }
}
