package dev.tern.store.raft;

import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.config.StoreSettings.WritePath;
import dev.tern.testkit.contract.StoreContract;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.TempDir;

/** The contract, on three replicas of two groups, by each write path. */
class ReplicatedStoreContractTest {
  private static final int GROUPS = 2;

  private static final Map<String, List<Node>> REGIONS = new HashMap<>();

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
    REGIONS.put(name, nodes);
    return rig.callerBeside(nodes.getFirst());
  }

  /** Returns a new caller, which has found the leaders. */
  private static Rig.Caller restartRegion(String name) {
    List<Node> nodes = REGIONS.get(name);
    nodes.forEach(rig::stop);
    nodes.forEach(rig::restart);
    rig.awaitReady();
    Rig.Caller caller = rig.callerBeside(nodes.getFirst());
    Commit none = new Commit(new byte[0]);
    IntStream.range(0, GROUPS)
        .forEach(it -> caller.<int[]>call((ports, done) -> ports.store().check(it, none, done)));
    return caller;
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

    @Override
    protected boolean startCold() {
      folded = restartRegion("folded");
      return true;
    }
  }

  @Nested
  class Direct extends Replicated {
    @Override
    protected void drive(Consumer<Store> calls, CompletableFuture<?> answered) {
      ReplicatedStoreContractTest.drive(direct, calls, answered);
    }

    @Override
    protected boolean startCold() {
      direct = restartRegion("direct");
      return true;
    }
  }
}
