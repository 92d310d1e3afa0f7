package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.store.raft.group.ProcessGroup.Node;
import dev.tern.store.raft.group.ReplicaHealth.Phase;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes under a steady load of writes and reads. Stalls are printed, never judged. */
@Execution(ExecutionMode.CONCURRENT)
class ReplicaFaultsIT {
  @TempDir Path root;

  @Test
  void leadersAreKilledPausedAndStopped() throws IOException {
    try (ProcessGroup group = new ProcessGroup(root, null)) {
      for (int round = 0; round < 3; round++) {
        Node leader = group.start();
        long began = System.nanoTime();
        leader.kill();
        printStall(group, "kill -9", began);

        leader = group.start();
        began = System.nanoTime();
        leader.signal("STOP");
        group.awaitLeader(group.others(leader));
        leader.signal("CONT");
        printStall(group, "SIGSTOP", began);

        leader = group.settle();
        began = System.nanoTime();
        leader.stop();
        printStall(group, "graceful stop", began);
      }
      group.start();
      group.nodes.forEach(Node::kill);
      group.start();
      group.assertHistoryHolds();
    }
  }

  @Test
  void eachReplicaInTurnComesBackEmpty() throws IOException {
    try (ProcessGroup group = new ProcessGroup(root, null)) {
      group.start();
      group.awaitWrites(5000); // Enough for the log to have been truncated.
      for (Node node : group.nodes) {
        node.kill();
        node.folder.wipe();
        group.start();
      }
      group.assertHistoryHolds();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForgetfulAndALaggingReplicaWaitForTheDeadLeader(boolean empty) throws IOException {
    try (ProcessGroup group = new ProcessGroup(root, null)) {
      Node forgetful = group.others(group.start()).getFirst();
      forgetful.kill();
      Path backup = forgetful.folder.backUp();
      Node leader = group.start();
      Node lagging =
          group.others(leader).stream().filter(it -> it != forgetful).findFirst().orElseThrow();
      lagging.kill();
      group.awaitWrites(500);
      leader.kill();
      forgetful.kill();
      if (empty) {
        forgetful.folder.wipe();
      } else {
        forgetful.folder.restore(backup);
      }
      forgetful.start();
      lagging.start();
      group.await(() -> forgetful.phase == Phase.ASKING && lagging.phase == Phase.ASKING);
      Await.ms(3000);
      assertThat(group.others(leader)).allMatch(node -> node.phase == Phase.ASKING);
      group.start();
      group.assertHistoryHolds();
    }
  }

  @Test
  void slowDisksCauseNoElectionAndDoNotPreventOne() throws IOException {
    try (ProcessGroup group = new ProcessGroup(root, compileBadDisk())) {
      Node leader = group.start();
      long term = leader.term;
      for (Node node : group.nodes) {
        Files.createFile(node.badDisk);
      }
      Await.ms(8000);
      assertThat(group.nodes).allMatch(node -> node.term == term);
      long began = System.nanoTime();
      leader.kill();
      Node successor = group.awaitLeader(group.others(leader));
      System.out.printf(
          "slow disks: a new leader after %d ms, %d terms on%n",
          (System.nanoTime() - began) / 1_000_000, successor.term - term);
      for (Node node : group.nodes) {
        Files.delete(node.badDisk);
      }
      group.start();
      group.assertHistoryHolds();
    }
  }

  @Test
  void aLeaderWithASlowDiskHandsOver() throws IOException {
    try (ProcessGroup group = new ProcessGroup(root, compileBadDisk())) {
      Node leader = group.start();
      long began = System.nanoTime();
      Files.createFile(leader.badDisk);
      group.awaitLeader(group.others(leader));
      printStall(group, "the leader's disk slowed", began);
      Files.delete(leader.badDisk);
      group.assertHistoryHolds();
    }
  }

  @Test
  void fullDisksEndNoProcessAndRecoverWithTheSpace() throws IOException {
    try (ProcessGroup group = new ProcessGroup(root, compileBadDisk())) {
      Node leader = group.start();
      leader.fillDisk();
      group.awaitLeader(group.others(leader));
      group.awaitWrites(200);
      for (Node node : group.nodes) {
        node.fillDisk();
      }
      Await.ms(3000);
      assertThat(group.nodes).allMatch(node -> node.isAlive() && node.phase != Phase.LEADING);
      for (Node node : group.nodes) {
        Files.delete(node.badDisk);
      }
      group.assertHistoryHolds();
    }
  }

  private static void printStall(ProcessGroup group, String fault, long beganNanos) {
    group.awaitWrites(300);
    System.out.printf("%s: no write for %d ms%n", fault, group.longestStallMs(beganNanos));
  }

  private Path compileBadDisk() throws IOException {
    assumeTrue(
        Files.isExecutable(Path.of("/usr/bin/cc")) && Files.exists(Path.of("/proc/self")),
        "needs Linux and cc");
    Path source = root.resolve("bad-disk.c");
    Path library = root.resolve("bad-disk.so");
    try (InputStream in = ReplicaFaultsIT.class.getResourceAsStream("bad-disk.c")) {
      Files.copy(in, source);
    }
    Process compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), source.toString())
            .start();
    assertThat(compiler.onExit().join().exitValue()).isZero();
    return library;
  }
}
