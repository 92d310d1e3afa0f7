package dev.tern.testkit.copies;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One client still reaches a copy's host, and another reaches the host that replaces it. The first
 * may be refused, but must not be shown a view that lacks an update which the second was told of.
 */
final class TwoCopiesInOneRegionTest {
  /** The overlap is short, and shows only at some moments between two heartbeats. */
  @Test
  void theHostsHeartbeatsStopReachingTheCoordinator() {
    loseHeartbeats(new Stage(false), 0);
    for (int afterMs = 0; afterMs < 400; afterMs += 25) {
      // A successor first asks the sequencer, and the way to a far one would hide the overlap.
      loseHeartbeats(new Stage(true), afterMs);
    }
  }

  /** As with PostgreSQL, or with more hosts than a group has replicas. */
  @Test
  void aRegionSplitsAndItsStoreIsOnTheSmallerSide() {
    Stage it = new Stage(false);
    Set<SimProcess> withStore =
        Set.of(it.coordinator, it.ticker.near.store().process(), it.writer.process());
    it.ticker.cut(
        (from, to) ->
            from.region().equals(to.region())
                && withStore.contains(from) != withStore.contains(to));

    List<Long> stale = it.staleViewsAtMs(120_000);
    assertThat(stale.size())
        .as(
            "stale views, from %s to %s ms",
            stale.stream().findFirst(), stale.reversed().stream().findFirst())
        .isZero();
  }

  @Test
  void aCoordinatorHearsItsRegionAndIsNotHeard() {
    for (int afterMs = 0; afterMs < 200; afterMs += 50) {
      Stage it = new Stage(true, true);
      it.ticker.world.runForMs(afterMs);
      it.pinReader();
      it.ticker.cut((from, to) -> from == it.host && it.isNode(to));

      assertThat(it.staleViewsAtMs(5000)).isEmpty();
    }
  }

  /**
   * Its lease rests on the node that it loses last, and the other may be the one that succeeds it.
   */
  @Test
  void aCoordinatorLosesOneNodeAfterTheOther() {
    for (int first = 0; first < 2; first++) {
      for (int afterMs = 300; afterMs <= 500; afterMs += 50) {
        Stage it = new Stage(true, true);
        List<SimProcess> others = it.otherNodes();
        it.loseStoreAndWriter();
        it.separate(it.host, others.get(first));
        it.ticker.world.runForMs(afterMs);
        it.separate(it.host, others.get(1 - first));

        assertThat(it.staleViewsAtMs(5000)).isEmpty();
      }
    }
  }

  /** The node that was cut off takes the store after a while, and then wins the third over. */
  @Test
  void aCoordinatorsLastFollowerGoesOverToANodeThatItCannotHear() {
    for (int afterMs = 3500; afterMs <= 5000; afterMs += 100) {
      Stage it = new Stage(true, true);
      List<SimProcess> others = it.otherNodes();
      it.loseStoreAndWriter();
      it.separate(it.host, others.getFirst());
      SimLinks.Cut apart = it.separate(others.getFirst(), others.getLast());
      it.ticker.world.runForMs(afterMs);
      it.ticker.cluster.links().remove(apart);
      it.separate(it.host, others.getLast());

      assertThat(it.staleViewsAtMs(5000)).as("after %s ms", afterMs).isEmpty();
    }
  }

  /** The third node backs a successor, and goes back before it has had the new assignment. */
  @Test
  void aNodeReturnsToTheReplacedCoordinator() {
    for (int afterMs = 700; afterMs <= 1200; afterMs += 50) {
      Stage it = new Stage(true, true);
      List<SimProcess> others = it.otherNodes();
      it.ticker.near.store().slowDown(80);
      it.loseStoreAndWriter();
      it.separate(it.host, others.getFirst());
      SimLinks.Cut away = it.separate(it.host, others.getLast());
      it.ticker.world.runForMs(afterMs);
      it.separate(others.getFirst(), others.getLast());
      it.ticker.cluster.links().remove(away);

      assertThat(it.staleViewsAtMs(8000)).as("after %s ms", afterMs).isEmpty();
    }
  }

  /** The third node has had the new assignment, and forgets it. */
  @Test
  void aNodeRestartsAndFindsOnlyTheReplacedCoordinator() {
    Stage it = new Stage(true, true);
    List<SimProcess> others = it.otherNodes();
    SimNode third =
        it.ticker.near.nodes().stream()
            .filter(node -> node.process() == others.getLast())
            .findAny()
            .orElseThrow();
    it.loseStoreAndWriter();
    it.separate(it.host, others.getFirst());
    SimLinks.Cut away = it.separate(it.host, others.getLast());
    assertThat(it.staleViewsAtMs(2500)).isEmpty();

    third.crash();
    third.start();
    it.ticker.cluster.links().remove(away);
    it.separate(third.process(), others.getFirst());
    it.separate(third.process(), it.ticker.near.store().process());

    assertThat(it.staleViewsAtMs(10_000)).isEmpty();
  }

  @Test
  void aNodeThatIsLeftAloneServesCopiesOnceAnotherIsBack() {
    Stage it = new Stage(false);
    List<SimNode> lost = it.ticker.near.nodes().subList(1, 3);
    lost.forEach(SimNode::crash);
    it.ticker.world.runForMs(20_000);
    assertThat(it.ticker.call(it.writer, TickerRef.Requests.publish(it.key, 1)).getFirst())
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            refusal -> assertThat(refusal.reason()).contains(lost.getFirst().name()));

