package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Events;
import dev.tern.api.Invalid;
import dev.tern.api.Watch;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.cookbook.TavernRef;
import dev.tern.testkit.cookbook.TavernType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A program has saved the number 2. The log then goes back to its first event, and gets two more.
 */
final class SavedEventNumberTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final List<String> heard = new ArrayList<>();

  SavedEventNumberTest() {
    scenario.deploy(new Catalog(List.of(TavernType.INSTANCE)));
    say("kept");
    ActorRow earlier = row();
    say("taken back");
    scenario.settled(
        scenario.inWest, new StateRestore(TavernType.INSTANCE).request(row(), earlier, 2));
    assertThat(row().state()).isEqualTo(earlier.state());
    say("new");
    say("newer");
  }

  @Test
  void itsFollowerEnds() {
    assertThat(follow(2).ended().exceptionNow()).isInstanceOf(Invalid.class);
    assertThat(heard).isEmpty();
  }

  @Test
  void oneFromANumberThatWasKeptGoesOn() {
    assertThat(follow(1).ended()).isNotDone();
    assertThat(heard).containsExactly("new", "newer");
  }

  @Test
  void versionsGoOnCounting() {
    assertThat(row().version()).isEqualTo(5);
  }

  private Watch follow(long after) {
    TavernRef tavern = TavernRef.of(scenario.inWest.caller(), "t");
    Watch follower =
        Events.follow(tavern::talk, tavern.watching()::talk, after, (it, _) -> heard.add(it));
    scenario.world.runForMs(2000);
    return follower;
  }

  private void say(String line) {
    scenario.call(scenario.inWest, TavernRef.Requests.say("t", line));
  }

  private ActorRow row() {
    CompletableFuture<ActorRow> row =
        new StateReader((query, then) -> scenario.inWest.caller().query(query, 0, then))
            .get(TavernType.INSTANCE, "t", true);
    assertThat(scenario.world.runUntil(row::isDone, 2000)).isTrue();
    return row.join();
  }
}
