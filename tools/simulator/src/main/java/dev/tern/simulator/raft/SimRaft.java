package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.jraft.RaftNode;
import dev.tern.testkit.world.World;
import java.nio.file.FileSystem;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The Raft library of one simulated process.
 *
 * @param onDelicateStep told of each step after which a crash is rare and hard to bear
 * @param logEnds is given, for each group, a way to read its log's last index, or 0 once closed
 */
public record SimRaft(
    World world,
    Loop loop,
    SimThreads threads,
    FileSystem files,
    Runnable onDelicateStep,
    Map<String, LongSupplier> logEnds)
    implements RaftLibrary {
  @Override
  public String register(String group, Loop replicaLoop, Executor background) {
    return group;
  }

  @Override
  public RaftNode newNode(String id, PeerId self) {
    SimRaftNode node = new SimRaftNode(this, id, self);
    logEnds.put(id, () -> node.state.isActive() ? node.log.lastIndex() : 0);
    return node;
  }
}
