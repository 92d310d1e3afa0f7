package dev.tern.testkit.cookbook;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.RegionClock;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeating reminders whose times were worked out while every clock was ahead. */
final class WrongDateTest {
  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(BelfryType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion region = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
  private final SimClient client = region.connect(CallerSettings.defaults());

  @BeforeEach
  void start() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReminderGoesOnOnceTheClocksAreSetRight(boolean restart) {
    call(BelfryRef.Requests.strikeEvery("b", Duration.ofSeconds(20)));
    beAheadForAWhile(Duration.ofDays(30));
    if (restart) {
      cluster.nodes().forEach(SimNode::crash);
      cluster.nodes().forEach(SimNode::start);
    }
    world.runForMs(RegionClock.SETTLES_MS + 20_000);
    int before = strokes();

    world.runForMs(60_000);

    assertThat(strokes() - before).isEqualTo(3);
  }

  @Test
  void aTimeThatFiredEarlyDoesNotFireAgain() {
    call(BelfryRef.Requests.strikeDailyIn("b", Duration.ofMinutes(3)));
    beAheadForAWhile(Duration.ofHours(2));
    assertThat(strokes()).isOne();

    world.runForMs(120_000);

    assertThat(strokes()).isOne();
  }

  @Test
  void aBriefStepBackFiresNothing() {
    call(BelfryRef.Requests.strikeDailyIn("b", Duration.ofHours(5)));
    long errorMs = Duration.ofDays(30).toMillis();
    cluster.nodes().forEach(it -> it.process().stepWallClock(-errorMs));
    world.runForMs(30_000);
    cluster.nodes().forEach(it -> it.process().stepWallClock(errorMs));

    world.runForMs(RegionClock.SETTLES_MS + 20_000);

    assertThat(strokes()).isZero();
  }

  private void beAheadForAWhile(Duration error) {
    cluster.nodes().forEach(it -> it.process().stepWallClock(error.toMillis()));
    world.runForMs(RegionClock.SETTLES_MS + 30_000);
    cluster.nodes().forEach(it -> it.process().stepWallClock(-error.toMillis()));
  }

  private int strokes() {
    var answer = (Answer.Confirmed) call(BelfryRef.Requests.strokes("b").withView(View.LATEST));
    return BelfryType.STROKES.decode(Objects.requireNonNull(answer.result()));
  }

  private Answer call(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    return answers.getFirst();
  }
}
