package dev.tern.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.bench.actors.BenchRoom;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The judge of a real player's presence finds each kind of wrong answer, and no other. */
final class RoomVisitTest {
  private final List<String> wrong = new ArrayList<>();
  private final RoomVisit visit = new RoomVisit(wrong::add);

  @Test
  void aPlayerMayLeaveOnlyAroundABreak() {
    visit.pushed(turns(1), 60_000);
    visit.pushed(turns(3), 1000);
    assertThat(wrong).isEmpty();

    visit.pushed(turns(5), 60_000);
    assertThat(wrong).singleElement().asString().contains("left ran");
  }

  @Test
  void joiningTwiceIsFound() {
    BenchRoom room = new BenchRoom();
    room.arrive("ana", 7);
    room.arrive("ana", 7);
    room.depart("ana", 7);

    visit.pushed(turns(room.attend("ana", 7)), 0);

    assertThat(wrong).singleElement().asString().contains("take turns");
  }

  @Test
  void oneWhoHasGoneMustHaveLeft() {
    assertThat(visit.checkGone(new Answer.InDoubt("late"), 20_000, List.of())).isFalse();
    assertThat(visit.checkGone(turns(2), 20_000, List.of())).isTrue();
    assertThat(wrong).isEmpty();

    visit.checkGone(turns(1), 20_000, List.of());
    assertThat(wrong).singleElement().asString().contains("still present");
  }

  private static Answer turns(int count) {
    Output result = new Output();
    Codecs.INT.write(count, result, 0);
    return new Answer.Confirmed(1, result.toBytes());
  }
}
