package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a query throws is held to the same views as what it returns. */
final class RejectingQueryTest {
  private static final ActorType<?> ORDERS =
      CompiledActors.type(
          "Orders",
          Instances.MULTI,
          """
          long placed;
          @Update public void place() { placed++; }
          @Update public void closeIfOnlyOne(UpdateContext context) {
            if (placed > 1) throw new Rejected("there are open orders");
            context.delete();
          }
          @Query public long count() { return placed; }
          @Query public long second() {
            if (placed < 2) throw new Rejected("no such order");
            return placed;
          }
          @Query public long upToTwo() {
            if (placed > 2) throw new Rejected("there are more");
            return placed;
          }
          @Query public long never() { throw new Rejected("never"); }
          """);
  private static final Request SECOND = request("second").withView(View.CONFIRMED);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimClient ahead = scenario.inEast;
  private final SimClient behind = scenario.inWest;

  @BeforeEach
  void theWestIsCutOffAndMissesTheSecondOrder() {
    scenario.deploy(new Catalog(List.of(ORDERS)));
    scenario.settled(ahead, request("place"));
    scenario.settled(behind, request("count"));
    scenario.partition();
    assertThat(scenario.settled(ahead, request("place"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aViewOlderThanTheCallerHasSeenRejectsNothing() {
    List<Answer> answers = new ArrayList<>();
    behind.caller().query(SECOND, 2, answers::add);
    scenario.world.runForMs(2000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Refused.class);
    assertThat(scenario.settled(behind, SECOND)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void aLatestQueryThatThrewIsNotFollowedByAnOlderView() {
    scenario.heal();
    scenario.world.runForMs(5000);
    scenario.west.store().slowDown(200);
    scenario.call(ahead, request("place"));
    Request upToTwo = request("upToTwo");

    assertThat(scenario.call(behind, upToTwo.withView(View.LATEST)))
        .hasExactlyElementsOfTypes(Answer.Rejected.class);
    assertThat(scenario.call(behind, upToTwo.withView(View.CONFIRMED)))
        .hasExactlyElementsOfTypes(Answer.Rejected.class);
  }

  @Test
  void aResumedWatchWaitsForItsCopyWhileANewOneEnds() {
    WatchCursor mark = watch(ahead, SECOND, WatchCursor.START).getFirst().mark();
    List<Change> resumed = watch(behind, SECOND, mark);
    List<Change> fresh = watch(behind, SECOND, WatchCursor.START);
    assertThat(answers(fresh)).hasExactlyElementsOfTypes(Answer.Rejected.class);
    assertThat(resumed).isEmpty();

    scenario.heal();
    scenario.world.runForMs(5000);
    scenario.settled(ahead, request("place"));

    assertThat(answers(resumed)).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(resumed.getLast().mark().version()).isEqualTo(3);
  }

  @Test
  void aWatchOutlivesATentativeDeletionThatIsRejected() {
    List<Change> seen = watch(behind, request("count"), WatchCursor.START);
    List<Answer> closing = scenario.call(behind, request("closeIfOnlyOne"));
    scenario.world.runForMs(3000);
    scenario.heal();
    scenario.world.runForMs(5000);

    assertThat(closing).last().isInstanceOf(Answer.Rejected.class);
    assertThat(answers(seen)).doesNotHaveAnyElementsOfTypes(Answer.Rejected.class);
    assertThat(seen.getLast().mark().version()).isEqualTo(2);
  }

  @Test
  void aWatchThatBothViewsRejectEndsThoughUpdatesAreTentative() {
    scenario.call(behind, request("place"));

    assertThat(answers(watch(behind, request("never"), WatchCursor.START)))
        .hasExactlyElementsOfTypes(Answer.Rejected.class);
  }

  private List<Change> watch(SimClient client, Request query, WatchCursor after) {
    List<Change> changes = new ArrayList<>();
    client.caller().watch(query, after, changes::add);
    scenario.world.runForMs(2000);
    return changes;
  }

  private static List<Answer> answers(List<Change> changes) {
    return changes.stream().map(Change::answer).toList();
  }

  private static Request request(String method) {
    return CompiledActors.request(ORDERS, "shop", method, new Output());
  }
}
