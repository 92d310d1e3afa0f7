package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.Caller;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The updates that a caller makes in one turn travel as one, and mean what they would singly. */
final class RunsTest {
  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;

  @Test
  void eachUpdateOfARunHasItsOwnAnswersInOrder() {
    List<List<Answer>> calls = submit(600);
    world.runForMs(3000);

    assertThat(runs()).isEqualTo(3);
    for (int i = 0; i < calls.size(); i++) {
      assertThat(calls.get(i))
          .hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
      assertThat(((Answer.Tentative) calls.get(i).getFirst()).position()).isEqualTo(i + 1);
      assertThat(((Answer.Confirmed) calls.get(i).getLast()).version()).isEqualTo(i + 2);
    }
  }

  @Test
  void theUpdatesOfAGatewaysSocketsShareARun() {
    Caller gateway = ticker.client.caller();
    List<Answer> answers = new ArrayList<>();
    for (int socket = 0; socket < 50; socket++) {
      gateway.call(ticker.tick(true).withCaller("p" + socket), gateway.newStream(), answers::add);
    }
    world.runForMs(3000);

    assertThat(runs()).isOne();
    assertThat(answers).filteredOn(Answer.Confirmed.class::isInstance).hasSize(50);
  }

  @Test
  void neitherAQueryNorALargeUpdatePassesTheRunBeforeIt() {
    for (int i = 0; i < 5; i++) {
      ticker.submit(ticker.tick(false));
    }
    List<Answer> view = ticker.submit(TickerRef.Requests.ticks(KEY));
    ticker.submit(ticker.tick(false));
    ticker.submit(TickerRef.Requests.tick(KEY, 100, new byte[100_000]));
    world.runForMs(3000);

    assertThat(TickerCluster.valueOf(view.getFirst())).isEqualTo(5);
    assertAppliedInOrder(7);
  }

  @Test
  void anInvalidUpdateCostsTheOthersOfItsRunNothing() {
    submit(3);
    List<Answer> invalid = ticker.submit(Request.of(TickerType.TICK, KEY, new byte[0]));
    submit(3);
    world.runForMs(3000);

    assertThat(invalid).singleElement().isInstanceOf(Answer.Invalid.class);
    assertAppliedInOrder(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsThatMeetTheEndOfTheirHostAreAppliedOnceAndInOrder(boolean crashes) {
    List<List<Answer>> calls = new ArrayList<>();
    for (int ms = 0; ms < 300; ms++) {
      calls.addAll(submit(5));
      world.runForMs(1);
      if (ms == 50 && crashes) {
        ticker.owner().crash();
      } else if (ms == 50) {
        ticker.owner().stop();
      }
    }
    world.runForMs(15_000);

    assertThat(calls).allSatisfy(it -> assertThat(it).last().isInstanceOf(Answer.Confirmed.class));
    assertAppliedInOrder(calls.size());
  }

  private void assertAppliedInOrder(long ticks) {
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(ticks);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
  }

  private List<List<Answer>> submit(int count) {
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      calls.add(ticker.submit(ticker.tick(i % 4 == 2)));
    }
    return calls;
  }

  private long runs() {
    return ticker.cluster.count(HostStats.Event.RUN);
  }
}
