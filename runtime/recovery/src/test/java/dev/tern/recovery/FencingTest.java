package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The west is only cut off, and still runs, when an operator declares it lost. */
final class FencingTest {
  private static final SimLinks.Cut WEST_AWAY =
      (from, to) -> from.region().equals("west") != to.region().equals("west");

  private Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path folder;

  @Test
  void aRegionThatIsOnlyCutOffConfirmsNothingOnceItsActorsLiveElsewhere() {
    BackupFolder backup = cutOffWest();
    drill.declareLost("west");
    drill.restore("east", backup);
    assertThat(drill.confirm("east", append(2))).containsExactly(1L, 2L);
    assertWestConfirmsNothing();

    startWest();
    assertWestConfirmsNothing();
  }

  /** A limit of the fault model. The others must still never heed it. */
  @Test
  void afterAFenceThatLiedItConfirmsUntilItHearsAndNothingOfThatReachesTheOthers() {
    BackupFolder backup = cutOffWest();

    drill.declareLostUnfenced("west");
    drill.restore("east", backup);

    assertThat(drill.confirm("east", append(2))).containsExactly(1L, 2L);
    assertThat(drill.confirm("west", append(3))).containsExactly(1L, 3L);

    drill.cluster.links().remove(WEST_AWAY);
    drill.world.runForMs(10_000);
    assertWestConfirmsNothing();
    assertThat(drill.confirm("east", append(4))).containsExactly(1L, 2L, 4L);
  }

  /** A limit of the fault model: the old cluster hears nothing of its successor. */
  @Test
  void aClusterThatIsFencedForItsRestoreIsOffUntilSomebodyStartsItAgain() {
    drill.confirm("west", append(1));
    Drill next = new Drill(2, "tern-2", 3, "west");
    next.choices = it -> it.fencingBy(_ -> new FenceByRegions(drill::powerOff, List::of));
    next.restore("west", drill.backUp(folder));
    assertThat(next.confirm("west", append(2))).containsExactly(1L, 2L);

    assertThat(drill.cluster.nodes()).noneMatch(it -> it.process().alive());

    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(60_000);

    assertThat(drill.confirm("west", append(3))).containsExactly(1L, 3L);
    assertThat(next.confirm("west", append(4))).containsExactly(1L, 2L, 4L);
  }

  @Test
  void aRegionThatIsOnlyCutOffGoesOnConfirming() {
    cutOffWest();
    drill.world.runForMs(11 * 60_000);

    assertThat(drill.confirm("west", append(3))).containsExactly(1L, 3L);
  }

  @Test
  void aFenceThatFailsChangesNothing() {
    BackupFolder backup = cutOffWest();
    Topology before = drill.cluster.directory().topology();

    assertThatThrownBy(() -> drill.declareLost("west", _ -> failure())).hasMessage("no power");

    assertThat(drill.cluster.directory().topology()).isEqualTo(before);
    assertThatThrownBy(() -> drill.restore("east", backup)).hasMessageContaining("lost first");
    assertThat(drill.confirm("west", append(3))).containsExactly(1L, 3L);
  }

  @Test
  void nothingIsPoweredOffWhileTheDirectoryCannotRecordTheLoss() {
    cutOffWest();
    drill.silence("south", "east");

    assertThatThrownBy(() -> drill.declareLost("west")).hasMessageContaining("directory");

    assertThat(drill.confirm("west", append(3))).containsExactly(1L, 3L);
  }

  @Test
  void machinesThatComeBackAndAreAnsweredBeforeTheLossIsKnownAreFencedAgain() {
    BackupFolder backup = cutOffWest();
    AtomicInteger fences = new AtomicInteger();

    drill.declareLost(
        "west", name -> fences.incrementAndGet() == 1 ? comeBack() : drill.powerOff(name));
    drill.restore("east", backup);

    assertWestConfirmsNothing();
  }

  /** The hosts of the others poll the directory, and would hear in a second by themselves. */
  @Test
  void theLastPowerOffWaitsUntilTheOthersWouldNotAnswer() {
    drill = new Drill(1, "tern", 0, "east", "west", "south", "north");
    BackupFolder backup = cutOffWest();
    drill.staleTopology = drill.cluster.directory().topology();
    drill.world.after(40_000 * World.MS, () -> drill.staleTopology = null);
    AtomicInteger fences = new AtomicInteger();

    drill.declareLost(
        "west", name -> fences.incrementAndGet() == 1 ? drill.powerOff(name) : comeBack());
    // Later, its own replica of the directory would tell it.
    assertWestConfirmsNothing();
    drill.restore("east", backup);

    assertWestConfirmsNothing();
  }

