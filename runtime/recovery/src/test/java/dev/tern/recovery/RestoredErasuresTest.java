package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ana's two actors are erased after a backup. Bo's is not. */
final class RestoredErasuresTest {
  private static final ActorType<?> SINGLE = SingleProbeType.INSTANCE;
  private static final ActorType<?> MULTI = MultiProbeType.INSTANCE;

  /**
   * A new cluster with all of them starts on a whole backup. With fewer, it goes actor by actor.
   */
  private static final String ALL = "west east south";

  private final Drill drill = new Drill(1, "tern", 0, ALL.split(" "));
  private final Path root;
  private final BackupFolder before;
  private final ActorRow anaBefore;

  RestoredErasuresTest(@TempDir Path root) {
    this.root = root;
    populate(drill);
    anaBefore = row(drill, SINGLE, "ana");
    before = backUp(drill, "before");
  }

  @Test
  void theSurvivorsKeepThemOutOfTheRestoreOfTheirRegion() {
    eraseAna(drill);
    loseEast(drill).restore("west", before);

    assertOnlyBoIsIn(drill);
  }

  @Test
  void soTheyDoThoughNoBackupHasThemAndOfOneTheyKnowOnlyTheErasure() {
    eraseAna(drill);
    drill.call("west", MultiProbeRef.Requests.look("ana"));
    drill.world.runForMs(5000);
    loseEast(drill).restore("west");

    assertErased(drill, SINGLE, "ana");
    assertErased(drill, MULTI, "ana");
  }

  @Test
  void oneThatWasErasedInASurvivorGetsNoSecondHome() {
    drill.confirm("south", SingleProbeRef.Requests.append("cy", 1, 0));
    drill.erase(SINGLE, "cy");
    loseEast(drill).restore("west", before);

    ActorId cy = ActorId.of(SINGLE.id(), "cy");
    assertThat(ShardBackup.of(drill.region("west").store().stored(cy.shard())).sightings())
        .noneMatch(it -> it.actor().equals(cy) && it.holdsState());
    assertErased(drill, SINGLE, "cy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", ALL})
  void theListKeepsThemOutOfANewClusterWithOneThatNoBackupHas(String regions) {
    drill.confirm("east", SingleProbeRef.Requests.append("cy", 1, 0));
    drill.listBeside(before).add(List.of(drill.erase(SINGLE, "cy")));
    eraseAna(drill);
    backUp(drill, "later");

    Drill next = successor(2, regions, before);

    assertOnlyBoIsIn(next);
    assertErased(next, SINGLE, "cy");
    assertThat(BackupReader.open(backUp(next, "next")).holds(anaBefore.actor())).isFalse();
  }

