package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.economy.NoticeBoardType;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.Merchant.Leg;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks of ana, in the east, when the south is restored with bo and cy. */
final class SurvivingTaskTest {
  private static final Request PAY_BO =
      CoinJarRef.Requests.pay("ana", 1, "ana", "bo").withIdempotencyKey("once");

  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path folder;

  @BeforeEach
  void placeJars() {
    drill.deploy(CoinJarType.INSTANCE, MerchantType.INSTANCE, NoticeBoardType.INSTANCE);
    drill.call("east", CoinJarRef.Requests.note("ana", 0).withMoveHere());
    drill.call("south", CoinJarRef.Requests.note("bo", 0).withMoveHere());
    drill.call("south", CoinJarRef.Requests.note("cy", 0).withMoveHere());
    assertThat(tags("bo")).isEmpty();
  }

  @Test
  void oneThatHasPaidAndWaitsForTheLostRegionIsFinished() {
    BackupFolder backup = drill.backUp(folder);
    drill.region("south").destroy();
    assertThat(drill.call("east", PAY_BO)).hasExactlyElementsOfTypes(Answer.InDoubt.class);

    restore(backup);

    assertPaidOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpdateWhoseAnswerWasLostIsAppliedOnce(boolean inBackup) {
    BackupFolder before = drill.backUp(folder.resolve("before"));
    var cut = drill.silence("south", "east");
    drill.call("east", PAY_BO);
    assertThat(tags("south", "bo")).containsExactly(1);
    BackupFolder after = new BackupFolder(folder.resolve("after"));
    drill.await(Backup.take(drill.envoyIn("south"), "tern", List.of("south"), after, _ -> {}));
    drill.region("south").destroy();
    drill.cluster.links().remove(cut);

    restore(inBackup ? after : before);

    assertPaidOnce();
  }

  @Test
  void oneThatHeardFromAnActorWhichWentBackIsListed() {
    BackupFolder backup = drill.backUp(folder);
    drill.client("east").caller().call(CoinJarRef.Requests.pay("ana", 1, "cy", "bo"), _ -> {});
    for (int i = 0; i < 1000 && tags("south", "cy").isEmpty(); i++) {
      drill.world.runForMs(1);
    }
    var cut = drill.silence("east", "south");
    drill.world.runForMs(5000);
    assertThat(List.of(tags("south", "cy"), tags("south", "bo")))
        .containsExactly(List.of(-1), List.of());
    drill.region("south").destroy();
    drill.cluster.links().remove(cut);

    restore(backup);

    assertThat(tags("bo")).isEmpty();
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  /** Versions go back, and are used again for other states. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatHoldsAVersionOfAnotherActorIsListed(boolean forALaterStep) {
    BackupFolder backup = drill.backUp(folder);
    drill.region("south").destroy();
    long seen = 1;
    drill.call(
        "east",
        forALaterStep
            ? CoinJarRef.Requests.editLater("ana", 7, "bo", seen)
            : CoinJarRef.Requests.edit("ana", 7, "bo", seen));

    restore(backup);

    assertThat(tags("bo")).isEmpty();
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  @Test
  void norDoesItPassThatVersionToAnotherTask() {
    BackupFolder backup = drill.backUp(folder);
    drill.region("south").destroy();
    drill.call("east", CoinJarRef.Requests.haveEdited("ana", 7, "bo", 1));

    restore(backup);

    assertThat(tags("bo")).isEmpty();
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  /** It is called as a task calls it, which is in doubt now, and may have been undone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatAnotherTaskCalledIsListed(boolean underKey) {
    BackupFolder backup = drill.backUp(folder);
    drill.region("south").destroy();
    CallId child = CallId.named("parent").asAwaited(CallId.dayAt(drill.client("east").dateMs()));
    drill
        .region("east")
        .nodes()
        .getFirst()
        .callAsTask(
            PAY_BO,
            underKey ? CallId.named("once") : child,
            underKey ? TaskKeyStamp.insteadOf(child).asFloor(false) : 0,
            _ -> {});

    restore(backup);

    if (underKey) {
      assertThat(drill.call("east", PAY_BO)).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    }
    assertThat(List.of(tags("ana"), tags("bo"))).containsExactly(List.of(-1), List.of());
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  /** The restore gives the buyer his part again, but not the outcome that would stop a repeat. */
  @Test
  void aTradeThatMayHaveBeenMadeIsNotMadeAgain() {
    Merchants east = new Merchants(drill, "east");
    east.create("broker", Merchant.NOTARY);
    east.in("west").create("seller");
    east.in("south").create("buyer");
    east.holdings("buyer");
    east.in("south").holdings("seller");
    BackupFolder backup = drill.backUp(folder);
    var cut = drill.silence("south", "east");
    List<Leg> legs = List.of(new Leg("buyer", -30, 0), new Leg("seller", 30, 0));
    drill.call("east", MerchantRef.Requests.deal("broker", 1, legs));
    assertThat(east.deals("seller")).containsExactly(1L);
    drill.region("south").destroy();
    drill.cluster.links().remove(cut);

    restore(backup);

    assertThat(List.of(east.deals("buyer"), east.deals("seller"))).containsOnly(List.of(1L));
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  /** What is on no copy that is left is lost. A promotion would have kept it. */
  @Test
  void oneThatHadEndedKeepsItsUpdateOfASurvivorAndLosesThatOfAnActorThatWentBack() {
    BackupFolder backup = drill.backUp(folder);
    assertThat(drill.call("east", PAY_BO)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    drill.region("south").destroy();

    restore(backup);

    assertThat(tags("ana")).containsExactly(-1);
    assertThat(tags("bo")).isEmpty();
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isZero();
    assertThat(halfUndone()).singleElement().asString().contains("'ana' and 'bo'");
  }

  /** Nobody else knows of dee. Eve's task is between survivors, and ana's is in the backup. */
  @Test
  void theRestoreNamesATaskOfALostActorAndAnActorThatLeftItsNeighbours() {
    drill.call("east", PAY_BO);
    drill.world.runForMs(20_000);
    BackupFolder backup = drill.backUp(folder);
    drill.call("south", CoinJarRef.Requests.pay("dee", 2, "dee", "ana"));
    drill.call("south", CoinJarRef.Requests.pay("dee", 3, "dee", "cy"));
    drill.call("west", CoinJarRef.Requests.note("cy", 0).withMoveHere());
    drill.call("west", CoinJarRef.Requests.pay("eve", 4, "eve", "ana"));
    drill.world.runForMs(2000);
    drill.region("south").destroy();

    restore(backup);

    assertThat(halfUndone())
        .satisfiesExactlyInAnyOrder(
            it -> assertThat(it).contains("'ana' and 'dee'"),
            it -> assertThat(it).contains("'cy' moved"));
  }

  /** The south is lost before it can say whose task that was. */
  @Test
  void andASurvivorThatWasUpdatedJustBeforeTheLoss() {
    BackupFolder backup = backUpLater();
    var cut = drill.silence("east", "south");
    drill.client("south").caller().call(CoinJarRef.Requests.pay("bo", 1, "bo", "ana"), _ -> {});
    for (int i = 0; i < 1000 && tags("ana").isEmpty(); i++) {
      drill.world.runForMs(1);
    }
    drill.region("south").destroy();
    drill.cluster.links().remove(cut);

    restore(backup);

    assertThat(List.of(tags("ana"), tags("bo"))).containsExactly(List.of(1), List.of());
    assertThat(halfUndone()).singleElement().asString().contains("'ana' keeps");
  }

  @Test
  void andAnActorThatGoesBackThoughACrashTookTheWordOfWhoPaidIt() {
    BackupFolder backup = backUpLater();
    List<Answer> answers = new ArrayList<>();
    drill.client("east").caller().call(PAY_BO, answers::add);
    assertThat(drill.world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    drill.region("east").nodes().forEach(SimNode::crash);
    drill.region("south").destroy();
    drill.region("east").nodes().forEach(SimNode::start);

    restore(backup);

    assertThat(List.of(tags("ana"), tags("bo"))).containsExactly(List.of(-1), List.of());
    assertThat(halfUndone()).singleElement().asString().contains("'bo' goes back");
  }

  @ParameterizedTest
  @CsvSource({"east, south, bo, keeps", "south, east, ana, goes back"})
  void andAMultiInstanceActorThatATaskUpdatedFromAbroad(
      String sequencer, String region, String donor, String fate) {
    drill.call(sequencer, NoticeBoardRef.Requests.note("board", 0));
    drill.call(sequencer, NoticeBoardRef.Requests.note("quiet", 0));
    BackupFolder backup = backUpLater();
    drill.call(region, CoinJarRef.Requests.donate(donor, 1, "board"));
    drill.call(region, NoticeBoardRef.Requests.note("quiet", 1));
    drill.world.runForMs(3000);
    drill.region("south").destroy();

    restore(backup);

    assertThat(halfUndone()).singleElement().asString().contains("'board' " + fate);
  }

  @Test
  void andAnActorThatWasBothCreatedAndMovedOutAfterTheBackup() {
    BackupFolder backup = backUpLater();
    drill.call("south", CoinJarRef.Requests.pay("bo", 1, "bo", "dee"));
    drill.call("west", CoinJarRef.Requests.note("dee", 0).withMoveHere());
    drill.world.runForMs(2000);
    drill.region("south").destroy();

    restore(backup);

    assertThat(List.of(tags("dee"), tags("bo"))).containsExactly(List.of(1), List.of());
    assertThat(halfUndone()).singleElement().asString().contains("'dee' moved");
  }

  @ParameterizedTest
  @CsvSource({"east, ana, bo, -1", "south, bo, ana, 1"})
  void andATaskThatALetterStarted(String region, String from, String to, int kept) {
    BackupFolder backup = backUpLater();
    drill.call(region, CoinJarRef.Requests.order("clerk", 1, from, to));
    drill.world.runForMs(3000);
    assertThat(drill.cluster.count(HostStats.Event.TASK_STARTED_BY_LETTER)).isOne();
    drill.region("south").destroy();

    restore(backup);

    assertThat(List.of(tags("ana"), tags("bo"))).containsExactly(List.of(kept), List.of());
    assertThat(halfUndone()).singleElement().asString().contains("'ana' and 'bo'");
  }

  @Test
  void andALostActorsSleeperWhoseFirstUpdateStands() {
    restoreBesideASleeper("south", "bo", "ana");

    assertThat(List.of(tags("ana"), tags("bo"))).containsExactly(List.of(-1), List.of());
    assertThat(halfUndone()).singleElement().asString().contains("'ana' and 'bo'");
  }

  @Test
  void andASurvivorsSleeperWhoseFirstUpdateIsUndone() {
    restoreBesideASleeper("east", "ana", "bo");

    assertThat(tags("bo")).isEmpty();
    assertThat(halfUndone()).singleElement().asString().contains("'ana' and 'bo'");
  }

  @Test
  void suchASleeperIsListedAndPaysNothing() {
    restoreBesideASleeper("east", "ana", "bo");

    assertThat(tags("ana")).isEmpty();
    assertThat(drill.cluster.count(HostStats.Event.TASK_STUCK)).isOne();
  }

  /** The payee's task takes the coin after the backup, and is due after the restore. */
  private void restoreBesideASleeper(String region, String payee, String payer) {
    BackupFolder backup = backUpLater();
    drill.call(region, CoinJarRef.Requests.payLater(payee, 1, payer, payee, 100));
    drill.world.runForMs(3000);
    assertThat(drill.cluster.count(HostStats.Event.TASK_PUT_AWAY)).isOne();
    drill.region("south").destroy();
    restore(backup);
  }

  @Test
  void andOneThatWokeAndEndedAfterIt() {
    drill.call("east", CoinJarRef.Requests.payLater("ana", 1, "ana", "bo", 100));
    BackupFolder backup = backUpLater();
    assertThat(tags("bo")).isEmpty();
    drill.world.runForMs(100_000);
    assertThat(tags("bo")).containsExactly(1);
    drill.region("south").destroy();

    restore(backup);

    assertThat(List.of(tags("ana"), tags("bo"))).containsExactly(List.of(-1), List.of());
    assertThat(halfUndone()).singleElement().asString().contains("'ana' and 'bo'");
  }

  /** What came just before a backup is named too. */
  private BackupFolder backUpLater() {
    drill.world.runForMs(20_000);
    return drill.backUp(folder);
  }

  private List<String> halfUndone() {
    return drill.restoreProgress.stream().filter(it -> it.contains("half undone")).toList();
  }

  private void restore(BackupFolder backup) {
    drill.world.runForMs(10_000);
    drill.declareLost("south");
    drill.restore("west", backup);
    drill.world.runForMs(120_000);
  }

  private void assertPaidOnce() {
    assertThat(tags("ana")).containsExactly(-1);
    assertThat(tags("bo")).containsExactly(1);
    assertThat(drill.call("east", PAY_BO)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    assertThat(tags("bo")).containsExactly(1);
  }

  private List<Integer> tags(String jar) {
    return tags("east", jar);
  }

  private List<Integer> tags(String region, String jar) {
    var answer = (Answer.Confirmed) drill.call(region, CoinJarRef.Requests.tags(jar)).getFirst();
    return CoinJarType.TAGS.decode(requireNonNull(answer.result())).stream()
        .filter(it -> it != 0)
        .toList();
  }
}
