package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Request;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.trades.Merchant;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Updates that belong together, of which a restore must not leave only some. */
final class HalfRestoredTest {
  private static final long EIGHT_DAYS_MS = 8 * 86_400_000L;

  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path folder;

  @Test
  void aTaskThatHadMadeItsFirstUpdateMakesItsSecond() {
    Request ana = SingleProbeRef.Requests.look("ana");
    Request bo = SingleProbeRef.Requests.look("bo");
    drill.confirm("west", ana.withMoveHere());
    drill.confirm("south", bo.withMoveHere());
    drill.silence("west", "south");
    Request task =
        SingleProbeRef.Requests.relay("ana", 10, "bo", "lobby").withIdempotencyKey("once");
    drill.call("west", task);
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");

    next.restore("east", drill.backUp(folder));
    next.call("east", task);
    next.world.runForMs(120_000);

    assertThat(next.confirm("east", ana)).containsExactly(10L);
    assertThat(next.confirm("east", bo)).containsExactly(11L);
  }

  /** A limit of the fault model: no record of the trade is left. */
  @Test
  void aTradeThatIsOverAWeekOldIsTornOnlyByARestoreThatAcceptsTheLoss() {
    Merchants east = Merchants.open(drill);
    east.create("seller", Merchant.NOTARY);
    east.in("south").create("buyer");
    BackupFolder backup = drill.backUp(folder);
    east.confirm(Merchants.deal(1, 30, "buyer", "seller"));
    drill.world.runForMs(5000);
    drill.cluster.nodes().forEach(node -> node.process().pause(EIGHT_DAYS_MS));
    drill.operator.pause(EIGHT_DAYS_MS);
    drill.regionNames().forEach(it -> drill.client(it).process().pause(EIGHT_DAYS_MS));
    // Records of trades are first swept after an hour of running.
    drill.world.runForMs(EIGHT_DAYS_MS + 61 * 60_000);
    east.lose("south");
    assertThatThrownBy(() -> drill.restore("east", backup)).hasMessageContaining("over a week old");
    drill.acceptsLoss = true;

    drill.restore("east", backup);

    assertThat(east.deals("seller")).containsExactly(1L);
    assertThat(east.deals("buyer")).isEmpty();
  }
}
