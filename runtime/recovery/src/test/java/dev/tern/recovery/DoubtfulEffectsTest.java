package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.effects.DeadLetter;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.effects.DeadLetterOrder.Action;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.StoppedStore;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.TenantRef.Requests;
import dev.tern.testkit.probe.TenantType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sender goes back in a restore, and its receiver has lost nothing. */
final class DoubtfulEffectsTest {
  private static final ActorId PAYER = ActorId.of(TenantType.INSTANCE.id(), "payer");
  private static final String PAYEE = "payee";
  private static final String NOBODY = ActorId.mintKey(9, new SplittableRandom(1));
  private static final ActorId LAGGARD = ActorId.of(TenantType.INSTANCE.id(), "laggard");

  private final Drill old = tenants(new Drill(1, "tern", 0, "east"));
  private final SimStore store = old.region("east").store();
  private Drill now = old;

  @TempDir Path parent;

  @Test
  void aReminderThatHadFiredGetsNoSecondTurn() {
    confirm(Requests.payLater(PAYER.key(), PAYEE));
    loseAllThatFollows();
  }

  @Test
  void norDoesTheLetterThatAnActorsOwnReminderHadSent() {
    confirm(Requests.rememberToPay(PAYER.key(), PAYEE));
    loseAllThatFollows();
  }

  @Test
  void norALetterThatHadBeenDelivered() {
    beginToPay(Requests.pay(PAYER.key(), PAYEE));
    loseAllThatFollows();
  }

  @Test
  void norIsItsFallbackSent() {
    beginToPay(Requests.payOrKeep(PAYER.key(), PAYEE));
    loseAllThatFollows();

    assertThat(payments(PAYER.key())).isZero();
  }

  @Test
  void norIsAFallbackSentAgainIfItsLetterIsRejectedAgain() {
    beginToPay(Requests.payEither(PAYER.key(), NOBODY, PAYEE));
    loseAllThatFollows();
  }

  @Test
  void norDoesAReceiverThatWentBackTooPassItOnAgain() {
    confirm(Requests.moveIn(PAYER.key(), ""));
    old.client("east")
        .caller()
        .call(Requests.payThrough(LAGGARD.key(), PAYER.key(), PAYEE), _ -> {});
    awaitMailOf(LAGGARD);

    loseAllThatFollows();
  }

  @Test
  void butALetterThatASurvivorSendsAgainHasASecondTurn() {
    now = tenants(new Drill(3, "tern", 0, "east", "west", "south"));
    now.call("south", Requests.moveIn(PAYEE, ""));
    now.call("west", Requests.moveIn(PAYER.key(), ""));
    assertThat(payments(PAYER.key())).isZero();
    BackupFolder backup = now.backUp(parent.resolve("west"), "west");
    now.silence("west", "east");
    confirm(Requests.payThrough(now.client("east").caller().mintKey(), PAYER.key(), PAYEE));
    now.world.runForMs(5000);
    assertThat(payments(PAYEE)).as("before the loss").isOne();
    now.region("west").destroy();
    now.declareLost("west");

    now.restore("east", backup);
    now.world.runForMs(60_000);

    assertThat(payments(PAYEE)).as("after the restore").isEqualTo(2);
  }

  @Test
  void aLetterThatItsReceiverCannotHaveHadIsDelivered() {
    beginToPay(Requests.pay(PAYER.key(), PAYEE));
    restoreFrom(store.asStopped());

    assertThat(payments(PAYEE)).isOne();
    assertThat(order(Action.LIST)).isEmpty();
  }

  @Test
  void aReminderThatIsNotYetDueFires() {
    confirm(Requests.payLater(PAYER.key(), PAYEE));
    BackupFolder backup = backUp(store.asStopped());
    now = tenants(new Drill(2, "tern-2", 1, "east"));
    now.giveUp("east");
    now.restore("east", backup);
    now.world.runForMs(60_000);

    assertThat(payments(PAYEE)).isOne();
  }

  @Test
  void soDoesOneThatARestoredLetterSets() {
    confirm(Requests.moveIn(PAYER.key(), ""));
    old.client("east")
        .caller()
        .call(Requests.payLaterThrough(LAGGARD.key(), PAYER.key(), PAYEE), _ -> {});
    awaitMailOf(LAGGARD);
    BackupFolder backup = backUp(store.asStopped());
    now = tenants(new Drill(2, "tern-2", 1, "east"));
    now.giveUp("east");
    now.restore("east", backup);
    now.world.runForMs(30_000);
    assertThat(order(Action.LIST)).isEmpty();
    assertThat(payments(PAYEE)).as("before it is due").isZero();

    now.world.runForMs(60_000);

    assertThat(payments(PAYEE)).isOne();
  }

  @Test
  void anOverdueReminderFiresOnceAnOperatorRetriesIt() {
    confirm(Requests.rememberToPay(PAYER.key(), PAYEE));
    restoreFrom(store.asStopped());
    assertThat(payments(PAYEE)).isZero();

    order(Action.RETRY);

    assertThat(payments(PAYEE)).isOne();
  }

