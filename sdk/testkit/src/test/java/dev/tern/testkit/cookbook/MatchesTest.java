package dev.tern.testkit.cookbook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Events;
import dev.tern.api.View;
import dev.tern.api.Watch;
import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ticks, reminders by the calendar, events and presence, on the cookbook's examples. */
final class MatchesTest {
  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("virginia", "sydney"),
          3,
          1,
          List.of(
              RaceType.INSTANCE, QuestsType.INSTANCE, TavernType.INSTANCE, BelfryType.INSTANCE));
  private final RaceRef race = RaceRef.of(tern.in("virginia"), "r");
  private final TavernRef near = TavernRef.of(tern.in("virginia"), "t");
  private final TavernRef far = TavernRef.of(tern.in("sydney"), "t");
  private final BelfryRef belfry = BelfryRef.of(tern.in("virginia"), "b").withView(View.LATEST);
  private final List<String> heard = new ArrayList<>();

  @AfterEach
  void close() {
    tern.close();
  }

  @Test
  void aTickKeepsItsRateAndCanEndItself() {
    race.start().join();

    tern.advance(Duration.ofSeconds(30));
    assertThat(race.frame().join()).isBetween(599, 601);
    tern.advance(Duration.ofSeconds(40));
    assertThat(race.frame().join()).isEqualTo(1200);
  }

  @Test
  void aTickGoesOnUncalledThroughAMoveAndAPowerCut() {
    race.start().join();
    RaceRef.of(tern.in("sydney"), "r").moveHere().frame().join();
    tern.advance(Duration.ofSeconds(10));
    int moved = race.frame().join();
    assertThat(moved).isGreaterThanOrEqualTo(200);

    tern.crash("sydney");
    tern.restart("sydney");
    tern.advance(Duration.ofSeconds(20));

    assertThat(race.frame().join() - moved).isGreaterThanOrEqualTo(380);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDailyReminderThatIsSetAgainAcrossACutFiresOnceThatDay(boolean cancelledFirst) {
    LocalTime time = LocalTime.ofInstant(belfry.time().join().plusSeconds(10), ZoneOffset.UTC);
    belfry.strikeDailyAt(time).join();
    BelfryRef abroad = BelfryRef.of(tern.in("sydney"), "b");
    abroad.strikeDailyAt(time).join();

    tern.cutOff("sydney");
    if (cancelledFirst) {
      abroad.tentatively().silence().join();
    }
    abroad.tentatively().strikeDailyAt(time).join();
    tern.advance(Duration.ofSeconds(15));
    tern.heal();
    tern.advance(Duration.ofSeconds(10));

    assertThat(belfry.strokes().join()).isOne();
  }

  @Test
  void norIsItSkippedIfItIsSetAgainJustAfterItsTime() {
    LocalTime time = LocalTime.ofInstant(belfry.time().join().plusSeconds(5), ZoneOffset.UTC);
    belfry.strikeDailyAt(time).join();
    BelfryRef abroad = BelfryRef.of(tern.in("sydney"), "b");
    abroad.strikeDailyAt(time).join();

    tern.crash("virginia");
    tern.advance(Duration.ofSeconds(10));
    abroad.tentatively().strikeDailyAt(time).join();
    tern.restart("virginia");
    belfry.strikeDailyAt(time).join();
    tern.advance(Duration.ofSeconds(10));

    assertThat(belfry.strokes().join()).isOne();
  }

  @Test
  void aTickThatThrowsGoesOnAtASequencer() {
    belfry.tickBadly().join();

    tern.advance(Duration.ofSeconds(10));

    assertThat(belfry.strokes().join()).isBetween(45, 55);
  }

  @Test
  void manyRemindersThatAreDueTogetherFireAtOnceAndEachMayCancelTheNext() {
    belfry.remindInPairs(2000).join();

    tern.advance(Duration.ofMillis(3500));

    assertThat(belfry.strokes().join()).isEqualTo(2000);
  }

  @Test
  void aReminderByTheCalendarOutlastsAPowerCutAndFiresOnce() {
    QuestsRef.of(tern.in("virginia"), "ana").finishOne().join();
    belfry.strikeDailyIn(Duration.ofMinutes(1)).join();
    tern.crash("virginia");
    tern.restart("virginia");
    assertThat(belfry.strokes().join()).isZero();

    tern.advance(Duration.ofMinutes(3));

    assertThat(belfry.strokes().join()).isOne();
  }

  @Test
  void aFollowerGetsEachEventOnceThroughACutAndIsPushedOnlyTheRecent() {
    near.say("0").join();
    Watch following =
        Events.follow(far::talk, far.watching()::talk, 0, (line, _) -> heard.add(line));
    for (int i = 1; i < 100; i++) {
      near.say("" + i).join();
      tern.advance(Duration.ofMillis(200));
      if (i == 30) {
        tern.cutOff("sydney");
      } else if (i == 70) {
        tern.heal();
      }
    }
    tern.advance(Duration.ofSeconds(10));

    assertThat(heard).isEqualTo(IntStream.range(0, 100).mapToObj(String::valueOf).toList());
    assertThat(following.ended()).isNotDone();
    assertThat(near.talk(Events.RECENT).join()).isEqualTo(new Events<>(100, List.of("98", "99")));
    assertThat(TavernType.INSTANCE.onlyReads(TavernType.TALK.id())).isTrue();
    assertThat(TavernType.INSTANCE.alwaysReadsBack()).isTrue();
  }

  @Test
  void aPlayerJoinsOnceAndLeavesWithHisLastWatch() {
    Watch phone = near.watching().attend("ana", _ -> {});
    Watch laptop = far.watching().attend("ana", _ -> {});
    tern.advance(Duration.ofSeconds(3));
    for (String node :
        List.of("virginia-1", "virginia-2", "virginia-3", "sydney-1", "sydney-2", "sydney-3")) {
      tern.crash(node);
      tern.advance(Duration.ofSeconds(8));
      tern.restart(node);
    }
    far.moveHere().talk(0).join();
    laptop.close();
    tern.advance(Duration.ofSeconds(30));
    assertThat(near.talk(0).join().events()).containsExactly("ana came");

    phone.close();
    tern.advance(Duration.ofSeconds(13));

    assertThat(near.talk(0).join().events()).containsExactly("ana came", "ana left");
  }

  @Test
  void aPlayerWhoIsCutOffLeavesAndComesBack() {
    near.say("open").join();
    far.watching().attend("bo", _ -> {});
    tern.advance(Duration.ofSeconds(1));

    tern.cutOff("sydney");
    tern.advance(Duration.ofSeconds(13));
    tern.heal();
    tern.advance(Duration.ofSeconds(6));

    assertThat(near.talk(1).join().events()).containsExactly("bo came", "bo left", "bo came");
  }

  @Test
  void aJoinThatIsRejectedEndsTheWatch() {
    near.watching().attend("ana", _ -> {});
    near.watching().attend("bo", _ -> {});
    tern.advance(Duration.ofSeconds(1));

    Watch third = far.watching().attend("cy", _ -> {});

    assertThatThrownBy(() -> tern.await(third.ended())).hasMessageContaining("the tavern is full");
  }
}
