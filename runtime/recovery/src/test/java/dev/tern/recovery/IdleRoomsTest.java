package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.rooms.MultiRoomRef;
import dev.tern.testkit.rooms.MultiRoomType;
import dev.tern.testkit.rooms.SingleRoomRef;
import dev.tern.testkit.rooms.SingleRoomType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two rooms of the east have been quiet for long. One guest's gateway dies just as something
 * happens to the region. Nobody calls the rooms, so nothing but Tern can wake them to see him out.
 */
final class IdleRoomsTest {
  private Drill drill = withRooms(new Drill(1, "tern", 0, "south", "west", "east"));

  @TempDir Path folder;

  @Test
  void heLeavesAfterADeploy() {
    gatherAndLoseAGateway();
    withRooms(drill);

    assertThatOnlyHeHasLeft();
  }

  @Test
  void afterALeave() {
    gatherAndLoseAGateway();
    drill.region("east").nodes().getFirst().requestLeave("south");
    assertThat(drill.world.runUntil(() -> drill.region("east").is(Standing.LEFT), 60_000)).isTrue();
    drill.region("east").destroy();

    assertThatOnlyHeHasLeft();
  }

  @Test
  void afterAPromotion() {
    drill.turnStandbysOn();
    gatherAndLoseAGateway();
    drill.promote("east");

    assertThatOnlyHeHasLeft();
  }

  @Test
  void afterTheRestoreOfTheRegion() {
    gatherAndLoseAGateway();
    BackupFolder backup = drill.backUpAtOnce(folder);
    drill.region("east").destroy();
    drill.declareLost("east");
    drill.restore("south", backup);

    assertThatOnlyHeHasLeft();
  }

  @Test
  void bothLeaveInANewCluster() {
    gatherAndLoseAGateway();
    BackupFolder backup = drill.backUpAtOnce(folder);
    drill = withRooms(new Drill(2, "tern-2", 3, "south", "west", "east"));
    drill.restore("south", backup);

    assertThat(laterHappenings())
        .allSatisfy(
            it ->
                assertThat(it)
                    .containsExactlyInAnyOrder("JOINED ana", "JOINED bo", "LEFT ana", "LEFT bo"));
  }

  private static Drill withRooms(Drill drill) {
    drill.deploy(SingleRoomType.INSTANCE, MultiRoomType.INSTANCE);
    return drill;
  }

  private void gatherAndLoseAGateway() {
    drill.call("east", SingleRoomRef.Requests.touch("inn"));
    drill.call("east", MultiRoomRef.Requests.touch("hall"));
    SimClient doomed = drill.region("west").connect(CallerSettings.defaults());
    attend(drill.client("west"), "ana");
    attend(doomed, "bo");
    drill.world.runForMs(120_000);
    doomed.process().kill();
  }

  private void attend(SimClient gateway, String guest) {
    gateway.caller().watch(SingleRoomRef.Requests.attend("inn", guest), _ -> {});
    gateway.caller().watch(MultiRoomRef.Requests.attend("hall", guest), _ -> {});
    drill.world.runForMs(3000);
  }

  private void assertThatOnlyHeHasLeft() {
    assertThat(laterHappenings())
        .allSatisfy(it -> assertThat(it).containsExactly("JOINED ana", "JOINED bo", "LEFT bo"));
  }

  private List<List<String>> laterHappenings() {
    drill.world.runForMs(60_000);
    return List.of(
        happenings(SingleRoomRef.Requests.happenings("inn", 0)),
        happenings(MultiRoomRef.Requests.happenings("hall", 0).withView(View.LATEST)));
  }

  private List<String> happenings(Request read) {
    Answer.Confirmed answer = (Answer.Confirmed) drill.call("west", read).getLast();
    return SingleRoomType.HAPPENINGS.decode(requireNonNull(answer.result())).events().stream()
        .map(it -> it.occasion() + " " + it.player())
        .toList();
  }
}
