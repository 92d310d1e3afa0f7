package dev.tern.simulator.store;

import static dev.tern.simulator.store.ScriptedStore.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.store.Store;
import dev.tern.store.raft.group.guard.RejoinGuard;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The power fails, and one member never returns. That is the one bad disk, and no loss. */
final class GoneMemberTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theShardsSeeNoLossThoughAMemberRestartsAsTheGroupGoesOn(boolean restarts) {
    ScriptedStore.play(
        (cluster, episodes) -> {
          StoreMachine first = cluster.machines.get(0);
          StoreMachine gone = cluster.machines.get(2);
          gone.halt(true);
          cluster.machines.forEach(it -> it.crash(true, 100));
          cluster.world.runForMs(5_000);
          Runnable giveUp = () -> episodes.operator.declareGone(gone);
          giveUp.run();
          assertThat(cluster.world.runUntil(() -> hasJumped(first), 20_000)).isTrue();
          if (restarts) {
            first.crash(true, 100);
          }
          long sinceNanos = cluster.world.nanos();

          episodes.operator.require(
              "the two did not go on", giveUp, () -> cluster.hasConfirmed(sinceNanos));

          assertThat(cluster.history.timelines().stream().flatMap(it -> it.stream()))
              .noneMatch(
                  it ->
                      it instanceof StoreHistory.Grant grant
                          && grant.epoch() >= Store.EPOCHS_BETWEEN_LOSSES);
        });
  }

  private static boolean hasJumped(StoreMachine machine) {
    return machine.health().containsKey(GROUP)
        && RejoinGuard.jumpsBefore(machine.health().get(GROUP).term()) > 0;
  }
}
