package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region confirms an update that it never ships, and is promoted. */
class PromotedVersionsTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final List<SimRegion> regions = Stream.of("home", "a", "b").map(this::start).toList();
  private final SimRegion home = regions.getFirst();
  private final SimRegion abroad = regions.getLast();
  private final String key;
  private int lastTag;

  PromotedVersionsTest() {
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    key = home.mintedKey("k");
  }

  @ParameterizedTest
  @ValueSource(strings = {"single", "multi", "moved"})
  void aVersionThatWasTakenBackNamesNoLaterState(String kind) {
    boolean multi = kind.equals("multi");
    long lost = loseSecondUpdate(multi);

    long next =
        confirm(abroad, kind.equals("moved") ? update(multi).withMoveHere() : update(multi));

    assertThat(next).isGreaterThan(lost).isLessThan(1L << 53);
    assertThat(next % 1_000_000).isEqualTo(2);
    assertThat(ask(abroad, update(multi).withIfVersion(lost))).isInstanceOf(Answer.Rejected.class);
    assertThat(confirm(abroad, update(multi).withIfVersion(next))).isEqualTo(next + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWasKeptStillNamesItsState(boolean multi) {
    long lost = loseSecondUpdate(multi);

    assertThat(confirm(abroad, update(multi).withIfVersion(lost - 1))).isGreaterThan(lost);
  }

  @Test
  void aTradeMayBeTheFirstUpdateSince() {
    long lost = loseSecondUpdate(false);
    String other = abroad.mintedKey("other");

    confirm(abroad, CoinJarRef.Requests.trade(other, ++lastTag, key));

    assertThat(confirm(abroad, CoinJarRef.Requests.tags(key))).isGreaterThan(lost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWatchEndsOnlyIfItSawWhatWasLostHoweverManyUpdatesFollow(boolean multi) {
    Request look = multi ? NoticeBoardRef.Requests.tags(key) : CoinJarRef.Requests.tags(key);
    List<Change> before = watch(home, look, WatchCursor.START);
    loseSecondUpdate(multi);
    for (int i = 0; i < 5; i++) {
      confirm(abroad, i == 2 && !multi ? update(multi).withMoveHere() : update(multi));
    }

    List<Change> ofLost = watch(abroad, look, firstOfVersion(2, before));
    List<Change> ofKept = watch(abroad, look, firstOfVersion(1, before));
    world.runForMs(3000);
    long last = confirm(abroad, update(multi));
    world.runForMs(1000);

    assertThat(ofLost).extracting(Change::answer).containsExactly(WatchCursor.UNDONE);
    assertThat(ofKept.getLast().mark().version()).isEqualTo(last);
  }

  private static WatchCursor firstOfVersion(long version, List<Change> changes) {
    return changes.stream()
        .map(Change::mark)
        .filter(it -> it.version() == version)
        .findFirst()
        .orElseThrow();
  }

  private static List<Change> watch(SimRegion through, Request query, WatchCursor after) {
    List<Change> told = new ArrayList<>();
    var _ = through.clients().getFirst().caller().watch(query, after, told::add);
    return told;
  }

  private long loseSecondUpdate(boolean multi) {
    confirm(home, update(multi));
    world.runForMs(1000);
    sites.cluster.links().add(StandbyCluster.cutOff(home.name()));
    long lost = confirm(home, update(multi));
    assertThat(lost).isEqualTo(2);
    world.runForMs(200);
    home.destroy();
    sites.finish(sites.promote(abroad, home.name(), sites::powerOff));
    sites.awaitServing();
    world.runForMs(3000);
    return lost;
  }

  private Request update(boolean multi) {
    return multi
        ? NoticeBoardRef.Requests.note(key, ++lastTag)
        : CoinJarRef.Requests.note(key, ++lastTag);
  }

  private SimRegion start(String name) {
    SimRegion region = sites.cluster.start(new RegionShape(name, 2, 1, 2, 1 << 20));
    region.connect(CallerSettings.defaults());
    return region;
  }

  private long confirm(SimRegion through, Request request) {
    Answer answer = ask(through, request);
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return ((Answer.Confirmed) answer).version();
  }

  private Answer ask(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.clients().getFirst().caller().call(request, answers::add);
    sites.await(
        () -> !answers.isEmpty() && !(answers.getLast() instanceof Answer.Tentative), "a verdict");
    return answers.getLast();
  }
}