  @Test
  void itFiresByItselfIfTheWholeClusterGoesBackToOneLiveBackup() {
    confirm(Requests.payLater(PAYER.key(), PAYEE));
    restoreFrom(old.backUp(parent.resolve("live")));

    assertThat(payments(PAYEE)).isOne();
    assertThat(order(Action.LIST)).isEmpty();
  }

  /** The receiver cannot be loaded meanwhile, so the doubt has to outlast a restart. */
  @Test
  void aLaterLetterIsDeliveredAndTakesNoDoubtfulOneAlong() {
    Drill drill = tenants(new Drill(3, "tern", 0, "east", "west", "south"));
    now = drill;
    drill.call("south", Requests.payments(PAYEE).withMoveHere());
    drill.call("west", Requests.payments(PAYER.key()).withMoveHere());
    SimLinks.Cut cut = drill.silence("west", "south");
    drill.call("west", Requests.pay(PAYER.key(), PAYEE));
    BackupFolder backup = drill.backUp(parent.resolve("west"), "west");
    drill.cluster.links().remove(cut);
    drill.world.runForMs(60_000);
    assertThat(payments(PAYEE)).isOne();
    drill.region("west").destroy();
    drill.declareLost("west");
    drill.region("south").nodes().forEach(SimNode::crash);
    drill.region("south").nodes().forEach(SimNode::start);
    drill.slowRead =
        new Drill.SlowRead(ActorId.of(TenantType.INSTANCE.id(), PAYEE), new ArrayList<>());
    List<Runnable> reads = drill.slowRead.held();
    drill.world.runForMs(10_000);

    drill.restore("east", backup);
    drill.region("east").nodes().forEach(SimNode::crash);
    drill.region("east").nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    confirm(Requests.pay(PAYER.key(), PAYEE));
    drill.slowRead = null;
    reads.forEach(Runnable::run);
    drill.world.runForMs(60_000);

    assertThat(payments(PAYEE)).isEqualTo(2);
    assertThat(order(Action.LIST)).hasSize(1);
  }

  @Test
  void aDeadLetterThatWasRetriedSinceDoesNotPassForUnapplied() {
    confirm(Requests.pay(PAYER.key(), NOBODY));
    old.world.runForMs(60_000);
    assertThat(order(Action.LIST))
        .extracting(DeadLetter::cause)
        .containsExactly(DeadLetter.Cause.NO_REGION);

    restoreFrom(store.asStopped());

    assertThat(order(Action.LIST))
        .extracting(DeadLetter::cause)
        .containsExactly(DeadLetter.Cause.RESTORED);
  }

  @Test
  void aRestoreOfOneMomentIsNotFinishedFromAnother() {
    BackupFolder earlier = backUpBeforeTheRentIsPaid();
    BackupFolder later = old.backUp(parent.resolve("later"));
    restoreThePayer(earlier);

    assertThatThrownBy(() -> now.restore("east", earlier, later))
        .hasMessageContaining("Finish it with the same backups");

    now.restore("east", earlier);
    now.world.runForMs(60_000);
    assertThat(payments(PAYEE)).isOne();
  }

  @Test
  void anActorThatEscapedTheLatestBackupDoesNotGoBackWithTheRest() {
    BackupFolder earlier = backUpBeforeTheRentIsPaid();
    BackupFolder later = without(PAYER, old.backUp(parent.resolve("later")));

    now = tenants(new Drill(2, "tern-2", 1, "east"));
    now.world.runForMs(120_000);
    now.restore("east", earlier, later);
    now.world.runForMs(120_000);

    assertThat(payments(PAYEE)).isOne();
  }

  @Test
  void norDoesOneThatANewClusterHasRestoredAndThenLost() {
    BackupFolder backup = loseThePayerInTheMidstOfARestore();

    now.giveUp("north");
    now.restore("west", backup);
    now.world.runForMs(60_000);

    assertThat(payments(PAYEE)).isOne();
  }

  @Test
  void theDisksOfARegionThatIsLostSoAreRestoredToo() {
    BackupFolder backup = loseThePayerInTheMidstOfARestore();
    BackupFolder disks = new BackupFolder(parent.resolve("disks"));
    StoppedBackup.take(now.region("north").store().asStopped(), "tern-2", Instant.EPOCH, disks);

    now.giveUp("north");
    now.acceptsLoss = true;
    now.restore("west", backup, disks);
    now.world.runForMs(60_000);

    assertThat(payments(PAYER.key())).isOne();
    assertThat(payments(PAYEE)).isOne();
    assertThat(order(Action.LIST)).isEmpty();
  }

