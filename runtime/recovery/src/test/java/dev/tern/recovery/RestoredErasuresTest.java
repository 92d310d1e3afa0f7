package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.StateQuery;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Topology;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ana's two actors are erased after a backup. Bo's is not. */
final class RestoredErasuresTest {
  private static final ActorType<?> SINGLE = SingleProbeType.INSTANCE;
  private static final ActorType<?> MULTI = MultiProbeType.INSTANCE;

  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");
  private final Path root;
  private final BackupFolder before;
  private final ActorRow anaBefore;
  private final List<Erasure> erasures;

  RestoredErasuresTest(@TempDir Path root) {
    this.root = root;
    populate(drill);
    anaBefore = row(drill, SINGLE, "ana");
    before = drill.backUp(root.resolve("before"));
    erasures = List.of(erase(drill, SINGLE), erase(drill, MULTI));
  }

  @Test
  void theSurvivorsKeepThemOutOfTheRestoreOfTheirRegion() {
    drill.region("east").destroy();
    drill.declareLost("east");
    drill.restore("west", before);

    assertOnlyBoIsIn(drill);
  }

  @Test
  void oneThatASurvivorKnowsStaysDeletedThoughNoBackupHasIt() {
    drill.call("west", MultiProbeRef.Requests.look("ana"));
    drill.world.runForMs(5000);
    drill.region("east").destroy();
    drill.declareLost("east");
    drill.restore("west");

    assertThat(row(drill, MULTI, "ana").presence()).isEqualTo(ActorRow.Presence.DELETED);
  }

  @Test
  @ExpectedToFail("R2101")
  void soDoesOneOfWhichTheyKnowOnlyTheErasure() {
    drill.region("east").destroy();
    drill.declareLost("east");
    drill.restore("west");

    assertThat(row(drill, SINGLE, "ana").presence()).isEqualTo(ActorRow.Presence.DELETED);
  }

  @Test
  void aLaterBackupKeepsThemOutOfANewCluster() {
    BackupFolder later = drill.backUp(root.resolve("later"));
    Drill next = new Drill(2, "tern-2", 3, "west");
    next.choices = it -> it.heedingErasuresIn(List.of(later));
    next.restore("west", before);

    assertOnlyBoIsIn(next);
  }

  @Test
  void soDoesOneOfARegionThatCameAfterAllWhichKnew() {
    restoreBesideAnHeirsBackup(true);
  }

  @Test
  @ExpectedToFail("O3007")
  void orOfAClusterThatCameAfterThem() {
    restoreBesideAnHeirsBackup(false);
  }

  private void restoreBesideAnHeirsBackup(boolean byLeaves) {
    Drill heir = drill;
    if (byLeaves) {
      drill.rejoin("north");
      drill.region("east").nodes().getFirst().requestLeave("north");
      assertThat(
              drill.world.runUntil(() -> drill.region("east").is(Topology.Standing.LEFT), 120_000))
          .isTrue();
    } else {
      heir = new Drill(2, "tern-2", 3, "north");
      heir.restore("north", drill.backUp(root.resolve("last")));
    }
    BackupFolder later = heir.backUp(root.resolve("later"), "north");
    Drill next = new Drill(3, "tern-3", 3, "west");
    next.choices = it -> it.heedingErasuresIn(List.of(later));

    next.restore("west", before);

    assertOnlyBoIsIn(next);
  }

  @Test
  void soDoesANoteInTheBackupItself() {
    erasures.forEach(before::note);
    Drill next = new Drill(2, "tern-2", 3, "west");
    next.restore("west", before);

    assertOnlyBoIsIn(next);
  }

  @Test
  void soDoesTheClusterThatWasRestoredFromIt() {
    restoreAfterASuccessorsErasure(false);
  }

  @Test
  @ExpectedToFail("O3001")
  void evenByItsNoteAlone() {
    restoreAfterASuccessorsErasure(true);
  }

  @Test
  void theNoteOfAClusterThatWasRestoredFromAnotherDeletesNothing() {
    Drill other = new Drill(3, "other", 0, "west", "east");
    populate(other);
    BackupFolder ofOther = other.backUp(root.resolve("other"));
    Drill second = new Drill(2, "tern-2", 3, "west");
    second.restore("west", before);
    ofOther.note(erase(second, SINGLE));
    Drill next = new Drill(4, "other-2", 2, "west");

    next.restore("west", ofOther);

    assertThat(row(next, SINGLE, "ana").exists()).isTrue();
  }

