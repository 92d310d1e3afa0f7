package dev.tern.lanternfall;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Tern;
import dev.tern.parts.BulletinRef;
import dev.tern.parts.FriendList.Relation;
import dev.tern.parts.FriendListRef;
import dev.tern.parts.SeasonBoard.Row;
import dev.tern.testkit.junit.SimulatedTern;
import dev.tern.testkit.junit.TernTest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

class CitizenTest {
  @TernTest(regions = "virginia", nodes = 1)
  void aNicknameIsOnePlayersUntilHeTakesAnother(SimulatedTern tern) {
    CitizenRef ana = CitizenRef.of(tern.in("virginia"), "ana");
    CitizenRef bo = CitizenRef.of(tern.in("virginia"), "bo");
    ana.rename("moth").join();
    ana.rename("Moth").join();
    assertThatThrownBy(bo.rename("MOTH")::join).hasMessageContaining("the name is taken");

    ana.rename("Ember").join();
    bo.rename("MOTH").join();
    tern.advance(Duration.ofSeconds(1));

    assertThat(ana.search("Mo").join()).containsExactly("bo");
  }

  @TernTest(
      regions = {"virginia", "sydney"},
      nodes = 2)
  void whatIsUnderWayAtADeployArrivesOnce(SimulatedTern tern) {
    Tern west = tern.in("virginia");
    Tern east = tern.in("sydney");
    CitizenRef ana = CitizenRef.of(west, "ana");
    CitizenRef bo = CitizenRef.of(east, "bo");
    BulletinRef all = BulletinRef.of(east, Citizen.BULLETIN);
    long gift = all.send("Sorry", Map.of("gold", 50L), Duration.ofDays(1)).join();
    ana.checkMail().join();
    ana.rename("Ember").join();
    FriendListRef.of(east, "bo").add("ana").join();
    tern.await(
        CompletableFuture.allOf(
            ana.open(gift), ana.score(3), bo.score(7), FriendListRef.of(west, "ana").add("bo")));

    tern.upgrade();
    tern.advance(Duration.ofSeconds(5));

    assertThat(PlayerRef.of(west, "ana").gold().join()).isEqualTo(Player.STARTING_GOLD + 50);
    assertThat(ana.checkMail().join()).isEmpty();
    assertThat(ana.rank().join()).contains(new Row(2, "ana", 3));
    assertThat(bo.search("e").join()).containsExactly("ana");
    assertThat(FriendListRef.of(east, "bo").all().join()).containsEntry("ana", Relation.OFFLINE);
  }
}
