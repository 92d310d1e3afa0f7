package dev.tern.testkit.aftermath;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.cluster.SimClient;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Letters that cannot be delivered hold up others that could be. No run is stopped here. */
final class CloggedSenderTest {
  /** A minted key of a region that has never joined. */
  private static final String NOWHERE = "~57~x";

  @Test
  void onePlayerCannotFillAMultiInstanceHubWithDeadLetters() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");
    sizes().forEach(bytes -> town.call(rogue, PlazaRef.Requests.tell("hub", NOWHERE, bytes)));
    town.world.runForMs(60_000);

    assertThat(town.call(town.player(0, "ana"), PlazaRef.Requests.tell("hub", "ben", 100)))
        .as("a minute later, with %d dead letters", town.deadLetters())
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void onePlayerCannotFillAHubThroughAnotherActorsLetters() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");
    sizes()
        .forEach(
            bytes ->
                town.call(
                    rogue, PouchRef.Requests.tellThrough("r" + bytes, "hub", NOWHERE, bytes)));

    town.call(town.player(0, "ana"), PouchRef.Requests.tellThrough("ana", "hub", "ben", 100));
    town.world.runForMs(60_000);

    assertThat(town.gold("ben"))
        .as("a minute later, with %d dead letters", town.deadLetters())
        .isEqualTo(101);
  }

  @Test
  void twoPlayersCannotFillAHubWithOneBurstEach() {
    Town town = new Town(1);
    for (int player = 0; player < 2; player++) {
      SimClient rogue = town.player(0, "rogue" + player);
      sizes()
          .forEach(it -> rogue.caller().call(PouchRef.Requests.tell("hub", NOWHERE, it), _ -> {}));
      town.world.runForMs(5000);
    }
    town.world.runForMs(60_000);

    assertThat(town.call(town.player(0, "ana"), PouchRef.Requests.tell("hub", "ben", 100)))
        .as("a minute later, with %d dead letters", town.deadLetters())
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void lettersToNowhereAreBoundedWhateverRegionTheyName() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");

    for (int region = 60; region > 40; region--) {
      town.call(rogue, PlazaRef.Requests.tell("hub", "~" + region + "~x", 40_000));
    }

    assertThat(town.deadLetters()).isEqualTo(2);
  }

  @Test
  void lettersForACutOffRegionDoNotGetALobbysOtherUpdatesRejected() {
    Town town = new Town(3);
    SimClient ana = town.player(0, "ana");
    String far = town.player(2, "far").caller().mintKey();
    town.call(ana, PlazaRef.Requests.enter("hub", false));
    town.cutOff(2);
    sizes().forEach(bytes -> town.call(ana, PlazaRef.Requests.tell("hub", far, bytes)));

    assertThat(town.call(ana, PlazaRef.Requests.reward("hub", ana.caller().mintKey(), false)))
        .as("a reward for a player of the lobby's own region")
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail("E19")
  void norDoThoseForManyReceiversThere() {
    Town town = new Town(3);
    SimClient ana = town.player(0, "ana");
    SimClient abroad = town.player(2, "far");
    town.call(ana, PlazaRef.Requests.enter("hub", false));
    town.cutOff(2);
    for (int bytes : sizes().toArray()) {
      town.call(ana, PlazaRef.Requests.tell("hub", abroad.caller().mintKey(), bytes));
    }

    assertThat(town.call(ana, PlazaRef.Requests.reward("hub", ana.caller().mintKey(), false)))
        .as("a reward for a player of the lobby's own region")
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** As after going back to a build from before that type. */
  @Test
  void lettersForATypeThatTheBuildLacksDoNotCloseTheirSender() {
    Town town = new Town(1);
    SimClient ana = town.player(0, "ana");
    sizes().forEach(bytes -> town.call(ana, PouchRef.Requests.bury("hub", "c", 1 + bytes / 64)));
    town.world.runForMs(600_000);

    assertThat(town.call(ana, PouchRef.Requests.give("hub", "ben", 1)))
        .as("ten minutes later, with %d letters listed", town.deadLetters())
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aLetterToANeighbourLeavesWhileThousandsWaitForACutOffRegion() {
    Town town = new Town(3);
    SimClient ana = town.player(0, "ana");
    SimClient abroad = town.player(2, "far");
    String hub = ana.caller().mintKey();
    String near = ana.caller().mintKey();
    List<String> far = Stream.generate(abroad.caller()::mintKey).limit(12_000).toList();
    town.cutOff(2);
    for (int from = 0; from < far.size(); from += 4000) {
      assertThat(town.call(ana, PouchRef.Requests.tellAll(hub, far.subList(from, from + 4000))))
          .isInstanceOf(Answer.Confirmed.class);
    }

    assertThat(town.call(ana, PouchRef.Requests.tell(hub, near, 0)))
        .isInstanceOf(Answer.Confirmed.class);
    town.world.runForMs(30_000);

    assertThat(town.gold(near)).as("half a minute later").isEqualTo(101);
  }

  @Test
  @ExpectedToFail("E19")
  void lettersThatMultiplyForAWhileDoNotStallForGood() {
    Town town = new Town(1);
    SimClient ana = town.player(0, "ana");
    town.call(ana, PouchRef.Requests.echo("a", "b", 9, new byte[100_000]));
    town.world.runForMs(30_000);
    long turns = town.gold("a") + town.gold("b") - 200;
    town.world.runForMs(30_000);

    assertThat(turns == 1023 || town.deadLetters() > 0)
        .as(
            "all have had their turn, or some are listed; %d of 1,023 had after 30 s, and %d after 60",
            turns, town.gold("a") + town.gold("b") - 200)
        .isTrue();
  }

  /** Enough to fill a room of 1 MiB to within a few bytes. */
  private static IntStream sizes() {
    return IntStream.iterate(1 << 18, bytes -> bytes > 0, bytes -> bytes / 2)
        .flatMap(bytes -> IntStream.range(0, 5).map(i -> bytes + i));
  }
}
