package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A node suspects a run that waits, and takes that back when it has ended. */
final class PardonTest extends Casino {
  private static final ActorId TABLE = ActorId.of(TableType.INSTANCE.id(), "t");

  private final String keeper = Objects.requireNonNull(honest.routes().owner(0)).host();
  private final List<SimNode> others =
      home.nodes().stream().filter(it -> !it.name().equals(keeper)).toList();
  private final SimNode waiting = others.getFirst();

  @Test
  void aHostThatWasPausedMeanwhileDoesNotBringTheBanBack() {
    others.getLast().process().pause(6000);
    waiting.suspect(TABLE, TableType.MOVE.id());
    world.runForMs(50);

    pardonAsANodeDoes();

    assertTheMethodRuns();
  }

  @Test
  void theBanEndsThoughItsNodeIsCutOffJustAfterTheRun() {
    waiting.suspect(TABLE, TableType.MOVE.id());
    world.runForMs(50);
    SimLinks.Cut cut = (from, to) -> from.equals(waiting.process()) != to.equals(waiting.process());
    cluster.links().add(cut);

    pardonAsANodeDoes();
    cluster.links().remove(cut);

    assertTheMethodRuns();
  }

  @Test
  void andThoughItDies() {
    waiting.suspect(TABLE, TableType.MOVE.id());
    world.runForMs(50);

    waiting.crash();

    assertTheMethodRuns();
  }

  @Test
  void aSuspicionHoldsForAsLongAsItIsRenewed() {
    for (int i = 0; i < 20; i++) {
      waiting.suspect(TABLE, TableType.MOVE.id());
      assertQuarantined(call(honest, move("t", false)));
    }
  }

  @Test
  void aPardonLiftsNoBanForARunThatHasCostAnotherNode() {
    others.getLast().condemnAndCrash(TABLE, TableType.MOVE.id());

    pardonAsANodeDoes();
    world.runForMs(20_000);

    assertQuarantined(call(honest, move("t", false)));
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
