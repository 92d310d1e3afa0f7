package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Standby.Phase;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.economy.NoticeBoardType;
import dev.tern.testkit.world.SimGroupLog;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A region can be promoted, with all its purchases, at every step of a change of its holders. */
class SuccessionTest {
  private static final long LONG_FILL_MS = 20_000;

  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimLinks links = sites.cluster.links();
  private final List<Integer> bought = new ArrayList<>();
  private SimRegion home;
  private int lastTag;

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void aStandbyThatLeavesServesUntilItsSuccessorIsFilled(int regions, boolean filled) {
    found(regions);
    SimRegion leaver = standby();
    SimRegion heir = spare();
    home.store().logs().forEach(it -> it.delayFillsMs(LONG_FILL_MS));

    leaver.nodes().getFirst().requestLeave(heir.name());
    buyForMs(LONG_FILL_MS / 2);
    if (filled) {
      buyUntil(() -> !standby().equals(leaver));
    }

    assertThat(bought).as("no purchase fails meanwhile").hasSizeGreaterThan(lastTag - 10);
    assertPurchasesSurvive(heir);
  }

  @Test
  void aStandbyThatItsRegionCannotReachCanLeave() {
    found(3);
    SimRegion leaver = standby();
    List<String> apart = List.of(home.name(), leaver.name());
    links.add((from, to) -> List.of(from.region(), to.region()).containsAll(apart));

    leaver.nodes().getFirst().requestLeave(spare().name());

    assertThat(world.runUntil(() -> leaver.is(Standing.LEFT), 120_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 5000, 7000, 15_000, 40_000})
  void andItServesUntilItsSuccessorIsFilled(int destroyedAfterMs) {
    found(3);
    SimRegion leaver = standby();
    SimRegion heir = spare();
    home.store().logs().forEach(it -> it.delayFillsMs(LONG_FILL_MS));
    links.add(StandbyCluster.between(home.name(), leaver.name()));
    buyForMs(5000);

    leaver.nodes().getFirst().requestLeave(heir.name());
    buyForMs(destroyedAfterMs);

    assertThat(leaver.is(destroyedAfterMs > LONG_FILL_MS ? Standing.LEFT : Standing.LEAVING))
        .isTrue();
    assertThat(world.runUntil(() -> bought.size() == lastTag, 2000))
        .as("no purchase fails meanwhile")
        .isTrue();
    assertPurchasesSurvive(heir);
  }

  @Test
  void soDoesASpare() {
    found(4);
    SimRegion leaver = spare();

    leaver.nodes().getFirst().requestLeave(standby().name());
    buyUntil(() -> leaver.is(Standing.LEFT));
    leaver.destroy();

    assertPurchasesSurvive(standby());
  }

  @Test
  void aSpareWhoseGuestStoreHasNeverRunIsNotNeeded() {
    found(3);
    Standby plan = sites.planOf(home);
    sites.standbys.foundNoGuestsAt(plan.spare());

    Standby anew = plan.wanted().renewed(plan.region(), plan.spare(), plan.groups());
    sites.cluster.directory().install(sites.topology().with(home.entry().orElseThrow().with(anew)));
    sites.await(() -> sites.planOf(home).phase() == Phase.READY, "the standby to be ready");
    buyForMs(2000);

    assertPurchasesSurvive(standby());
  }

  @Test
  void holdersThatAreBothAwayAreNotGivenUp() {
    found(5);
    home.store().logs().forEach(it -> it.delayFillsMs(LONG_FILL_MS));
    List<String> away = List.of(standby().name(), spare().name());
    SimLinks.Cut cut = (from, to) -> away.contains(from.region()) != away.contains(to.region());

    links.add(cut);
    buyForMs(LONG_FILL_MS / 2);
    home.destroyServers();
    links.remove(cut);

    assertPurchasesSurvive(spare());
  }

  @Test
  void norAreHoldersThatAreBothSlow() {
    found(3);

    home.store().logs().forEach(it -> it.delayShippingMs(5000));
    buyForMs(45_000);

    assertPurchasesSurvive(spare());
  }

  @Test
  void holdersThatAreCatchingUpAfterACutGetNoSuccessorForAWhile() {
    found(5);
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    links.add(cut);
    buyForMs(40_000);
    long revision = sites.planOf(home).revision();

    home.store().logs().forEach(it -> it.delayShippingMs(5000));
    links.remove(cut);
    buyForMs(20_000);
    assertThat(sites.planOf(home).revision()).isEqualTo(revision);

    buyUntil(() -> sites.planOf(home).successor() != 0);
  }

  @Test
  void norIfTheirLinksAreTheLastToHeal() {
    found(5);
    SimLinks.Cut cut = StandbyCluster.cutOff("home");
    List<SimLinks.Cut> toHolders =
        List.of(
            StandbyCluster.between("home", standby().name()),
            StandbyCluster.between("home", spare().name()));
    links.add(cut);
    toHolders.forEach(links::add);
    buyForMs(8000);
    long revision = sites.planOf(home).revision();

    links.remove(cut);
    buyForMs(3000);
    toHolders.forEach(links::remove);
    buyForMs(10_000);

    assertThat(sites.planOf(home).revision()).isEqualTo(revision);
  }

  @Test
  void aStandbyThatTheLogHasOutrunCatchesUpFromTheSpare() {
    found(3);
    Standby before = sites.planOf(home);

    outrun(StandbyCluster.cutOff(standby().name()));
    buyForMs(8000);
    SimLinks.Cut cut = StandbyCluster.cutOff(spare().name());
    links.add(cut);
    buyForMs(1000);

    assertThat(ask(home, CoinJarRef.Requests.buy(purse(), 0))).isInstanceOf(Answer.Confirmed.class);
    assertThat(sites.planOf(home)).isEqualTo(before);
    links.remove(cut);
    assertPurchasesSurvive(spare());
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "4, false", "4, true"})
  void aStandbyIsNotEmptiedThoughTheLogHasOutrunItsSpareToo(int regions, boolean filled) {
    found(regions);
    home.store().logs().forEach(it -> it.delayFillsMs(LONG_FILL_MS));

    outrun(StandbyCluster.cutOff("home"));
    buyForMs(LONG_FILL_MS / 2);
    int before = bought.size();
    if (filled) {
      buyUntil(() -> bought.size() > before);
    }

    assertPurchasesSurvive(standby());
  }

