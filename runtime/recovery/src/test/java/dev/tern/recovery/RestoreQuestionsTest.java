package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore sees to before it changes anything. */
final class RestoreQuestionsTest {
  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");
  private final List<String> poweredOff = new ArrayList<>();

  @Test
  void aNewClusterFirstPowersOffEveryRegionOfTheOld(@TempDir Path folder) {
    successor().restore("west", drill.backUp(folder));

    assertThat(poweredOff).containsExactly("tern west", "tern east", "tern south");
  }

  @Test
  void butNoneIfItsRestoreIsRefused(@TempDir Path folder) {
    BackupFolder partial = drill.backUp(folder, "west");

    assertThatThrownBy(() -> successor().restore("west", partial))
        .hasMessageContaining("No backup given");
    assertThat(poweredOff).isEmpty();
  }

  @Test
  void aBackupThatIsOlderThanTheRecordsOfTradesNeedsTheOperatorsWord(@TempDir Path folder) {
    drill.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    BackupFolder backup = drill.backUp(folder);
    drill.region("east").destroy();
    drill.declareLost("east");
    drill.operator.stepWallClock(Duration.ofDays(8).toMillis());

    assertThatThrownBy(() -> drill.restore("west", backup)).hasMessageContaining("over a week old");
    drill.acceptsLoss = true;
    assertThat(drill.restore("west", backup).restored()).isOne();
  }

  @Test
  void aBackupThatARestoreWentWithoutBringsNothingBackLater(@TempDir Path folder) {
    Drill five = new Drill(1, "tern", 0, "west", "north", "middle", "east", "south");
    BackupFolder monday = five.backUp(folder.resolve("monday"));
    String minted =
        "~" + LostRegions.member(five.cluster.directory().topology(), "east").id() + "~bo";
    five.confirm("east", SingleProbeRef.Requests.append(minted, 1, 0));
    BackupFolder givenUp = five.backUp(folder.resolve("tuesday"), "east");
    five.region("east").destroy();
    five.declareLost("east");
    five.restore("south", monday);

    five.region("south").destroy();
    five.declareLost("south");
    five.restore("west", monday, givenUp);

    assertThat(five.confirm("west", SingleProbeRef.Requests.append(minted, 2, 0)))
        .containsExactly(2L);
  }

  private Drill successor() {
    Drill next = new Drill(2, "tern-2", 3, "west");
    next.choices =
        it ->
            it.fencingBy(
                cluster ->
                    new FenceByRegions(
                        region -> {
                          poweredOff.add(cluster + " " + region);
                          return CompletableFuture.allOf();
                        },
                        List::of));

    return next;
  }
}