  /** The payer goes to north, where it pays a payee in east, and is paid itself. */
  private BackupFolder loseThePayerInTheMidstOfARestore() {
    Drill first = tenants(new Drill(1, "tern", 0, "east", "north"));
    first.call("east", Requests.payments(PAYEE).withMoveHere());
    first.call("east", Requests.payments(LAGGARD.key()).withMoveHere());
    first.call("north", Requests.payLater(PAYER.key(), PAYEE));
    BackupFolder backup = first.backUp(parent.resolve("live"));
    now = tenants(new Drill(2, "tern-2", 2, "east", "west", "north").joined());
    now.world.runForMs(120_000);
    now.slowRead = new Drill.SlowRead(LAGGARD, new ArrayList<>());
    List<Runnable> reads = now.slowRead.held();
    var cutShort = now.beginRestore("west", backup);
    now.world.runForMs(50_000);
    assertThat(payments(PAYEE)).as("before the loss").isOne();
    confirm(Requests.receive(PAYER.key()));
    assertThat(cutShort).isNotCompleted();
    now.region("north").destroy();
    now.slowRead = null;
    now.declareLost("north");
    reads.forEach(Runnable::run);
    return backup;
  }

  private BackupFolder backUpBeforeTheRentIsPaid() {
    confirm(Requests.payments(PAYEE).withMoveHere());
    confirm(Requests.payLater(PAYER.key(), PAYEE));
    BackupFolder backup = old.backUp(parent.resolve("earlier"));
    old.world.runForMs(60_000);
    assertThat(payments(PAYEE)).isOne();
    return backup;
  }

  /** Begins a restore, which fails before it has put the payee back. */
  private void restoreThePayer(BackupFolder backup) {
    now = tenants(new Drill(2, "tern-2", 1, "east").joined());
    now.world.runForMs(120_000);
    now.slowRead =
        new Drill.SlowRead(ActorId.of(TenantType.INSTANCE.id(), PAYEE), new ArrayList<>());
    assertThatThrownBy(() -> now.restore("east", backup))
        .hasMessageContaining("repeat the command");
    now.slowRead = null;
    now.region("east").nodes().forEach(SimNode::crash);
    now.region("east").nodes().forEach(SimNode::start);
    now.world.runForMs(10_000);
  }

  /** The backup as it would be had the actor kept moving. */
  private BackupFolder without(ActorId actor, BackupFolder whole) {
    BackupManifest was = whole.verify();
    BackupFolder folder = new BackupFolder(parent.resolve("escaped"));
    folder.create();
    List<String> digests =
        IntStream.range(0, Limits.SHARDS)
            .mapToObj(it -> folder.write(it, it == actor.shard() ? List.of() : whole.read(was, it)))
            .toList();
    folder.finish(
        new BackupManifest(
            was.format(),
            was.layout(),
            was.cluster(),
            was.startedAt(),
            was.topology(),
            was.regions(),
            was.actors() - 1,
            1,
            digests,
            false,
            List.of(),
            List.of(),
            false,
            0,
            null));
    return folder;
  }

  private void beginToPay(Request request) {
    old.client("east").caller().call(request, _ -> {});
    awaitMailOf(PAYER);
  }

  private void awaitMailOf(ActorId sender) {
    assertThat(
            old.world.runUntil(
                () -> !store.keys(sender.shard(), StoreKeys.mail(sender)).isEmpty(), 2000))
        .isTrue();
  }

  private void loseAllThatFollows() {
    StoppedStore older = store.asStopped();
    old.world.runForMs(60_000);
    assertThat(payments(PAYEE)).as("before the loss").isOne();
    StoppedStore latest = store.asStopped();

    restoreFrom(
        shard ->
            (shard == PAYER.shard() || shard == LAGGARD.shard() ? older : latest).entries(shard));

    assertThat(payments(PAYEE)).as("after the restore").isOne();
    assertThat(order(Action.LIST))
        .extracting(DeadLetter::cause)
        .containsExactly(DeadLetter.Cause.RESTORED);
  }

  private void restoreFrom(StoppedStore disks) {
    restoreFrom(backUp(disks));
  }

  /** The new cluster's clocks begin where the old one's did, so they first have to pass those. */
  private void restoreFrom(BackupFolder backup) {
    now = tenants(new Drill(2, "tern-2", 1, "east"));
    now.world.runForMs(120_000);
    now.giveUp("east");
    now.restore("east", backup);
    now.world.runForMs(120_000);
  }

  private BackupFolder backUp(StoppedStore disks) {
    BackupFolder folder = new BackupFolder(parent.resolve("disks"));
    StoppedBackup.take(disks, "tern", Instant.EPOCH, folder);
    return folder;
  }

  private List<DeadLetter> order(Action action) {
    Request order =
        new DeadLetterOrder(action, 0, Long.MAX_VALUE).toRequest(TenantType.INSTANCE, PAYER.key());
    List<Answer> answers = new ArrayList<>();
    now.region("east").nodes().getFirst().call(order, answers::add);
    now.world.runForMs(5000);
    byte[] report = requireNonNull(((Answer.Confirmed) answers.getLast()).result());
    return DeadLetterOrder.Report.of(report).letters();
  }

  private int payments(String key) {
    return TenantType.PAYMENTS.decode(requireNonNull(confirm(Requests.payments(key)).result()));
  }

  private Answer.Confirmed confirm(Request request) {
    return (Answer.Confirmed) now.call("east", request).getLast();
  }

  private static Drill tenants(Drill drill) {
    drill.cluster.deployUnchecked(new Catalog(List.of(TenantType.INSTANCE)));
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    return drill;
  }
}
