package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import dev.tern.core.port.Loop;
import java.util.List;
import java.util.concurrent.Executor;

/** The real node. */
final class JRaftNode extends NodeImpl implements RaftNode {
  static final class Library implements RaftLibrary {
    @Override
    public String register(String group, Loop loop, Executor background) {
      return GroupPool.register(group, loop, background);
    }

    @Override
    public RaftNode newNode(String id, PeerId self) {
      NodeManager.getInstance().addAddress(self.getEndpoint());
      return new JRaftNode(id, self);
    }
  }

  private JRaftNode(String id, PeerId self) {
    super(id, self);
  }

  @Override
  public void append(List<Task> tasks) {
    DirectAppend.append(this, tasks);
  }

  @Override
  public Message handleGetFile(GetFileRequest request, RpcRequestClosure done) {
    return FileService.getInstance().handleGetFile(request, done);
  }
}
