package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import dev.tern.core.port.Loop;
import java.util.concurrent.Executor;

/** Where a replica gets its {@link RaftNode}s. */
public interface RaftLibrary {
  RaftLibrary JRAFT = new JRaftNode.Library();

  /** Once for each replica. Returns the id under which its nodes run. */
  String register(String group, Loop loop, Executor background);

  /** Once for each run of a replica. */
  RaftNode newNode(String id, PeerId self);
}
