package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.data.ActorRow;
import dev.tern.core.data.KeptState;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.StateReader;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.trades.MerchantType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters go on from one backup, and neither follows the other. */
final class SiblingClustersTest {
  private final Drill game = new Drill(1, "tern", 0, "west");

  @TempDir Path root;

  @Test
  void anErasureInARehearsalDeletesNoPlayerWhoHasPlayedOn() {
    game.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
    BackupFolder monday = game.backUp(root.resolve("monday"));
    game.listBeside(monday).addFrom(monday);
    Drill rehearsal = new Drill(2, "rehearsal", 1, "west");
    rehearsal.choices = Restore::asRehearsal;
    rehearsal.restore("west", monday);
    rehearsal.listBeside(monday).add(List.of(rehearsal.erase(SingleProbeType.INSTANCE, "ana")));
    BackupFolder erased = rehearsal.backUp(root.resolve("erased"));
    rehearsal.listBeside(erased).addFrom(erased);
    game.confirm("west", SingleProbeRef.Requests.append("ana", 2, 0));
    BackupFolder tuesday = game.backUp(root.resolve("tuesday"));

    Drill ofTheSameBackup = new Drill(4, "tern-4", 1, "west").heedingLists();
    ofTheSameBackup.restore("west", monday);
    Drill next = new Drill(3, "tern-2", 1, "west").heedingLists();
    next.restore("west", monday, tuesday);

    assertThat(ofTheSameBackup.confirm("west", SingleProbeRef.Requests.look("ana")))
        .containsExactly(1L);
    assertThat(next.confirm("west", SingleProbeRef.Requests.look("ana"))).containsExactly(1L, 2L);
  }

  @Test
  void aStateOfOneIsNotPutPastATradeOfTheOther() {
    Merchants.open(game).create("ana", "bo");
    BackupFolder first = game.backUp(root);
    Merchants two = restored(2, first);
    two.confirm(Merchants.deal(1, 50, "ana", "bo"));
    KeptState givenUp = KeptState.of(ana(two.drill()).toBytes());
    Merchants three = restored(3, first);
    three.confirm(Merchants.deal(2, 100, "ana", "bo"));
    KeptState now = ana(three.drill());
    StateReader reader = readerOf(three.drill());

    var request =
        new StateRestore(MerchantType.INSTANCE)
            .request(now.row(), givenUp.rowBeside(now), now.row().version());

    assertThatThrownBy(() -> three.drill().await(reader.call(request)))
        .hasMessageContaining("last with 'bo'");
  }

  private static Merchants restored(int number, BackupFolder backup) {
    Merchants next = Merchants.open(new Drill(number, "tern-" + number, 1, "west"));
    next.drill().restore("west", backup);
    return next;
  }

  private static KeptState ana(Drill in) {
    in.world.runForMs(2000);
    ActorRow row = in.await(readerOf(in).get(MerchantType.INSTANCE, "ana", true));
    return new KeptState(row, Lineage.of(in.cluster.directory().topology()).cluster());
  }

  private static StateReader readerOf(Drill in) {
    return new StateReader((call, then) -> in.region("west").nodes().getFirst().call(call, then));
  }
}