    lost.getFirst().start();
    it.ticker.world.runForMs(3000);
    assertThat(it.ticker.call(it.writer, TickerRef.Requests.publish(it.key, 2)).getFirst())
        .isInstanceOf(Answer.Tentative.class);
  }

  @Test
  @ExpectedToFail("M10")
  void aNodeThatIsLeftAloneWithItsStoreServesCopies() {
    Stage it = new Stage(false);

    it.ticker.near.nodes().subList(1, 3).forEach(SimNode::crash);
    it.ticker.world.runForMs(60_000);

    assertThat(it.ticker.call(it.writer, TickerRef.Requests.publish(it.key, 1)).getFirst())
        .isInstanceOf(Answer.Tentative.class);
  }

  @Test
  void aRegionThatLosesItsNodesOneByOneServesOn() {
    Stage it = new Stage(false);
    for (SimNode node : it.ticker.near.nodes().subList(1, 3)) {
      node.crash();
      it.ticker.world.runForMs(5000);
    }

    assertThat(it.ticker.call(it.writer, TickerRef.Requests.publish(it.key, 1)).getFirst())
        .isInstanceOf(Answer.Tentative.class);
  }

  @Test
  void theReplacedHostDoesNotCallAReceiptTentativeThatItsSuccessorHasConfirmed() {
    Stage it = new Stage(false);
    SimLinks.Cut partition = it.ticker.cut((from, to) -> !from.region().equals(to.region()));
    Answer accepted = it.ticker.call(it.reader, TickerRef.Requests.publish(it.key, 1)).getFirst();
    String receipt = requireNonNull(((Answer.Tentative) accepted).receipt()).token();
    Set<SimProcess> island = Set.of(it.host, it.reader.process());
    it.ticker.cut((from, to) -> island.contains(from) != island.contains(to));
    it.ticker.cluster.links().remove(partition);
    it.ticker.world.runForMs(3000);

    assertThat(it.inquire(it.writer, receipt))
        .as("at the successor")
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(it.inquire(it.reader, receipt))
        .as("at the replaced host")
        .isNotInstanceOf(Answer.Tentative.class);
  }

  private static void loseHeartbeats(Stage it, int afterMs) {
    it.ticker.world.runForMs(afterMs);
    it.ticker.cut((from, to) -> from == it.host && to == it.coordinator);
    it.pinReader();

    assertThat(it.staleViewsAtMs(5000)).isEmpty();
  }

  private static final class Stage {
    private final TickerCluster ticker = new TickerCluster(1, 3);
    private final SimClient writer = ticker.near.connect(CallerSettings.defaults());
    private final SimClient reader = ticker.client;
    private final SimProcess coordinator =
        nodeNamed(requireNonNull(ticker.near.nodes().getFirst().status().coordinator()).host());
    private final String key;
    private final SimProcess host;
    private long acknowledged;

    Stage(boolean sequencerIsNear) {
      this(sequencerIsNear, false);
    }

    /** Both regions have a copy. */
    Stage(boolean sequencerIsNear, boolean hostCoordinates) {
      key =
          Stream.iterate("t", it -> it + "t")
              .filter(it -> (hostOf(it) == coordinator) == hostCoordinates)
              .findFirst()
              .orElseThrow();
      host = hostOf(key);
      ticker.call(sequencerIsNear ? writer : ticker.farClient, TickerRef.Requests.publish(key, 0));
      ticker.world.runForMs(2000);
      ticker.call(reader, TickerRef.Requests.headline(key));
      ticker.world.runForMs(2000);
    }

    private void pinReader() {
      SimProcess pinned = reader.process();
      ticker.cut((from, to) -> from == pinned ? to != host : to == pinned && from != host);
    }

    private void loseStoreAndWriter() {
      pinReader();
      separate(host, ticker.near.store().process());
      separate(host, writer.process());
    }

    private SimLinks.Cut separate(SimProcess a, SimProcess b) {
      return ticker.cut((from, to) -> (from == a && to == b) || (from == b && to == a));
    }

    private List<SimProcess> otherNodes() {
      return ticker.near.nodes().stream().map(SimNode::process).filter(it -> it != host).toList();
    }

    private boolean isNode(SimProcess process) {
      return ticker.near.nodes().stream().anyMatch(it -> it.process() == process);
    }

    private List<Long> staleViewsAtMs(long forMs) {
      List<Long> stale = new ArrayList<>();
      for (long ms = 50; ms <= forMs; ms += 50) {
        long now = ms;
        long owed = acknowledged;
        writer
            .caller()
            .call(
                TickerRef.Requests.publish(key, now),
                answer -> {
                  if (answer instanceof Answer.Tentative it && it.epoch() > 1) {
                    acknowledged = Math.max(acknowledged, now);
                  }
                });
        reader
            .caller()
            .call(
                TickerRef.Requests.headline(key),
                answer -> {
                  if (!(answer instanceof Answer.Refused) && TickerCluster.valueOf(answer) < owed) {
                    stale.add(now);
                  }
                });
        ticker.world.runForMs(50);
      }
      assertThat(ticker.near.store().grantNanos(ActorId.of(TickerType.INSTANCE.id(), key).shard()))
          .as("the shard's epochs")
          .hasSizeGreaterThan(1);
      return stale;
    }

    private Answer inquire(SimClient by, String receipt) {
      List<Answer> answers = new ArrayList<>();
      by.caller().inquire(receipt, answers::add);
      assertThat(ticker.world.runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
      return answers.getFirst();
    }

    private SimProcess hostOf(String actor) {
      return nodeNamed(ticker.ownerOf(ActorId.of(TickerType.INSTANCE.id(), actor)));
    }

    private SimProcess nodeNamed(String name) {
      return ticker.near.nodes().stream()
          .filter(it -> it.name().equals(name))
          .findAny()
          .orElseThrow()
          .process();
    }
  }
}
