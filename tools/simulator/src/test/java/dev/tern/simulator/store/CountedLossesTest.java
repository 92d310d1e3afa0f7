package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.guard.RejoinGuard;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One disk is emptied and another member is gone, which an operator accepts. */
final class CountedLossesTest {
  @Test
  void theLossCountsOnce() {
    acceptLoss(false);
  }

  @Test
  @ExpectedToFail("S66")
  void alsoIfTheEmptiedMemberRestartsBeforeItHasCaughtUp() {
    acceptLoss(true);
  }

  private static void acceptLoss(boolean restarts) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine emptied = cluster.machines.get(0);
          StoreMachine survivor = cluster.machines.get(1);
          StoreMachine gone = cluster.machines.get(2);
          gone.halt(false);
          emptied.halt(false);
          emptied.disk = new SimDisk();
          emptied.start();
          cluster.world.runForMs(20_000);
          long nowNanos = cluster.world.nanos();
          cluster.history.accept(new StoreHistory.AcceptedLoss(0, nowNanos, nowNanos));
          Runnable giveUp =
              () -> {
                episodes.operator.declareGone(gone);
                episodes.operator.acceptLoss();
              };

          for (int i = 0; i < 100 && emptied.logEnd(GROUP) == 0; i++) {
            giveUp.run();
            cluster.world.runUntil(() -> emptied.logEnd(GROUP) > 0, 250);
          }
          assertThat(emptied.logEnd(GROUP)).as(cluster.status()).isPositive();
          if (restarts) {
            emptied.crash(true, 100);
          }
          episodes.operator.require("the two did not go on", giveUp, emptied::isReady);
          cluster.world.runForMs(3_000);

          assertThat(RejoinGuard.lossesBefore(survivor.health().get(GROUP).term()))
              .as("losses")
              .isOne();
        });
  }
}
