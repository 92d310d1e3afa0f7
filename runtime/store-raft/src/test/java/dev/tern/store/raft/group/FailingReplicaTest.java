package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Check;
import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.ReplicaHealth.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose process lives, while its disk takes no writes or one of its checks fails. */
@Execution(ExecutionMode.CONCURRENT)
class FailingReplicaTest {
  @TempDir Path root;
  private LocalGroup group;
  private Node leader;
  private Node failing;
  private Node third;

  @BeforeEach
  void start() {
    group = new LocalGroup(root, 3);
    leader = group.start();
    failing = group.others(leader).getFirst();
    third = group.others(leader).getLast();
    group.write(20);
    group.assertNothingLost(group.nodes);
  }

  @AfterEach
  void stop() {
    group.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullDiskDoesNotKeepAMemberThatRestartsWaiting(boolean itRestartsToo) {
    fill();
    if (itRestartsToo) {
      failing.stop();
      failing.start();
    }
    third.vanish();
    third.start();

    group.assertNothingLost(List.of(leader, third));

    failing.unwritable = false;
    group.assertNothingLost(group.nodes);
    group.await(() -> !failing.replica.health().disk().failing());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theGroupStillWaitsForEntriesThatOnlyTheFullDiskHas(boolean itRestartsToo)
      throws IOException {
    leader.stop();
    Path old = leader.folder.backUp();
    leader.start();
    group.assertNothingLost(group.nodes);
    group.isolate(third);
    // It may have taken over, and a leader that is cut off takes a while to notice.
    group.await(() -> !third.leads());
    group.assertNothingLost(List.of(leader, failing));
    fill();
    leader.vanish();
    leader.folder.restore(old);
    if (itRestartsToo) {
      failing.stop();
      failing.start();
    }
    group.heal();
    leader.start();

    group.assertWaits("No space left");

    failing.unwritable = false;
    group.assertNothingLost(group.nodes);
  }

  /** The commit mark and the sightings would hide a lapse here, but they lag by a second. */
  @Test
  void aFullDiskStillTellsHowFarItsLogHadCome() {
    long appliedIndex = failing.ledger.appliedIndex();
    fill();
    failing.stop();

    assertThat(ClosedReplicaStatus.read(failing.folder.path()))
        .isNotNull()
        .satisfies(it -> assertThat(it.log().index()).isGreaterThanOrEqualTo(appliedIndex));
  }

  @Test
  void aSyncMarkThatCannotBeWrittenIsReportedAndHoldsUpNoOtherMark() throws IOException {
    Path folder = failing.folder.path();
    failing.stop();
    Path mark = folder.resolve("log/synced");
    Files.delete(mark);
    Files.createSymbolicLink(mark, folder.resolve("missing/synced"));
    Files.delete(folder.resolve("committed"));
    failing.start();

    group.assertNothingLost(group.nodes);

    group.await(
        () -> failing.replica.health().disk().problem().contains("marks cannot be written"));
    group.await(() -> Files.exists(folder.resolve("committed")));
  }

  @Test
  void aCheckThatFailsWhileApplyingStopsTheReplicaAndConfirmsNothing() {
    leader.buggy = true;

    assertThat(leader.propose(group.freshNumber(), 100).join())
        .isInstanceOf(ReplicaResult.InDoubt.class);

    leader.buggy = false;
    assertStaysStopped(leader, "the ledger is wrong");
  }

  @Test
  void anErrorWhileApplyingEndsTheRunAndItsMachineIsGivenNothingMore() {
    Ledger hurt = failing.ledger;
    int before = hurt.size();
    hurt.heapRunsOut = true;

    group.write(20);

    group.await(() -> failing.ledger != hurt);
    group.assertNothingLost(group.nodes);
    assertThat(hurt.size()).isEqualTo(before + 1);
  }

  @Test
  void aCheckThatFailsOnTheLoopStopsTheReplicaAndItsCallersAreRefused() {
    CompletableFuture<ReplicaResult> later = new CompletableFuture<>();
    leader.tell(
        replica ->
            replica.barrier(
                passed -> {
                  replica.barrier(later::complete);
                  Check.that(false, "a turn is wrong");
                }));

    assertThat(later.join()).isInstanceOf(ReplicaResult.Refused.class);

    assertStaysStopped(leader, "a turn is wrong");
  }

  private void assertStaysStopped(Node stopped, String reason) {
    group.await(() -> stopped.replica.health().phase() == Phase.STOPPED);
    List<Node> others = group.others(stopped);
    others.getFirst().vanish();
    others.getFirst().start();
    group.write(20, others);
    Await.ms(2500);
    ReplicaHealth health = stopped.replica.health();
    assertThat(health.phase()).isEqualTo(Phase.STOPPED);
    assertThat(health.disk().problem()).contains(reason);
    assertThat(health.disk().failedChecks()).isEqualTo(1);
    assertThat(health.disk().failing()).isTrue();
    assertThat(stopped.replica.caughtUp()).isFalse();
    assertThat(stopped.ask(Replica::barrier).join()).isInstanceOf(ReplicaResult.Refused.class);

    stopped.stop();
    stopped.start();
    group.assertNothingLost(group.nodes);
  }

  /** The replica fails at the next entry, and then each time that it opens. */
  private void fill() {
    failing.unwritable = true;
    var _ = group.awaitLeader(List.of(leader, failing)).propose(group.freshNumber(), 100);
    group.await(() -> failing.replica.health().disk().failing());
    assertThat(failing.replica.health().disk().problem()).contains("No space left");
  }
}
