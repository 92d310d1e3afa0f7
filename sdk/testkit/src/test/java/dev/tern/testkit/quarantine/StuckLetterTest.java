package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.World;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A letter's run never ends, so its loop falls silent, and its shard moves. */
final class StuckLetterTest extends Casino {
  private static final ActorId TABLE = ActorId.of(TableType.INSTANCE.id(), "t");

  @Test
  void theHeirDoesNotBeginIt() {
    assertThat(nodesThatBeginItIfWordTakesMs(300)).isEqualTo(1);
  }

  @Test
  @ExpectedToFail("T1")
  void notEvenIfTheFirstMachineStallsBeforeItCanTell() {
    assertThat(nodesThatBeginItIfWordTakesMs(5000)).isEqualTo(1);
  }

  /** Another node stands in for the first one's watchdog. */
  private int nodesThatBeginItIfWordTakesMs(long ms) {
    String owner = Objects.requireNonNull(honest.routes().owner(TABLE.shard())).host();
    SimNode stuck =
        home.nodes().stream().filter(it -> it.name().equals(owner)).findAny().orElseThrow();
    SimNode other =
        home.nodes().stream().filter(it -> !it.name().equals(owner)).findAny().orElseThrow();
    Fouls.BEGUN.set(
        () -> {
          Fouls.BEGUN.remove();
          cluster
              .links()
              .add((from, to) -> from.equals(stuck.process()) != to.equals(stuck.process()));
          stuck.losePower();
          world.after(ms * World.MS, () -> other.suspect(TABLE, TableType.MOVE.id()));
        });

    call(rogue, TableRef.Requests.relay("hub", "t", true));
    world.runForMs(7500);
    return stops();
  }
}
