package dev.tern.testkit.backlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Actors whose letters and trades wait, and whose states are twice what three nodes hold. */
final class WaitingBudgetTest {
  private static final int MEMORY_BYTES = 4 << 20;
  private static final int MAP_BYTES = 100_000;
  private static final int REALMS = 240;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(RealmType.INSTANCE)), new Wiring() {});
  private final SimRegion home = cluster.start(new RegionShape("home", 3, 1, 1, MEMORY_BYTES));
  private final SimRegion far = cluster.start(new RegionShape("far", 3, 1, 1, MEMORY_BYTES));
  private final SimClient atHome = home.connect(CallerSettings.defaults());
  private final SimClient afar = far.connect(CallerSettings.defaults());
  private final SimLinks.Cut cut = (from, to) -> !from.region().equals(to.region());

  @BeforeEach
  void fillTheRealms() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    for (int i = 0; i < REALMS; i++) {
      confirmed(atHome, RealmRef.Requests.grow(home.mintedKey(i), MAP_BYTES));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendersLeaveMemoryAndEachLetterArrivesOnce(boolean restart) {
    cluster.links().add(cut);
    for (int i = 0; i < REALMS; i++) {
      confirmed(atHome, RealmRef.Requests.turnOther(home.mintedKey(i), far.mintedKey(0)));
    }
    if (restart) {
      home.nodes().getFirst().crash();
      world.runForMs(5000);
      home.nodes().getFirst().start();
    }

    assertFewAreAwakeAndHeal();

    assertThat(turns(afar, far.mintedKey(0))).isEqualTo(REALMS);
  }

  @Test
  void heldActorsLeaveMemoryAndEachTradeIsWholeOrNotMade() {
    strandHolds();

    assertFewAreAwakeAndHeal();

    for (int i = 0; i < REALMS; i++) {
      assertThat(turns(atHome, home.mintedKey(i))).isEqualTo(turns(afar, far.mintedKey(i)));
    }
  }

  @Test
  void aHeldActorThatHasRestedSaysAtOnceThatItIsLocked() {
    strandHolds();
    world.runForMs(15_000);
    SimClient once = home.connect(CallerSettings.defaults().withRetries(1700, 0, 0, false));
    world.runForMs(1000);

    for (int i = 0; i < REALMS; i++) {
      List<Answer> heard = new ArrayList<>();
      once.caller().call(RealmRef.Requests.turns(home.mintedKey(i)), heard::add);
      world.runForMs(200);
      assertThat(heard).as("realm %d", i).singleElement().asString().contains("locked by a trade");
    }
  }

  @Test
  void aCallThatWaitsForAHoldIsNotDroppedForLackOfMemory() {
    SimClient once = home.connect(CallerSettings.defaults().withRetries(1700, 0, 0, false));
    strandHolds();
    List<Answer> heard = new ArrayList<>();
    for (int i = 0; i < REALMS; i++) {
      once.caller().call(RealmRef.Requests.turns(home.mintedKey(i)), heard::add);
    }
    world.runForMs(300);
    assertThat(heard).isEmpty();

    cluster.links().remove(cut);
    world.runForMs(2000);

    assertThat(heard).hasSize(REALMS).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  private void strandHolds() {
    SimLinks.Cut votes = (from, to) -> from.region().equals("home") && to.region().equals("far");
    cluster.links().add(votes);
    for (int i = 0; i < REALMS; i++) {
      afar.caller().call(RealmRef.Requests.turnWith(far.mintedKey(i), home.mintedKey(i)), _ -> {});
    }
    world.runForMs(500);
    cluster.links().add(cut);
    cluster.links().remove(votes);
  }

  /** So small a host may pass its memory by the sixteen loads that any host has under way. */
  private void assertFewAreAwakeAndHeal() {
    world.runForMs(5000);
    for (int ms = 0; ms < 20_000; ms += 20) {
      world.runForMs(20);
      for (SimNode node : home.nodes()) {
        assertThat(node.awakeBytes()).isLessThan(MEMORY_BYTES + 16L * 4 * MAP_BYTES);
      }
    }
    cluster.links().remove(cut);
    world.runForMs(30_000);
  }

  private int turns(SimClient client, String key) {
    return new Input(requireNonNull(confirmed(client, RealmRef.Requests.turns(key)).result()))
        .readInt();
  }

  private Answer.Confirmed confirmed(SimClient client, Request request) {
    Answer[] answer = {null};
    client.caller().call(request, it -> answer[0] = it);
    while (answer[0] == null) {
      world.runForMs(5);
    }
    assertThat(answer[0]).isInstanceOf(Answer.Confirmed.class);
    return (Answer.Confirmed) answer[0];
  }
}