  @Test
  void aRegionThatCameAfterAllWhichKnewCanWriteTheListAnew() {
    eraseAna(drill);
    drill.rejoin("north");
    drill.region("east").nodes().getFirst().requestLeave("north");
    assertThat(drill.world.runUntil(() -> drill.region("east").is(Topology.Standing.LEFT), 120_000))
        .isTrue();
    drill.listBeside(before).addFrom(drill.backUp(root.resolve("later"), "north"));

    assertOnlyBoIsIn(successor(2, "west", before));
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", ALL})
  void soCanAClusterThatCameAfterThem(String regions) throws IOException {
    eraseAna(drill);
    Drill heir = successor(2, regions, backUp(drill, "last"));
    Files.delete(drill.listBeside(before).path());
    backUp(heir, "later");

    assertOnlyBoIsIn(successor(3, "west", before));
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", ALL})
  void anErasureInAClusterThatWasRestoredHoldsForTheNext(String regions) {
    Drill second = successor(2, regions, before);
    second.listBeside(before).add(eraseAna(second));

    assertOnlyBoIsIn(successor(3, regions, before));
  }

  @Test
  void aNamesakeInAnotherFamilyIsRestored() {
    drill.listBeside(before).add(eraseAna(drill));
    Drill other = new Drill(3, "other", 0, "west", "east");
    populate(other);

    Drill next = successor(2, "west east", backUp(other, "other"));

    assertThat(row(next, SINGLE, "ana").exists()).isTrue();
  }

  @Test
  void aNewClusterIsRefusedUnlessItCanReadTheList() throws IOException {
    Path list = drill.listBeside(before).path();
    Drill next = new Drill(2, "tern-2", 3, "west").heedingLists();

    Files.write(list, new byte[1], StandardOpenOption.APPEND);
    assertThatThrownBy(() -> next.restore("west", before)).hasMessageContaining("is damaged");
    Files.delete(list);
    assertThatThrownBy(() -> next.restore("west", before))
        .hasMessageContaining("--without-erasures");
    next.choices = it -> it.heeding(ErasureList::beside, false);

    assertThat(next.restore("west", before).restored()).isEqualTo(3);
  }

  @Test
  void nobodyCanPutOneBack() {
    eraseAna(drill);
    ActorRow deleted = row(drill, SINGLE, "ana");
    Request undelete = new StateRestore(SINGLE).request(deleted, anaBefore, deleted.version());

    assertThatThrownBy(() -> drill.await(drill.reader().call(undelete)))
        .hasMessageContaining("that is final");
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", ALL})
  void oneThatAnEarlierReleasePutBackIsRestored(String regions) {
    ActorId ana = anaBefore.actor();
    Output record = new Output();
    ana.write(record);
    // The family, the era, the count of regions and the version, as in disk format 7.
    record.writeLong(drill.cluster.directory().topology().family());
    record.writeVarLong(0).writeVarLong(3).writeVarLong(anaBefore.version() - 1);
    drill.region("east").store().poke(ana.shard(), StoreKeys.erasure(ana), record.toBytes());

    Drill next = successor(2, regions, backUp(drill, "later"));

    assertThat(row(next, SINGLE, "ana").state()).isEqualTo(anaBefore.state());
  }

  @Test
  void aBackupHoldsAnActorUntilItIsErased() {
    eraseAna(drill);
    BackupReader later = BackupReader.open(backUp(drill, "later"));

    assertThat(BackupReader.open(before).holds(anaBefore.actor())).isTrue();
    assertThat(later.holds(ActorId.of(SINGLE.id(), "bo"))).isTrue();
    assertThat(later.holds(anaBefore.actor())).isFalse();
    assertThat(later.holds(ActorId.of(MULTI.id(), "ana"))).isFalse();
    assertThat(drill.await(ErasureStep.take(drill.reader(), SINGLE, "ana")).left()).isEmpty();
  }

  private static void populate(Drill in) {
    in.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    in.confirm("east", MultiProbeRef.Requests.append("ana", 1, 0));
    in.confirm("east", SingleProbeRef.Requests.append("bo", 1, 0));
    in.world.runForMs(1000);
  }

  /** As the command does, with the list. */
  private BackupFolder backUp(Drill of, String name) {
    BackupFolder backup = of.backUpAtOnce(root.resolve(name));
    of.listBeside(backup).addFrom(backup);
    return backup;
  }

  private static Drill successor(int number, String regions, BackupFolder backup) {
    Drill next = new Drill(number, "tern-" + number, 3, regions.split(" ")).heedingLists();
    next.restore("west", backup);
    return next;
  }

  private static Drill loseEast(Drill in) {
    in.region("east").destroy();
    in.declareLost("east");
    return in;
  }

  private static List<Erasure> eraseAna(Drill in) {
    return List.of(in.erase(SINGLE, "ana"), in.erase(MULTI, "ana"));
  }

  private static void assertOnlyBoIsIn(Drill in) {
    assertErased(in, SINGLE, "ana");
    assertErased(in, MULTI, "ana");
    assertThat(row(in, SINGLE, "bo").exists()).isTrue();
  }

  private static void assertErased(Drill in, ActorType<?> type, String key) {
    assertThat(row(in, type, key).presence()).isEqualTo(ActorRow.Presence.DELETED);
    Request update =
        type.equals(SINGLE)
            ? SingleProbeRef.Requests.append(key, 9, 0)
            : MultiProbeRef.Requests.append(key, 9, 0);
    List<Answer> answers = in.call(in.regionNames().getLast(), update);
    in.world.runForMs(3000);
    assertThat(answers.getLast()).isInstanceOf(Answer.Rejected.class);
  }

  private static ActorRow row(Drill in, ActorType<?> type, String key) {
    return in.await(in.reader().get(type, key, true));
  }
}