  @Test
  void untilAnInterruptedFenceIsRepeatedNoActorIsRestoredAndNoNamesakeJoins() {
    BackupFolder backup = cutOffWest();
    AtomicInteger fences = new AtomicInteger();
    RegionFence once = _ -> fences.incrementAndGet() == 1 ? comeBack() : failure();
    assertThatThrownBy(() -> drill.declareLost("west", once)).hasMessage("no power");
    assertThat(drill.confirm("west", append(2))).containsExactly(1L, 2L);

    assertThatThrownBy(() -> drill.restore("east", backup)).hasMessageContaining("not fenced");

    drill.region("west").destroy();
    drill.cluster.links().remove(WEST_AWAY);
    SimRegion namesake = drill.cluster.start(Drill.shape("west"), 7001);
    drill.world.runForMs(10_000);
    assertThat(namesake.is(Standing.FENCING)).isTrue();

    drill.declareLost("west");
    drill.world.runForMs(10_000);
    assertThat(namesake.is(Standing.ACTIVE)).isTrue();
    drill.restore("east", backup);
    assertThat(drill.confirm("east", append(3))).containsExactly(1L, 3L);
  }

  @Test
  void aRegionThatIsLostAlreadyIsNotPoweredOffAgain() {
    cutOffWest();
    drill.declareLost("west");

    drill.declareLost("west", _ -> failure());

    assertThat(drill.region("west").is(Standing.LOST)).isTrue();
  }

  @Test
  void aCommandThatAnotherHasOvertakenDoesNotPowerOffTheNamesake() {
    BackupFolder backup = cutOffWest();
    CompletableFuture<Void> slow = new CompletableFuture<>();
    CompletableFuture<Topology> overtaken =
        drill.beginLoss("west", name -> drill.powerOff(name).thenCompose(_ -> slow));
    drill.world.runForMs(30_000);

    drill.declareLost("west");
    drill.region("west").destroy();
    drill.cluster.links().remove(WEST_AWAY);
    drill.rejoin("west");
    drill.restore("west", backup);
    slow.complete(null);
    drill.await(overtaken);

    assertThat(drill.confirm("west", append(2))).containsExactly(1L, 2L);
  }

  @Test
  void aFenceThatStillRunsWhenItsCommandIsOvertakenIsEnded() {
    CompletableFuture<Void> slow = overtakeAndRejoin();

    assertThat(slow).isCancelled();
  }

  @Test
  @ExpectedToFail("X220")
  void anOrderThatTheEndedFenceHadAlreadySentSparesTheNamesake() {
    var _ = overtakeAndRejoin();

    drill.powerOff("west").join();

    assertThat(drill.region("west").nodes()).allMatch(SimNode::ready);
  }

  /** Returns the fence of the command that was overtaken. */
  private CompletableFuture<Void> overtakeAndRejoin() {
    cutOffWest();
    CompletableFuture<Void> slow = new CompletableFuture<>();
    var _ = drill.beginLoss("west", _ -> slow);
    drill.world.runForMs(30_000);
    drill.declareLost("west");
    drill.region("west").destroy();
    drill.cluster.links().remove(WEST_AWAY);
    drill.rejoin("west");
    return slow;
  }

  @Test
  void survivorsThatAreRestartingAreWaitedFor() {
    drill = new Drill(1, "tern", 0, "east", "west", "south", "north");
    cutOffWest();
    for (String name : List.of("south", "north")) {
      drill.region(name).nodes().forEach(SimNode::crash);
      drill.world.after(
          30_000 * World.MS, () -> drill.region(name).nodes().forEach(SimNode::start));
    }

    drill.declareLost("west");

    assertThat(drill.region("west").is(Standing.LOST)).isTrue();
  }

  private BackupFolder cutOffWest() {
    drill.confirm("west", append(1));
    BackupFolder backup = drill.backUp(folder);
    drill.cluster.links().add(WEST_AWAY);
    return backup;
  }

  /** A fence after which the machines start at once, and reach the others for a few seconds. */
  private CompletableFuture<Void> comeBack() {
    var _ = drill.powerOff("west");
    drill.cluster.links().remove(WEST_AWAY);
    drill.region("west").nodes().forEach(SimNode::start);
    CompletableFuture<Void> done = new CompletableFuture<>();
    drill.world.after(
        10_000 * World.MS,
        () -> {
          drill.cluster.links().add(WEST_AWAY);
          done.complete(null);
        });
    return done;
  }

  private static CompletableFuture<Void> failure() {
    return CompletableFuture.failedFuture(new RecoveryFailed("no power"));
  }

  private void startWest() {
    drill.region("west").nodes().forEach(SimNode::start);
    drill.world.runForMs(60_000);
  }

  private void assertWestConfirmsNothing() {
    List<Answer> answers = new ArrayList<>();
    drill.client("west").caller().call(append(9), answers::add);
    drill.client("west").caller().call(SingleProbeRef.Requests.look("ana"), answers::add);
    drill.world.runForMs(5000);
    assertThat(answers).hasSize(2).noneMatch(Answer.Confirmed.class::isInstance);
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append("ana", tag, 0);
  }
}
