package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promises 4 and 5, for copies that are in memory. */
final class WarmCopyTest {
  @Test
  void newKeysAreServedWithoutTheStoreHoweverManyAreStored() {
    TickerCluster it = new TickerCluster(1, 3);
    it.storeKeys(600_000);
    it.cutOff(it.near.store().process());
    it.world.runForMs(3000);

    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      calls.add(it.submit(it.tick(true)));
      it.world.runForMs(2);
    }
    it.world.runForMs(2000);

    assertThat(calls).allMatch(answers -> answers.getFirst() instanceof Answer.Tentative);
  }

  @Test
  void aRepeatThatNeedsTheStoreDoesNotStopTheUpdatesBehindIt() {
    TickerCluster it = new TickerCluster(1, 3);
    Request old = it.tick(true);
    it.submit(old);
    it.world.runForMs(3000);
    it.cutOff(it.near.store().process());
    it.world.runForMs(3000);

    List<Answer> repeat = it.submit(old);
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      calls.add(it.submit(it.tick(i % 2 == 0)));
      it.world.runForMs(10);
    }
    it.world.runForMs(2000);

    assertThat(repeat).singleElement().isInstanceOf(Answer.Refused.class);
    assertThat(calls).allMatch(answers -> answers.getFirst() instanceof Answer.Tentative);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theLivingServeOnWhenTheCoordinatorDiesWhileTheStoreIsStalled(long seed) {
    TickerCluster it = new TickerCluster(seed, 3);
    List<String> keys = IntStream.range(0, 60).mapToObj(i -> "warm-" + i).toList();
    keys.forEach(key -> it.submit(TickerRef.Requests.publish(key, 1)));
    it.world.runForMs(5000);
    var status = it.near.nodes().getFirst().status();
    SimNode coordinator =
        it.near.nodes().stream()
            .filter(node -> node.name().equals(status.coordinator().host()))
            .findAny()
            .orElseThrow();
    List<String> elsewhere =
        keys.stream()
            .filter(
                key ->
                    !it.ownerOf(ActorId.of(TickerType.INSTANCE.id(), key))
                        .equals(coordinator.name()))
            .toList();
    assertThat(elsewhere).hasSizeGreaterThan(20);

    it.near.store().slowDown(6000);
    it.world.runForMs(3000);
    it.cutOff(it.near.store().process());
    coordinator.losePower();
    List<List<Answer>> calls = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      for (String key : elsewhere) {
        calls.add(it.submit(TickerRef.Requests.publish(key, round)));
        calls.add(it.submit(TickerRef.Requests.headline(key)));
      }
      it.world.runForMs(100);
    }
    it.world.runForMs(2000);

    assertThat(calls)
        .extracting(List::getFirst)
        .filteredOn(Answer.Refused.class::isInstance)
        .isEmpty();
    assertThat(calls).extracting(List::getFirst).hasOnlyElementsOfType(Answer.Tentative.class);
  }

  /** The coordinator keeps summoning such a host, and no summons says who owns what. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aReplacedHostThatHearsItsRegionAndIsNotHeardShowsNoView(long seed) {
    TickerCluster it = new TickerCluster(seed, 3);
    String owner = it.ownerOf(ActorId.of(TickerType.INSTANCE.id(), KEY));
    SimClient stranded = it.near.connect(CallerSettings.defaults());
    it.world.runForMs(1000);
    Predicate<SimProcess> apart = at -> at == stranded.process() || at.name().equals(owner);
    it.cut((from, to) -> apart.test(from) && !apart.test(to));
    it.cut((from, to) -> !apart.test(from) && to == stranded.process());
    SimLinks.Cut deafness = it.cut((from, to) -> !apart.test(from) && apart.test(to));
    it.world.runForMs(5000);
    assertThat(it.call(it.client, it.tick(false)).getFirst()).isInstanceOf(Answer.Tentative.class);

    it.cluster.links().remove(deafness);
    List<Answer> views = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      stranded.caller().call(TickerRef.Requests.ticks(KEY), views::add);
      it.world.runForMs(100);
    }

    assertThat(views).isNotEmpty().hasOnlyElementsOfType(Answer.Refused.class);
  }

  @Test
  void aViewThatCannotReadItsSpilledJournalSaysHowStaleItIs() {
    TickerCluster it = new TickerCluster(1, 1);
    SimLinks.Cut partition = it.cut((from, to) -> !from.region().equals(to.region()));
    Request heavy = TickerRef.Requests.tick(KEY, 0, new byte[8000]);
    for (int i = 0; i < 15_000; i++) {
      it.submit(heavy);
      it.world.runForMs(2);
    }
    it.call(it.farClient, TickerRef.Requests.publish(KEY, 7));
    it.cutOff(it.near.store().process());
    it.cluster.links().remove(partition);
    it.world.runForMs(10_000);

    Request headline = TickerRef.Requests.headline(KEY);
    Answer confirmed = it.call(it.client, headline.withView(View.CONFIRMED)).getFirst();
    Answer view = it.call(it.client, headline).getFirst();

    assertThat(TickerCluster.valueOf(confirmed)).isEqualTo(7);
    assertThat(TickerCluster.valueOf(view)).isZero();
    // It has lacked the news for 10 s, and cannot know that this did not come as the cut began.
    assertThat(((Answer.Tentative) view).staleMs()).isBetween(10_000L, 45_000L);
  }

  @Test
  void theDefaultViewShowsAConfirmedUpdateWhileASpilledJournalDrains() {
    TickerCluster it = new TickerCluster(1, 1);
    SimLinks.Cut partition = it.cut((from, to) -> !from.region().equals(to.region()));
    Request heavy = TickerRef.Requests.tick(KEY, 0, new byte[8000]);
    int sent = 0;
    for (int ms = 0; ms < 60_000; ms += 2, sent++) {
      it.submit(heavy);
      it.world.runForMs(2);
    }
    assertThat(it.cluster.count(HostStats.Event.BATCH_SPILLED)).isPositive();
    it.cluster.links().remove(partition);
    it.world.runForMs(2000);

    List<Answer> news = it.call(it.farClient, TickerRef.Requests.publish(KEY, 7));
    assertThat(it.world.runUntil(() -> news.getLast() instanceof Answer.Confirmed, 3000)).isTrue();
    for (int ms = 0; ms < 2900; ms += 2, sent++) {
      it.submit(heavy);
      it.world.runForMs(2);
    }

    Answer view = it.call(it.client, TickerRef.Requests.headline(KEY)).getFirst();
    assertThat(TickerCluster.valueOf(view)).isEqualTo(7);
    assertThat(((Answer.Tentative) view).version())
        .as("the backlog is not over")
        .isLessThan(sent / 2);
    assertThat(TickerCluster.valueOf(it.call(it.client, TickerRef.Requests.ticks(KEY)).getFirst()))
        .isEqualTo(sent);
  }
}
