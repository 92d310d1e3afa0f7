package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.jraft.RaftNode;
import dev.tern.testkit.world.World;
import java.nio.file.FileSystem;
import java.util.concurrent.Executor;

/**
 * The Raft library of one simulated process.
 *
 * @param onDelicateStep told of each step after which a crash is rare and hard to bear
 */
public record SimRaft(
    World world, Loop loop, SimThreads threads, FileSystem files, Runnable onDelicateStep)
    implements RaftLibrary {
  @Override
  public String register(String group, Loop replicaLoop, Executor background) {
    return group;
  }

  @Override
  public RaftNode newNode(String id, PeerId self) {
    return new SimRaftNode(this, id, self);
  }
}
