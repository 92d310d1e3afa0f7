package dev.tern.testkit.aftermath;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.world.SimLinks;
import org.junit.jupiter.api.Test;

/** Sound reminders and tasks, under a wrong clock and a long cut. */
final class LongWaitTest {
  private static final long DAY_MS = 86_400_000;

  @Test
  void aClockThatIsAheadForAMinuteFiresNoReminderDaysEarly() {
    Town town = new Town(1);
    town.call(town.player(0, "ana"), PouchRef.Requests.promise("auction", 7 * DAY_MS));

    town.cluster.nodes().getFirst().process().stepWallClock(8 * DAY_MS);
    town.world.runForMs(60_000);
    town.cluster.nodes().getFirst().process().stepWallClock(-8 * DAY_MS);

    assertThat(town.gold("auction")).isEqualTo(100);
  }

  @Test
  void aReminderThatIsSetWhileTheClockIsAheadIsNotAnHourLate() {
    Town town = new Town(1);
    town.cluster.nodes().getFirst().process().stepWallClock(3_600_000);
    town.confirm(town.player(0, "ana"), PouchRef.Requests.promise("auction", 10_000));

    town.cluster.nodes().getFirst().process().stepWallClock(-3_600_000);
    town.world.runForMs(60_000);

    assertThat(town.gold("auction")).isEqualTo(101);
  }

  @Test
  void aTaskThatIsRetriedThroughoutALongCutIsFinishedAfterIt() {
    Town town = new Town(3);
    SimClient ana = town.player(0, "ana");
    String own = ana.caller().mintKey();
    String far = town.player(2, "far").caller().mintKey();
    Request pay = PouchRef.Requests.pay(own, far, 30).withIdempotencyKey("k");
    SimLinks.Cut cut = town.cutOff(2);
    for (int minute = 0; minute < 17; minute++) {
      assertThat(town.call(ana, pay)).isInstanceOf(Answer.InDoubt.class);
      town.world.runForMs(57_500);
    }
    town.cluster.links().remove(cut);
    town.world.runForMs(10_000);

    Answer last = town.call(ana, pay);

    assertThat(town.gold(own) + town.gold(far)).as("all the gold, after %s", last).isEqualTo(200);
  }

  @Test
  void aTaskThatIsRetriedEveryMinuteNeverPaysTwice() {
    Town town = new Town(3);
    SimClient ana = town.player(0, "ana");
    String own = ana.caller().mintKey();
    String far = town.player(2, "far").caller().mintKey();
    Request pay = PouchRef.Requests.pay(own, far, 30).withIdempotencyKey("k");
    SimLinks.Cut cut = town.cutOff(2);
    // Each answer says to retry with the same id, or that the task is part done.
    for (int minute = 0; minute < 30; minute++) {
      assertThat(town.call(ana, pay)).isInstanceOf(Answer.InDoubt.class);
      town.world.runForMs(57_500);
    }
    town.cluster.links().remove(cut);
    town.world.runForMs(10_000);

    Answer last = town.call(ana, pay);

    assertThat(town.gold(own)).as("the payer's gold, after %s", last).isEqualTo(70);
  }
}
