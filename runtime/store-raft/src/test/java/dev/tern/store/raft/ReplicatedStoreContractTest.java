package dev.tern.store.raft;

import dev.tern.core.store.Store;
import dev.tern.store.raft.StoreSettings.Node;
import dev.tern.store.raft.StoreSettings.WritePath;
import dev.tern.testkit.contract.StoreContract;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.TempDir;

/** The contract, on three replicas of two groups, by each write path. */
class ReplicatedStoreContractTest {
  private static final int GROUPS = 2;

  private static Rig rig;
  private static Rig.Caller folded;
  private static Rig.Caller direct;

  @BeforeAll
  static void start(@TempDir Path folder) {
    rig = new Rig(folder);
    folded = startRegion("folded", WritePath.FOLDED);
    direct = startRegion("direct", WritePath.DIRECT);
    rig.awaitReady();
  }

  private static Rig.Caller startRegion(String name, WritePath path) {
    List<Node> nodes = rig.nodes(name, 3);
    for (Node node : nodes) {
      rig.start(
          StoreSettings.defaults(node, nodes, GROUPS, Rig.addresses(nodes), Rig.MEMORY_BYTES)
              .withWritePath(path));
    }
    return rig.callerBeside(nodes.getFirst());
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  private static void drive(
      Rig.Caller caller, Consumer<Store> calls, CompletableFuture<?> answered) {
    caller.loop().execute(() -> calls.accept(caller.adapters().store()));
    Rig.await(answered);
  }

  abstract static class Replicated extends StoreContract {
    /** On busy cores so large an entry can cost a leader its office, which fails the call. */
    @Override
    protected int attemptsAtTheLargestState() {
      return 20;
    }
  }

  @Nested
  class Folded extends Replicated {
    @Override
    protected void drive(Consumer<Store> calls, CompletableFuture<?> answered) {
      ReplicatedStoreContractTest.drive(folded, calls, answered);
    }
  }

  @Nested
  class Direct extends Replicated {
    @Override
    protected void drive(Consumer<Store> calls, CompletableFuture<?> answered) {
      ReplicatedStoreContractTest.drive(direct, calls, answered);
    }
  }
}
