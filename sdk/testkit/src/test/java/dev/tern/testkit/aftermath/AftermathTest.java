package dev.tern.testkit.aftermath;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AftermathTest {
  @Test
  void aTaskThatABanLeavesHalfDoneCanBeFinishedAfterTheRelease() {
    Town town = new Town(1);
    for (int i = 0; i < 5; i++) {
      town.call(town.player(0, "rogue" + i), PouchRef.Requests.earn("shop", 0, true));
    }
    SimClient ana = town.player(0, "ana");
    Request pay = PouchRef.Requests.pay("ana", "shop", 30).withIdempotencyKey("k");

    Answer first = town.call(ana, pay);
    town.releaseBans();
    Answer retry = town.call(ana, pay);

    assertThat(town.gold("ana") + town.gold("shop"))
        .as("all the gold, after %s and then %s", first, retry)
        .isEqualTo(200);
  }

  @Test
  void aDeletionThatFallsDueDuringABanIsNotForgotten() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");
    for (int i = 0; i < 16; i++) {
      town.call(rogue, PouchRef.Requests.curse("junk" + i));
      town.call(rogue, PouchRef.Requests.bequeath("junk" + i, "rogue"));
    }
    List<String> bans = town.bans();

    assertThat(town.call(town.player(0, "ana"), PouchRef.Requests.bequeath("ana", "heir")))
        .isInstanceOf(Answer.Confirmed.class);
    town.releaseBans();
    town.world.runForMs(3_600_000);

    assertThat(town.gold("heir"))
        .as("an hour after the release of %s, with %d dead letters", bans, town.deadLetters())
        .isEqualTo(200);
  }

  @Test
  void aDeletionThatWasStoppedIsMadeOnceItCanBe() {
    Town town = new Town(1);
    SimClient ana = town.player(0, "ana");
    town.call(ana, PouchRef.Requests.curse("ana"));
    town.call(ana, PouchRef.Requests.bequeath("ana", "heir"));
    town.world.runForMs(600_000);
    assertThat(Stall.STOPS.get()[0]).as("tries, ever further apart").isBetween(3, 10);

    town.call(ana, PouchRef.Requests.bless("ana"));
    town.world.runForMs(600_000);

    assertThat(town.gold("heir")).isEqualTo(200);
  }

  @Test
  void onePlayerCannotHaveTheBacklogOfACutOffRegionRejected() {
    Town town = new Town(4);
    SimClient honest = town.player(3, "honest");
    town.call(town.player(0, "founder"), PlazaRef.Requests.enter("p", false));
    town.call(honest, PlazaRef.Requests.enter("p", false));
    SimLinks.Cut cut = town.cutOff(3);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      honest.caller().call(PlazaRef.Requests.enter("p", false), answers::add);
    }
    for (int region = 0; region < 3; region++) {
      SimClient rogue = town.player(region, "rogue");
      IntStream.range(0, 3).forEach(_ -> town.call(rogue, PlazaRef.Requests.enter("p", true)));
    }
    town.cluster.links().remove(cut);
    town.world.runForMs(30_000);

    assertThat(answers.stream().filter(Answer.Confirmed.class::isInstance).count())
        .as("honest updates confirmed; the last answer is %s", answers.getLast())
        .isEqualTo(100);
  }

  @Test
  void aPlayerWhoIsGivenGoldCannotHaveItsGiversBanned() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");
    for (int i = 0; i < 16; i++) {
      town.call(rogue, PouchRef.Requests.curse("beggar" + i));
      town.call(town.player(0, "giver" + i), PouchRef.Requests.give("giver" + i, "beggar" + i, 1));
    }
    town.world.runForMs(3_600_000);

    assertThat(town.call(town.player(0, "ana"), PouchRef.Requests.earn("ana", 1, false)))
        .as("an hour later, under %s", town.bans())
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void norCloseTheMethodToAllForAWhileIfTheGiftsFillTheHeap() {
    Town town = new Town(1);
    Stall.KIND.set(RunStopped.Kind.MEMORY);
    SimClient rogue = town.player(0, "rogue");
    for (int i = 0; i < 16; i++) {
      town.call(rogue, PouchRef.Requests.curse("beggar" + i));
      town.call(town.player(0, "giver" + i), PouchRef.Requests.give("giver" + i, "beggar" + i, 1));
    }
    Stall.KIND.remove();

    assertThat(town.call(town.player(0, "ana"), PouchRef.Requests.earn("ana", 1, false)))
        .as("under %s", town.bans())
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void onePlayerCannotStopTheLettersOfAMultiInstanceActor() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");
    IntStream.range(0, 3).forEach(_ -> town.call(rogue, PlazaRef.Requests.reward("p", "x", true)));

    town.call(town.player(0, "ana"), PlazaRef.Requests.reward("p", "ana", false));

    assertThat(town.gold("ana")).as("under %s", town.bans()).isEqualTo(101);
  }

  @Test
  void theSoundLettersOfAConfirmedCallArriveThoughItsPlayerIsBanned() {
    Town town = new Town(1);
    SimClient ann = town.player(0, "ann");
    IntStream.range(0, 3).forEach(_ -> town.call(ann, PouchRef.Requests.earn("own", 1, true)));

    assertThat(town.call(ann, PouchRef.Requests.give("ann", "friend", 30)))
        .isInstanceOf(Answer.Confirmed.class);

    assertThat(town.gold("ann") + town.gold("friend"))
        .as("all the gold, with %d dead letters", town.deadLetters())
        .isEqualTo(200);
  }

  @Test
  void aReminderFiresThoughThePlayerWhoSetItHasSinceBeenBanned() {
    Town town = new Town(1);
    SimClient host = town.player(0, "host");
    town.call(host, PouchRef.Requests.promise("auction", 60_000));
    IntStream.range(0, 3).forEach(_ -> town.call(host, PouchRef.Requests.earn("own", 1, true)));
    town.world.runForMs(120_000);

    assertThat(town.gold("auction")).as("under %s", town.bans()).isEqualTo(101);
  }

  @Test
  void aPlayerWhoVariesAPoisonedWatchIsBanned() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");
    for (int i = 0; i < 100; i++) {
      var _ = rogue.caller().watch(PouchRef.Requests.peek("own", i, true), _ -> {});
      town.world.runForMs(1000);
    }

    assertThat(Stall.STOPS.get()[0]).as("stops, under %s", town.bans()).isLessThan(10);
  }

  @Test
  @ExpectedToFail("E22")
  void andAnOperatorSeesThatBan() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");
    for (int i = 0; i < 20; i++) {
      var _ = rogue.caller().watch(PouchRef.Requests.peek("own", i, true), _ -> {});
      town.world.runForMs(1000);
    }

    assertThat(town.bans().toString()).contains("rogue");
  }

  @Test
  void soIsOneOnWhoseCallsAnInterceptorIsStopped() {
    Town town = new Town(1, call -> Stall.stopIf(call.key().equals("baffling")));
    SimClient rogue = town.player(0, "rogue");

    IntStream.range(0, 10).forEach(_ -> town.call(rogue, PouchRef.Requests.gold("baffling")));

    assertThat(Stall.STOPS.get()[0]).isEqualTo(3);
    assertThat(town.gold("other")).isEqualTo(100);
  }

  @Test
  void aPlayerCannotGoOnCausingStopsThroughTheLettersOfAMultiInstanceActor() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");

    IntStream.range(0, 20).forEach(_ -> town.call(rogue, PlazaRef.Requests.reward("p", "x", true)));

    assertThat(Stall.STOPS.get()[0]).as("stops, under %s", town.bans()).isEqualTo(3);
    assertThat(town.call(rogue, PlazaRef.Requests.enter("p", false)))
        .as("an update that cannot send")
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void norThroughThoseThatItSendsAsItIsCreated() {
    Town town = new Town(1);
    SimClient rogue = town.player(0, "rogue");

    IntStream.range(0, 20).forEach(i -> town.call(rogue, BoothRef.Requests.visit("b" + i)));

    assertThat(Stall.STOPS.get()[0]).as("stops, under %s", town.bans()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norFromAnotherRegionThanThatOfHisLettersReceiver(boolean throughShared) {
    Town town = new Town(3);
    town.call(town.player(0, "x"), PouchRef.Requests.bless("x"));
    town.call(town.player(1, "founder"), PlazaRef.Requests.enter("p", false));
    SimClient rogue = town.player(2, "rogue");
    Request poison =
        throughShared
            ? PlazaRef.Requests.reward("p", "x", true)
            : PouchRef.Requests.post("own", "x", true);

    IntStream.range(0, 20).forEach(_ -> town.call(rogue, poison));

    assertThat(Stall.STOPS.get()[0]).as("stops, under %s", town.bans()).isEqualTo(3);
    assertThat(town.call(town.player(2, "ana"), PlazaRef.Requests.reward("p", "x", false)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  @ExpectedToFail("E36")
  void norFromARegionThatIsCutOff() {
    Town town = new Town(3);
    SimClient here = town.player(0, "rogue");
    SimClient there = town.player(2, "rogue");
    town.confirm(here, PouchRef.Requests.bless("near"));
    town.confirm(there, PouchRef.Requests.bless("far"));
    town.cutOff(2);

    IntStream.range(0, 5)
        .forEach(_ -> town.call(here, PouchRef.Requests.post("near", "near", true)));
    IntStream.range(0, 5)
        .forEach(_ -> town.call(there, PouchRef.Requests.post("far", "far", true)));

    assertThat(Stall.STOPS.get()[0]).as("stops, under %s", town.bans()).isEqualTo(3);
  }
}
