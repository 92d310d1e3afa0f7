package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a replica asks of JRaft's node, under JRaft's names. The simulator has a node of its own
 * behind this, which uses the same log, ballot, machine and messages, and no threads. A handler
 * returns its response, or null if it will give it to the closure.
 */
public interface RaftNode {
  /** Blocks. The options are {@link TernNodeOptions}. */
  boolean init(NodeOptions options);

  String getGroupId();

  State getNodeState();

  boolean isLeader(boolean blocking);

  Configuration getCurrentConf();

  long getLastLogIndex();

  long getLastAppliedLogIndex();

  /** Appends a batch to a leader's log, without waiting for the disk. */
  void append(List<Task> tasks);

  void snapshot(Closure done);

  void changePeers(Configuration members, Closure done);

  Status transferLeadershipTo(PeerId successor);

  @Nullable Message handleAppendEntriesRequest(
      AppendEntriesRequest request, RpcRequestClosure done);

  Message handleRequestVoteRequest(RequestVoteRequest request);

  @Nullable Message handleTimeoutNowRequest(TimeoutNowRequest request, RpcRequestClosure done);

  @Nullable Message handleInstallSnapshot(InstallSnapshotRequest request, RpcRequestClosure done);

  Message handleGetFile(GetFileRequest request, RpcRequestClosure done);

  void shutdown();

  /** Blocks until a node that was shut down has ended. */
  void join() throws InterruptedException;
}
