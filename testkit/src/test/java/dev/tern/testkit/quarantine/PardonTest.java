package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.Links;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node condemns a run that waits, and takes that back when it has ended. */
final class PardonTest extends Casino {
  private static final ActorId TABLE = ActorId.of(TableType.INSTANCE.id(), "t");

  private final String keeper = Objects.requireNonNull(honest.routes().owner(0)).host();
  private final List<SimNode> others =
      home.nodes().stream().filter(it -> !it.name().equals(keeper)).toList();
  private final SimNode waiting = others.getFirst();

  @Test
  void aHostThatWasPausedMeanwhileDoesNotBringTheBanBack() {
    others.getLast().process().pause(6000);
    waiting.condemn(TABLE, TableType.MOVE.id());
    world.runForMs(50);

    pardonAsANodeDoes();

    assertTheMethodRuns();
  }

  @Test
  @ExpectedToFail("E54")
  void theBanEndsThoughItsNodeIsCutOffJustAfterTheRun() {
    waiting.condemn(TABLE, TableType.MOVE.id());
    world.runForMs(50);
    Links.Cut cut = (from, to) -> from.equals(waiting.process()) != to.equals(waiting.process());
    cluster.links().add(cut);

    pardonAsANodeDoes();
    cluster.links().remove(cut);

    assertTheMethodRuns();
  }

  private void pardonAsANodeDoes() {
    for (int i = 0; i < 10; i++) {
      waiting.pardon(TABLE, TableType.MOVE.id());
      world.runForMs(500);
    }
  }

  private void assertTheMethodRuns() {
    world.runForMs(20_000);
    assertThat(call(honest, move("t", false))).isInstanceOf(Answer.Confirmed.class);
  }
}
