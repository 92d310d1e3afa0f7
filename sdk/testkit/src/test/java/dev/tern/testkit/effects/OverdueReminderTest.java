package dev.tern.testkit.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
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

/** A reset is due, but its alarm is late, since the shard cannot read its index of alarms. */
final class OverdueReminderTest {
  private static final Duration DELAY = Duration.ofSeconds(20);

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world,
          new Catalog(List.of(ChoresType.INSTANCE, SharedChoresType.INSTANCE)),
          Wiring.DIRECT);
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, 1 << 30));
  private final SimRegion abroad = cluster.start(new RegionShape("abroad", 1, 1, 1, 1 << 30));
  private final SimClient atHome = home.connect(CallerSettings.defaults());
  private final SimClient fromAbroad = abroad.connect(CallerSettings.defaults());

  @BeforeEach
  void start() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void itRunsBeforeAnUpdate(int reminders) {
    confirm(atHome, ChoresRef.Requests.resetAfter("c", DELAY, reminders));
    passTheTimeWithNoAlarm();

    confirm(atHome, ChoresRef.Requests.finishOne("c"));
    letTheAlarmRing();

    assertThat(read(ChoresRef.Requests.done("c"))).isOne();
    assertThat(read(ChoresRef.Requests.resets("c"))).isEqualTo(reminders);
  }

  @Test
  void andBeforeAQuery() {
    confirm(atHome, ChoresRef.Requests.finishOne("c"));
    confirm(atHome, ChoresRef.Requests.resetAfter("c", DELAY, 1));
    assertThat(read(ChoresRef.Requests.done("c"))).isOne();
    passTheTimeWithNoAlarm();

    assertThat(read(ChoresRef.Requests.done("c"))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void andBeforeALetter(int reminders) {
    confirm(atHome, ChoresRef.Requests.resetAfter("c", DELAY, reminders));
    passTheTimeWithNoAlarm();

    confirm(atHome, ChoresRef.Requests.tellToFinishOne("sender", "c"));
    world.runForMs(1000);
    letTheAlarmRing();

    assertThat(read(ChoresRef.Requests.done("c"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andBeforeAnUpdateOfASharedActor(boolean isFromAbroad) {
    SimClient client = isFromAbroad ? fromAbroad : atHome;
    confirm(atHome, SharedChoresRef.Requests.resetAfter("s", DELAY));
    confirm(client, SharedChoresRef.Requests.finishOne("s"));
    passTheTimeWithNoAlarm();

    confirm(client, SharedChoresRef.Requests.finishOne("s"));
    letTheAlarmRing();

    assertThat(read(SharedChoresRef.Requests.done("s").withView(View.LATEST))).isOne();
  }

  @Test
  void andBeforeALinearizableQueryOfIt() {
    confirm(atHome, SharedChoresRef.Requests.resetAfter("s", DELAY));
    confirm(atHome, SharedChoresRef.Requests.finishOne("s"));
    passTheTimeWithNoAlarm();

    assertThat(read(SharedChoresRef.Requests.done("s").withView(View.LATEST))).isZero();
  }

  @Test
  void aReminderThatIsAlwaysDueStarvesNoCall() {
    confirm(atHome, ChoresRef.Requests.remindWithoutEnd("c"));
    confirm(atHome, SharedChoresRef.Requests.remindWithoutEnd("s"));
    for (int i = 0; i < 20; i++) {
      confirm(atHome, ChoresRef.Requests.finishOne("c"));
      confirm(i % 2 == 0 ? atHome : fromAbroad, SharedChoresRef.Requests.finishOne("s"));
    }

    assertThat(read(ChoresRef.Requests.done("c"))).isEqualTo(20);
    assertThat(read(SharedChoresRef.Requests.done("s").withView(View.LATEST))).isEqualTo(20);
  }

  private void passTheTimeWithNoAlarm() {
    world.runForMs(DELAY.toMillis() - 1000);
    home.store().failNextScans(Integer.MAX_VALUE);
    world.runForMs(1200);
  }

  private void letTheAlarmRing() {
    home.store().failNextScans(0);
    world.runForMs(10_000);
  }

  private int read(Request query) {
    return ChoresType.DONE.decode(Objects.requireNonNull(confirm(atHome, query).result()));
  }

  private Answer.Confirmed confirm(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().callOnce(request, true, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    return (Answer.Confirmed) answers.getFirst();
  }
}