  @Test
  void aRegionThatHasOutrunItsStandbyDoesNotWaitForASpareThatIsGone() {
    found(3);
    SimRegion other = standby();
    SimRegion destroyed = spare();

    destroyed.destroyServers();
    outrun(StandbyCluster.cutOff("home"));
    sites.finish(sites.promote(other, destroyed.name(), sites::powerOff));
    sites.awaitProtected();
    world.runForMs(1000);

    assertThat(ask(other, CoinJarRef.Requests.buy(purse(), 0)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void withNothingMarkedEffectsAbroadDoNotWaitForAFill() {
    sites.cluster.deployUnchecked(new Catalog(List.of(NoticeBoardType.INSTANCE)));
    start(5);
    home.store().logs().forEach(it -> it.delayFillsMs(LONG_FILL_MS));
    List<String> away = List.of(standby().name(), spare().name());
    SimRegion third =
        sites.sites().stream()
            .filter(it -> !it.equals(home) && !away.contains(it.name()))
            .toList()
            .getFirst();

    links.add((from, to) -> away.contains(from.region()) != away.contains(to.region()));
    ask(home, NoticeBoardRef.Requests.note(purse(), 1));
    world.runForMs(5000);

    assertThat(ask(third, NoticeBoardRef.Requests.note(purse(), 2)))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private void outrun(SimLinks.Cut cut) {
    links.add(cut);
    buyForMs(5000);
    home.store().logs().forEach(SimGroupLog::truncate);
    links.remove(cut);
  }

  private void start(int regions) {
    for (int i = 0; i < regions; i++) {
      SimRegion region =
          sites.cluster.start(new RegionShape(i == 0 ? "home" : "abroad" + i, 1, 1, 2, 1 << 20));
      region.connect(CallerSettings.defaults());
      home = i == 0 ? region : home;
    }
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
  }

  private void found(int regions) {
    start(regions);
    world.runForMs(1000);
    buyForMs(1000);
  }

  private void buyForMs(long ms) {
    long untilMs = world.millis() + ms;
    buyUntil(() -> world.millis() >= untilMs);
  }

  private void buyUntil(BooleanSupplier done) {
    sites.await(
        () -> {
          assertThat(sites.planOf(home).phase()).isEqualTo(Phase.READY);
          int tag = ++lastTag;
          home.clients()
              .getFirst()
              .caller()
              .call(
                  CoinJarRef.Requests.buy(purse(), tag),
                  it -> {
                    if (it instanceof Answer.Confirmed) {
                      bought.add(tag);
                    }
                  });
          return done.getAsBoolean();
        },
        "the holders to change");
  }

  private void assertPurchasesSurvive(SimRegion other) {
    home.destroyServers();
    sites.finish(sites.promoteEvenIfAlive(other, "home", sites::powerOff));
    Answer.Confirmed tags = (Answer.Confirmed) ask(other, CoinJarRef.Requests.tags(purse()));
    assertThat(bought)
        .isNotEmpty()
        .isSubsetOf(CoinJarType.TAGS.decode(Objects.requireNonNull(tags.result())));
  }

  private SimRegion standby() {
    return sites.machinesOf(sites.planOf(home).region());
  }

  private SimRegion spare() {
    return sites.machinesOf(sites.planOf(home).spare());
  }

  private String purse() {
    return home.mintedKey("purse");
  }

  private Answer ask(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.clients().getFirst().caller().call(request, answers::add);
    sites.await(
        () -> answers.stream().anyMatch(it -> !(it instanceof Answer.Tentative)), "an answer");
    return answers.getLast();
  }
}
