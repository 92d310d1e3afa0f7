package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idempotency key that is repeated after its first host has stopped with work in hand. */
final class RepeatedKeyTest {
  private static final long MINUTE_MS = 60_000;
  private static final Request KEYED =
      MultiProbeRef.Requests.append("m", 2, 0).withIdempotencyKey("once");

  private long readLagMs;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return new ForwardingStore(store) {
                @Override
                public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
                  long lagMs = readLagMs;
                  super.read(mark, key, found -> loop.scheduleMs(lagMs, () -> done.accept(found)));
                }
              };
            }
          });

  @Test
  void aCallThatWasLoadingItsActorThroughALongPauseIsNotPassedOn() {
    String key = scenario.inEast.caller().mintKey();
    Request once = SingleProbeRef.Requests.append(key, 1, 0).withIdempotencyKey("once");
    // The east's pings are then ahead of the read, so on waking it seems within reach.
    readLagMs = 600;
    scenario.inWest.caller().call(once, _ -> {});
    scenario.world.runForMs(20);
    scenario.west.nodes().getFirst().process().pause(40 * MINUTE_MS);
    readLagMs = 0;
    assertThat(version(scenario.call(scenario.inEast, once))).isEqualTo(1);

    scenario.world.runForMs(41 * MINUTE_MS);

    assertThat(version(scenario.call(scenario.inEast, SingleProbeRef.Requests.look(key))))
        .isEqualTo(1);
  }

  /** A proxy delivers the first attempt long after the retry. */
  @Test
  void anAttemptThatWasHeldUpForLongIsNotAppliedAgain() {
    Request once = SingleProbeRef.Requests.append("s", 1, 0).withIdempotencyKey("once");
    List<CallMessage.Call> held = new ArrayList<>();
    scenario.cluster.internet().onCall((_, attempt) -> held.add(attempt));
    assertThat(version(scenario.call(scenario.inEast, once))).isEqualTo(1);
    scenario.world.runForMs(40 * MINUTE_MS);

    scenario.inEast.deliver(held.getFirst());
    scenario.world.runForMs(2000);

    assertThat(version(scenario.call(scenario.inWest, SingleProbeRef.Requests.look("s"))))
        .isEqualTo(1);
  }

  /** One Java client repeats the key of another. Rejecting the repeat is right too. */
  @Test
  void anUpdateThatIsLostAndSentAgainDoesNotFollowOneThatWasSentAfterItsAnswer() {
    useInBothRegions();
    acceptAndCrash();
    scenario.settled(newClientInEast(), MultiProbeRef.Requests.append("m", 3, 0));

    scenario.settled(newClientInEast(), KEYED);

    Answer latest =
        scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m").withView(View.LATEST));
    assertThat(requireNonNull(HistoryRecorder.sight(latest)).log()).endsWith(3L);
  }

  @Test
  void aKeyThatWaitsForTheNotesIsNotOvertakenByItsClientsNextUpdate() {
    useInBothRegions();
    restartEast();
    SimClient client = newClientInEast();
    scenario.settled(client, MultiProbeRef.Requests.look("m"));
    List<Answer> answers = new ArrayList<>();

    client.caller().call(KEYED, answers::add);
    scenario.settled(client, MultiProbeRef.Requests.append("m", 3, 0));

    assertThat(version(answers)).isEqualTo(2);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L, 3L);
  }

  @Test
  void anUpdateThatIsLostKeepsOutOfALaterPlaceIfItsReceiptIsAskedFirst() {
    useInBothRegions();
    List<Answer> first = acceptAndCrash();
    scenario.settled(newClientInEast(), MultiProbeRef.Requests.append("m", 3, 0));

    assertThat(scenario.inquire(newClientInEast(), first)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(newClientInEast(), KEYED)).isInstanceOf(Answer.Rejected.class);
    Answer latest =
        scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m").withView(View.LATEST));
    assertThat(requireNonNull(HistoryRecorder.sight(latest)).log()).containsExactly(1L, 3L);
  }

  /** The east forgets its outcome long before the partition ends, unless it is held. */
  @Test
  void aReceiptThatOutlastsAPartitionDoesNotCallAnAppliedKeyLost() {
    useInBothRegions();
    scenario.settled(scenario.inWest, KEYED);
    scenario.world.runForMs(14 * MINUTE_MS);
    List<Answer> repeat = scenario.call(scenario.inEast, KEYED);
    scenario.world.runForMs(17 * MINUTE_MS);
    restartEast();
    scenario.partition();
    scenario.world.runForMs(45 * MINUTE_MS);
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(scenario.inquire(scenario.inEast, repeat)).isInstanceOf(Answer.Confirmed.class);
    scenario.world.runForMs(40 * MINUTE_MS);
    assertThat(scenario.inquire(scenario.inEast, repeat)).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aRepeatIsNotToldOfARejectionThatACrashThenTakesBack() {
    useInBothRegions();
    List<Answer> first = acceptAndCrash();
    loseTheNote();
    SimClient impatient = newClientInEast();
    scenario.call(impatient, MultiProbeRef.Requests.look("m"));
    cutEastFromItsStore();
    List<Answer> told = new ArrayList<>();
    String receipt = requireNonNull(((Answer.Tentative) first.getFirst()).receipt()).token();
    impatient.caller().inquire(receipt, told::add);
    assertThat(
            scenario.world.runUntil(
                () -> scenario.cluster.count(HostStats.Event.KEY_WITHDRAWN) == 1, 1000))
        .isTrue();
    impatient.caller().call(KEYED, told::add);
    scenario.world.runForMs(2000);
    impatient.process().kill();
    restartEast();
    loseTheNote();

    confirmRepeat(newClientInEast());
    assertThat(told).hasSize(2).noneMatch(Answer.Rejected.class::isInstance);
  }

  /** A successor in a partition would lack the state that the verdict speaks of. */
  @Test
  void norOfAConfirmationThatItsRegionHasNotSaved() {
    useInBothRegions();
    SimClient another = newClientInEast();
    scenario.call(scenario.inEast, KEYED);
    scenario.world.runForMs(10);
    cutEastFromItsStore();
    scenario.world.runForMs(600);
    assertThat(scenario.cluster.count(HostStats.Event.UPDATE_SEQUENCED)).isEqualTo(2);

    assertThat(scenario.call(another, KEYED)).noneMatch(Answer.Confirmed.class::isInstance);
  }

  /** A late attempt could still be accepted by a successor that has no record of the rejection. */
  @Test
  void aReceiptIsNotCalledLostBeforeThatIsSaved() {
    useInBothRegions();
    cutEastFromItsStore();
    List<Answer> first = scenario.call(scenario.inEast, MultiProbeRef.Requests.append("m", 2, 0));
    scenario.inEast.process().kill();
    restartEast();
    SimClient asker = newClientInEast();
    scenario.settled(asker, MultiProbeRef.Requests.look("m"));
    cutEastFromItsStore();

    assertThat(scenario.inquire(asker, first)).isInstanceOf(Answer.Refused.class);
    assertThat(scenario.cluster.count(HostStats.Event.UPDATE_LOST)).isOne();
  }

  /** The first host's clock had run on unsaved, so the next one's starts from an earlier time. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theFirstReceiptOfAKeyThatWasConfirmedOnItsRepeatNeverReadsAsLost(boolean busyAfterwards) {
    useInBothRegions();
    scenario.world.runForMs(25 * MINUTE_MS);
    List<Answer> first = acceptAndCrash();
    loseTheNote();
    SimClient another = newClientInEast();
    confirmRepeat(another);
    assertThat(scenario.inquire(another, first)).isInstanceOf(Answer.Confirmed.class);

    for (int minute = 0; minute < 60; minute++) {
      scenario.world.runForMs(MINUTE_MS);
      if (busyAfterwards) {
        scenario.call(another, MultiProbeRef.Requests.append("m", 10 + minute, 0));
      }
      assertThat(scenario.inquire(another, first))
          .isInstanceOfAny(Answer.Confirmed.class, Answer.Invalid.class);
    }
    assertThat(scenario.inquire(another, first)).isInstanceOf(Answer.Invalid.class);
  }

  /** The east's clock stands still while it is down, so there the receipt is still recent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatAnotherRegionAppliedIsNotCalledLostAfterALongOutage(boolean thenLeaves) {
    useInBothRegions();
    List<Answer> first = acceptAndCrash();
    SimNode node = scenario.east.nodes().getFirst();
    node.crash();
    confirmRepeat(scenario.inWest);
    scenario.world.runForMs(55 * MINUTE_MS);
    node.start();
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
    if (thenLeaves) {
      node.requestLeave("west");
    }
    scenario.world.runForMs(16 * MINUTE_MS);

    SimClient asker = thenLeaves ? scenario.inWest : newClientInEast();
    scenario.inquire(asker, first);
    scenario.world.runForMs(2000);

    assertThat(version(List.of(scenario.inquire(asker, first)))).isEqualTo(2);
  }

  private void useInBothRegions() {
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.world.runForMs(2000);
    scenario.call(scenario.inEast, MultiProbeRef.Requests.look("m"));
    scenario.world.runForMs(1000);
  }

  /** The east answers the keyed update and never journals it. Its client does not ask again. */
  private List<Answer> acceptAndCrash() {
    cutEastFromItsStore();
    List<Answer> answers = scenario.call(scenario.inEast, KEYED);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class);
    scenario.inEast.process().kill();
    restartEast();
    return answers;
  }

  /** The west has the only note of the key, so the east's next host takes it for a new one. */
  private void loseTheNote() {
    restart(scenario.west.nodes().getFirst());
  }

  private void confirmRepeat(SimClient client) {
    List<Answer> answers = scenario.call(client, KEYED);
    scenario.world.runForMs(2000);
    assertThat(version(answers)).isEqualTo(2);
  }

  private void cutEastFromItsStore() {
    SimProcess doomed = scenario.east.nodes().getFirst().process();
    scenario
        .cluster
        .links()
        .add((from, to) -> from == doomed && to.role() == SimProcess.Role.STORE);
  }

  private void restartEast() {
    restart(scenario.east.nodes().getFirst());
  }

  private void restart(SimNode node) {
    node.crash();
    node.start();
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
  }

  private SimClient newClientInEast() {
    SimClient client = scenario.east.connect(CallerSettings.defaults());
    scenario.world.runForMs(3000);
    return client;
  }

  private static long version(List<Answer> answers) {
    assertThat(answers).last().isInstanceOf(Answer.Confirmed.class);
    return ((Answer.Confirmed) answers.getLast()).version();
  }
}