  private void restoreAfterASuccessorsErasure(boolean byNote) {
    Drill second = new Drill(2, "tern-2", 3, "west");
    second.restore("west", before);
    List<Erasure> since = List.of(erase(second, SINGLE), erase(second, MULTI));
    Drill third = new Drill(3, "tern-3", 3, "west");
    if (byNote) {
      since.forEach(before::note);
    } else {
      BackupFolder later = second.backUp(root.resolve("later"));
      third.choices = it -> it.heedingErasuresIn(List.of(later));
    }

    third.restore("west", before);

    assertOnlyBoIsIn(third);
  }

  @Test
  void oneThatWasPutBackSinceIsRestored() {
    ActorRow deleted = row(drill, SINGLE, "ana");
    drill.await(
        readerOf(drill)
            .call(new StateRestore(SINGLE).request(deleted, anaBefore, deleted.version())));
    BackupFolder later = drill.backUp(root.resolve("later"));
    drill.region("east").destroy();
    drill.declareLost("east");
    drill.restore("west", before, later);

    assertThat(row(drill, SINGLE, "ana").state()).isEqualTo(anaBefore.state());
  }

  @Test
  void soIsANamesakeInAnotherCluster() {
    Drill other = new Drill(3, "other", 0, "west", "east");
    populate(other);
    BackupFolder ofOther = other.backUp(root.resolve("other"));
    erasures.forEach(ofOther::note);
    Drill next = new Drill(2, "other-2", 2, "west");
    next.restore("west", ofOther);

    assertThat(row(next, SINGLE, "ana").exists()).isTrue();
  }

  @Test
  void andOneThatASiblingClusterCreatesAfterItsRestore() {
    BackupFolder empty = new Drill(1, "first", 0, "west").backUp(root.resolve("empty"));
    Drill second = new Drill(2, "second", 1, "west", "east", "south");
    second.restore("west", empty);
    populate(second);
    second.confirm("east", SingleProbeRef.Requests.append("ana", 2, 0));
    erase(second, SINGLE);
    BackupFolder ofSecond = second.backUp(root.resolve("second"));
    Drill third = new Drill(3, "third", 1, "west", "east", "south");
    third.choices = it -> it.heedingErasuresIn(List.of(ofSecond));
    third.restore("west", empty);
    third.choices = it -> it;
    populate(third);
    BackupFolder ofThird = third.backUp(root.resolve("third"));
    third.region("east").destroy();
    third.declareLost("east");

    third.restore("west", ofThird);

    assertThat(third.confirm("west", SingleProbeRef.Requests.look("ana"))).containsExactly(1L);
  }

  @Test
  void aBackupOfADeletedActorHoldsItUntilItsErasureHasEnded() {
    drill.await(
        readerOf(drill)
            .call(Request.of(new StateQuery(SINGLE, StateQuery.ERASE), "bo", new byte[0])));
    BackupReader later = BackupReader.open(drill.backUp(root.resolve("later")));

    assertThat(later.holds(ActorId.of(SINGLE.id(), "bo"))).isTrue();
    assertThat(later.holds(anaBefore.actor())).isFalse();
  }

  @Test
  void theRecordOfAnErasureIsNotAmongWhatIsLeft() {
    assertThat(drill.await(ErasureStep.take(readerOf(drill), SINGLE, "ana")).left()).isEmpty();
  }

  @Test
  @ExpectedToFail("WD11")
  void soDoesAnEarlierCopyOfTheBackupAlone() {
    Drill next = new Drill(2, "tern-2", 3, "west");
    next.restore("west", before);

    assertOnlyBoIsIn(next);
  }

  private static void populate(Drill in) {
    in.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    in.confirm("east", MultiProbeRef.Requests.append("ana", 1, 0));
    in.confirm("east", SingleProbeRef.Requests.append("bo", 1, 0));
  }

  private static Erasure erase(Drill drill, ActorType<?> type) {
    for (int minutes = 0; ; minutes++) {
      ErasureStep step = drill.await(ErasureStep.take(readerOf(drill), type, "ana"));
      if (step.left().isEmpty()) {
        return step.erasure();
      }
      assertThat(minutes).as("%s", step.left()).isLessThan(60);
      drill.world.runForMs(60_000);
    }
  }

  private static void assertOnlyBoIsIn(Drill in) {
    assertThat(row(in, SINGLE, "ana").presence()).isEqualTo(ActorRow.Presence.DELETED);
    assertThat(row(in, MULTI, "ana").presence()).isEqualTo(ActorRow.Presence.DELETED);
    assertThat(row(in, SINGLE, "bo").exists()).isTrue();
  }

  private static ActorRow row(Drill in, ActorType<?> type, String key) {
    return in.await(readerOf(in).get(type, key, true));
  }

  private static StateReader readerOf(Drill in) {
    return new StateReader((call, then) -> in.region("west").nodes().getFirst().call(call, then));
  }
}
