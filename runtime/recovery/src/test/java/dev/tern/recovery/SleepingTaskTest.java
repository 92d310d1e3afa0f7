package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task of ana, in the south, has taken bo's coin in the west, and sleeps before it pays cy. */
final class SleepingTaskTest {
  private static final int SLEEP_S = 300;

  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");

  @TempDir Path folder;

  @BeforeEach
  void fallAsleep() {
    drill.deploy(CoinJarType.INSTANCE);
    drill.call("west", CoinJarRef.Requests.note("bo", 0).withMoveHere());
    drill.call("west", CoinJarRef.Requests.note("cy", 0).withMoveHere());
    drill.call("south", CoinJarRef.Requests.note("ana", 0).withMoveHere());
    drill.call("south", CoinJarRef.Requests.payLater("ana", 1, "bo", "cy", SLEEP_S));
    assertThat(drill.cluster.count(HostStats.Event.TASK_PUT_AWAY)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"south", "east"})
  void itSleepsThroughARestore(String lost) {
    restore(lost, drill.backUp(folder));

    assertPaidOnce(drill);
  }

  @Test
  void andThroughThatOfItsOwnRegionFromABackupWithNoNumber() {
    restore("south", drill.backUpAtOnce(folder));

    assertPaidOnce(drill);
  }

  @Test
  void butIsListedIfSuchABackupRestoresAnother() {
    restore("east", drill.backUpAtOnce(folder));
    drill.world.runForMs(SLEEP_S * 1000);

    assertThat(tags(drill, "cy")).containsExactly(0);
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  @Test
  void andThroughOneOfTheWholeCluster() {
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south");
    next.deploy(CoinJarType.INSTANCE);
    next.restore("east", drill.backUp(folder));
    next.world.runForMs(60_000);

    assertPaidOnce(next);
  }

  @Test
  void andThroughAPromotion() {
    drill.turnStandbysOn();
    drill.promote("south");

    assertPaidOnce(drill);
  }

  @Test
  void oneThatMayHaveWokenSinceItsBackupIsListed() {
    BackupFolder backup = drill.backUp(folder);
    assertPaidOnce(drill);

    restore("south", backup);
    drill.world.runForMs(60_000);

    assertThat(tags(drill, "cy")).containsExactly(0, 1);
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  @Test
  void aLazyReminderThatMayHaveRunSinceRunsAgainButSendsNothing() {
    drill.call("south", CoinJarRef.Requests.tithe("dee", "cy", 100).withMoveHere());
    BackupFolder backup = drill.backUp(folder);
    drill.world.runForMs(100_000);
    assertThat(tags(drill, "dee")).containsExactly(-1);

    restore("south", backup);

    assertThat(tags(drill, "dee")).containsExactly(-1);
    drill.world.runForMs(5000);
    assertThat(tags(drill, "cy")).containsExactly(0, 1);
    drill.world.runForMs(100_000);
    assertThat(tags(drill, "dee")).containsExactly(-1, -1);
    drill.world.runForMs(5000);
    assertThat(tags(drill, "cy")).containsExactly(0, 1, 1);
  }

  @Test
  void anErasureWaitsForItsEnd() {
    drill.erase(CoinJarType.INSTANCE, "ana");

    assertThat(tags(drill, "bo")).containsExactly(0, -1);
    assertThat(tags(drill, "cy")).containsExactly(0, 1);
  }

  @Test
  void aRestoreNamesItIfItsActorWasErasedSince() {
    BackupFolder backup = drill.backUp(folder.resolve("backup"));
    drill.listBeside(backup).add(List.of(drill.erase(CoinJarType.INSTANCE, "ana")));
    Drill next = new Drill(2, "tern-2", 3, "east", "west", "south").heedingLists();
    next.deploy(CoinJarType.INSTANCE);

    next.restore("east", backup);

    assertThat(next.restoreProgress).anyMatch(it -> it.startsWith("The task that 'ana' began"));
  }

  private void restore(String lost, BackupFolder backup) {
    drill.region(lost).destroy();
    drill.world.runForMs(10_000);
    drill.declareLost(lost);
    drill.restore("west", backup);
  }

  private static void assertPaidOnce(Drill in) {
    assertThat(tags(in, "cy")).containsExactly(0);
    in.world.runForMs(SLEEP_S * 1000);
    assertThat(tags(in, "bo")).containsExactly(0, -1);
    assertThat(tags(in, "cy")).containsExactly(0, 1);
  }

  private static List<Integer> tags(Drill in, String jar) {
    var answer = (Answer.Confirmed) in.call("west", CoinJarRef.Requests.tags(jar)).getFirst();
    return CoinJarType.TAGS.decode(requireNonNull(answer.result()));
  }
}
