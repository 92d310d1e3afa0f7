package dev.tern.store.raft.group;

import dev.tern.store.raft.group.LocalGroup.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Faults drawn from a seed strike while entries are in flight. Any number of replicas may restart
 * or be cut off at once, and one disk at a time may forget. -Dtern.seeds runs more seeds.
 */
class RandomFaultsIT {
  @TempDir Path root;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("tern.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingConfirmedIsLost(long seed) throws IOException {
    Random random = new Random(seed);
    try (LocalGroup group = new LocalGroup(root, seed % 2 == 0 ? 3 : 5)) {
      group.tuning = settings -> settings.withSnapshotLogBytes(32 << 10);
      group.start();
      List<Path> backups = new ArrayList<>();
      for (Node node : group.nodes) {
        group.write(50);
        node.stop();
        backups.add(node.folder.backUp());
        node.start();
        node.awaitCaughtUp();
      }
      for (int round = 0; round < 6; round++) {
        int forgetful = random.nextInt(group.nodes.size());
        for (int fault = 0; fault < 5; fault++) {
          group.writeWithoutWaiting(100);
          Await.ms(random.nextBoolean() ? random.nextInt(4) : random.nextInt(600));
          strike(group, random, group.nodes.get(forgetful), backups.get(forgetful));
        }
        group.heal();
        group.nodes.stream().filter(node -> !node.isUp()).forEach(Node::start);
        group.assertNothingLost(group.nodes);
      }
    }
  }

  private static void strike(LocalGroup group, Random random, Node forgetful, Path backup)
      throws IOException {
    Node node = group.nodes.get(random.nextInt(group.nodes.size()));
    switch (random.nextInt(8)) {
      case 0 -> group.isolate(node);
      case 1 -> group.cut(node, group.others(node).getFirst());
      case 2 -> group.heal();
      case 3 -> node.vanish();
      case 4 -> {
        node.vanish();
        node.start();
      }
      case 5 ->
          group.nodes.stream()
              .filter(Node::leads)
              .forEach(it -> it.tell(replica -> replica.transferLeadership(null)));
      default -> {
        forgetful.vanish();
        if (random.nextBoolean()) {
          forgetful.folder.wipe();
        } else if (random.nextBoolean() || !Files.exists(forgetful.folder.path().resolve("log"))) {
          forgetful.folder.restore(backup);
        } else {
          forgetful.folder.cutLogShort(random);
        }
        forgetful.start();
      }
    }
  }
}
