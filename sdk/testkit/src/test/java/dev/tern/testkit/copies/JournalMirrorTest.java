package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Receipt;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A tentative answer waits for the journal, or for a neighbour's memory if that is late. */
final class JournalMirrorTest {
  private static final int SYNC_MS = 600;

  /** How long it may take a host to find that its store is late. */
  static final int PATIENCE_MS = 100;

  /** How the host's second neighbour fares. */
  enum Other {
    WELL,
    PAUSED,
    CUT
  }

  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 10})
  void noUpdateOrViewWaitsForASlowDiskEvenAfterALull(int lullMinutes) {
    world.runForMs(lullMinutes * 60_000L);
    ticker.near.store().slowDown(SYNC_MS);
    for (int i = 1; i <= 60; i++) {
      long beganMs = world.millis();
      assertThat(update(i)).first().isInstanceOf(Answer.Tentative.class);
      assertThat(view()).isEqualTo(i);
      assertThat(world.millis() - beganMs).isLessThan((i == 1 ? PATIENCE_MS : 0) + 10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30, 60})
  void whileTheStoreIsPromptEveryAnsweredUpdateOutlivesAPowerCut(int syncMs) {
    ticker.near.store().slowDown(syncMs);
    for (int i = 1; i <= 9; i++) {
      long beganMs = world.millis();
      assertThat(update(i)).first().isInstanceOf(Answer.Tentative.class);
      assertThat(world.millis() - beganMs).isLessThan(syncMs + 10);
    }
    SimStore.Copy synced = ticker.near.store().copy();
    ticker.near.nodes().forEach(SimNode::crash);
    world.runForMs(1000);
    ticker.near.store().putBack(synced);
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(20_000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(9);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1500, CUT",
    "1, 1500, CUT",
    "0, 8000, PAUSED",
    "0, 15000, WELL",
    "1, 15000, WELL"
  })
  void theyOutliveTheirHostThoughANeighbourIsPaused(int which, int pauseMs, Other otherIs) {
    TickerCluster seven = new TickerCluster(1, 7);
    List<SimNode> nodes = new ArrayList<>(seven.near.nodes());
    Collections.rotate(nodes, -nodes.indexOf(seven.owner()));
    SimProcess host = nodes.getFirst().process();
    SimProcess other = nodes.get(2 - which).process();
    seven.cut((from, to) -> from == host && to == seven.near.store().process());
    seven.cut((from, to) -> from == host && to == other && otherIs == Other.CUT);
    assertThat(seven.call(seven.client, seven.tick(false)))
        .singleElement()
        .isInstanceOf(Answer.Tentative.class);

    nodes.get(1 + which).process().pause(pauseMs);
    if (otherIs == Other.PAUSED) {
      other.pause(pauseMs);
    }
    nodes.getFirst().crash();
    seven.world.runForMs(20_000);

    assertThat(seven.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  @Test
  @ExpectedToFail("KN24")
  void evenIfTheOnlyNeighbourThatGotThemIsPausedForLong() {
    theyOutliveTheirHostThoughANeighbourIsPaused(0, 5000, Other.CUT);
  }

  @Test
  void soDoThoseThatFollowATasksUpdateUnderAKeyOfItsOwn() {
    SimNode host = ticker.owner();
    cutFromStore(host);
    long floor = new TaskKeyStamp(1).asFloor(false);
    host.callAsTask(ticker.tick(false), CallId.named("pay-out"), floor, _ -> {});
    world.runForMs(300);
    answerUnjournaled(3);
    host.crash();
    world.runForMs(15_000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(4);
  }

  @Test
  void soDoThoseOfAStandIn() {
    SimNode host = ticker.owner();
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    for (int i = 1; i <= 3; i++) {
      Request tick = TickerRef.Requests.tick("unused", i, new byte[0]);
      while (overHttp(tick).getFirst() instanceof Answer.Refused) {
        world.runForMs(500);
      }
    }
    host.crash();
    ticker.cluster.links().remove(stall);
    world.runForMs(20_000);

    assertThat(ticker.cluster.count(HostStats.Event.UPDATE_RECOVERED)).isEqualTo(3);
    assertThat(ticker.latest(TickerRef.Requests.ticks("unused"))).isEqualTo(3);
    assertThat(ticker.latest(TickerRef.Requests.late("unused"))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 1", "1, 90, 1", "1, 3, 8", "3, 90, 1", "3, 3, 8"})
  void aLivingHostJournalsThemAfterItsStoreRestarts(int nodes, int awayS, int restarts) {
    TickerCluster region = new TickerCluster(1, nodes);
    region.cluster.links().loseBehindCuts();
    SimLinks.Cut stall = region.cutOff(region.near.store().process());
    for (int i = 0; i < 6; i++) {
      assertThat(region.call(region.client, region.tick(i % 2 == 0)))
          .singleElement()
          .isInstanceOf(Answer.Tentative.class);
    }
    region.world.runForMs(awayS * 1000L);
    region.cluster.links().remove(stall);
    for (int i = 0; i < restarts; i++) {
      region.near.store().coldStart();
      region.world.runForMs(300);
    }
    region.world.runForMs(20_000);

    assertThat(region.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(6);
    assertThat(region.latest(TickerRef.Requests.late(KEY))).isZero();
  }

  /** The neighbours are heard only by the epoch after the one that has called the update lost. */
  @Test
  void oneThatWasRejectedAsLostIsNotBroughtBack() {
    TickerCluster five = new TickerCluster(1, 5);
    List<SimNode> nodes = new ArrayList<>(five.near.nodes());
    Collections.rotate(nodes, -nodes.indexOf(five.owner()));
    SimProcess host = nodes.getFirst().process();
    SimProcess holder = nodes.get(1).process();
    five.cut(allBut(host, holder));
    List<Answer> answers = five.call(five.client, five.tick(false));
    SimLinks.Cut away = five.cutOff(holder);
    nodes.getFirst().crash();
    five.world.runForMs(25_000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Rejected.class);

    five.cluster.links().remove(away);
    five.world.runForMs(5000);
    five.near.store().coldStart();
    five.call(five.farClient, TickerRef.Requests.publish(KEY, 1));
    five.world.runForMs(15_000);

    assertThat(five.latest(TickerRef.Requests.ticks(KEY))).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyAnsweredUpdateOutlivesItsHostInOrder(boolean restarts) {
    SimNode host = ticker.owner();
    List<List<Answer>> calls = answerUnjournaled(30);
    host.crash();
    if (restarts) {
      host.start();
    }
    world.runForMs(15_000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(30);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
    assertThat(calls)
        .allSatisfy(it -> assertThat(verdict(it)).isInstanceOf(Answer.Confirmed.class));
  }

  @Test
  void theSuccessorsFirstViewHasThem() {
    SimNode host = ticker.owner();
    answerUnjournaled(30);
    host.crash();
    Answer first;
    do {
      first = ticker.call(ticker.client, TickerRef.Requests.ticks(KEY)).getFirst();
    } while (first instanceof Answer.Refused);

    assertThat(TickerCluster.valueOf(first)).isEqualTo(30);
  }

  @Test
  void oneThatNobodyAsksAfterIsStillConfirmedAndItsKeyAppliedOnce() {
    SimNode host = ticker.owner();
    cutFromStore(host);
    Request keyed = ticker.tick(true);
    assertThat(overHttp(keyed)).singleElement().isInstanceOf(Answer.Tentative.class);
    host.crash();
    world.runForMs(15_000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
    assertThat(overHttp(keyed)).singleElement().isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aTasksUpdateUnderAKeyOfItsOwnIsNotRecoveredWithoutItsHold(int which) {
    Request tick = ticker.tick(false);
    CallId key = CallId.named("pay-out");
    TaskKeyStamp stamp = new TaskKeyStamp(1);
    SimNode host = ticker.owner();
    SimNode ofTask = neighboursOf(host).get(which);
    cutFromStore(host);
    ofTask.callAsTask(tick, key, stamp.asFloor(false), _ -> {});
    world.runForMs(CommitPipeline.SLOW_MS + 50);
    List.of(host, ofTask).forEach(SimNode::crash);
    List.of(host, ofTask).forEach(SimNode::start);
    world.runForMs(90 * 60_000);

    ofTask.callAsTask(tick, key, stamp.asFloor(true), _ -> {});
    world.runForMs(5000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSilentNeighbourIsPassedOver(int which) {
    SimNode host = ticker.owner();
    SimProcess process = host.process();
    SimProcess silent = neighboursOf(host).get(which).process();
    ticker.cut((from, to) -> from == process && to == silent);
    long beganMs = world.millis();
    answerUnjournaled(3);
    assertThat(world.millis() - beganMs).isLessThan(PATIENCE_MS + 20);
    host.crash();
    world.runForMs(15_000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(3);
  }

  @Test
  void theyOutliveAHostThatIsDroppedAlongWithItsLiveNeighbour() {
    TickerCluster five = new TickerCluster(1, 6);
    List<SimNode> nodes = new ArrayList<>(five.near.nodes());
    // The first owner coordinates too, so it would know at once that its neighbour is dropped.
    nodes.removeFirst().crash();
    five.world.runForMs(15_000);
    five.call(five.client, TickerRef.Requests.ticks(KEY));
    Collections.rotate(nodes, -nodes.indexOf(five.owner()));
    SimProcess host = nodes.get(0).process();
    SimProcess neighbour = nodes.get(1).process();
    SimLinks.Cut cut = five.cut(allBut(neighbour, host));
    five.world.runForMs(250);
    five.cut(allBut(host, neighbour));
    assertThat(five.call(five.client, five.tick(false)))
        .singleElement()
        .isInstanceOf(Answer.Tentative.class);
    nodes.getFirst().crash();
    assertThat(five.world.runUntil(() -> nodes.getLast().status().hosts().size() == 3, 3000))
        .isTrue();
    five.cluster.links().remove(cut);
    five.world.runForMs(15_000);

    assertThat(five.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  @Test
  void aHostThatReachesNeitherNeighboursNorStoreGivesNoTentativeAnswer() {
    SimProcess host = ticker.owner().process();
    ticker.cut((from, to) -> from == host && to != host && to.role() != SimProcess.Role.CLIENT);
    List<Answer> answers = ticker.submit(ticker.tick(false));
    world.runForMs(500);

    assertThat(answers).isEmpty();
  }

  @Test
  void thoseThatAPowerCutTakesAreRejectedAsLost() {
    List<List<Answer>> calls = answerUnjournaled(30);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(20_000);

    assertThat(calls)
        .allSatisfy(
            it ->
                assertThat(verdict(it))
                    .isInstanceOfSatisfying(
                        Answer.Rejected.class, no -> assertThat(no.lost()).isTrue()));
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isZero();
  }

  /** Promise 5 has them answered without a disk. */
  @Test
  @ExpectedToFail("KN24")
  void evenThoseOutliveAPowerCut() {
    answerUnjournaled(3);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(20_000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(3);
  }

  private List<List<Answer>> answerUnjournaled(int count) {
    cutFromStore(ticker.owner());
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      calls.add(update(i));
      assertThat(calls.getLast()).singleElement().isInstanceOf(Answer.Tentative.class);
    }
    return calls;
  }

  /** In turn: numbered, with a key, and as HTTP makes it. */
  private List<Answer> update(int turn) {
    Request tick = ticker.tick(turn % 3 == 1);
    return turn % 3 == 2 ? overHttp(tick) : ticker.call(ticker.client, tick);
  }

  private List<Answer> overHttp(Request update) {
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(update, false, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
    return answers;
  }

  private Answer verdict(List<Answer> answers) {
    Receipt receipt = Objects.requireNonNull(((Answer.Tentative) answers.getFirst()).receipt());
    List<Answer> heard = new ArrayList<>();
    ticker.client.caller().inquire(receipt.token(), heard::add);
    assertThat(world.runUntil(() -> !heard.isEmpty(), 2000)).isTrue();
    return heard.getFirst();
  }

  private long view() {
    return TickerCluster.valueOf(
        ticker.call(ticker.client, TickerRef.Requests.ticks(KEY)).getFirst());
  }

  private void cutFromStore(SimNode node) {
    SimProcess process = node.process();
    ticker.cut((from, to) -> from == process && to == ticker.near.store().process());
  }

  /** Cuts a process off from all but one other, and from no client. */
  private static SimLinks.Cut allBut(SimProcess process, SimProcess kept) {
    return (from, to) -> {
      SimProcess other = from == process ? to : from;
      return (from == process || to == process)
          && other != kept
          && other.role() != SimProcess.Role.CLIENT;
    };
  }

  private List<SimNode> neighboursOf(SimNode node) {
    return ticker.near.nodes().stream().filter(it -> it != node).toList();
  }
}
