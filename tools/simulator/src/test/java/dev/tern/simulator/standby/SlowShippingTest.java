package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A region whose standby and spare are both behind, as after it has written a burst. */
class SlowShippingTest {
  private static final int JARS = 60;

  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimRegion home = start("home");
  private final SimRegion abroad = start("abroad");
  private final SimRegion third = start("third");
  private final List<Answer> answers = new ArrayList<>();

  @BeforeEach
  void found() {
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    world.runForMs(1000);
  }

  @ParameterizedTest
  @CsvSource({"3000, 0", "0, 3000", "1400, 1400"})
  void noTentativeUpdateIsRefused(int copyBehindMs, int sequencerBehindMs) {
    String board = abroad.mintedKey("board");
    List<Standby> plans = sites.sites().stream().map(sites::planOf).toList();

    for (int tag = 0; tag < 3000; tag++) {
      delayShipping(home, Math.min(copyBehindMs, 2 * tag));
      delayShipping(abroad, Math.min(sequencerBehindMs, 2 * tag));
      call(home, NoticeBoardRef.Requests.note(board, tag));
      world.runForMs(6);
    }

    assertThat(sites.sites().stream().map(sites::planOf)).isEqualTo(plans);
    assertThat(answers.stream().filter(Answer.Tentative.class::isInstance).count())
        .isGreaterThan(2995);
  }

  @Test
  void afterAFailoverCallsAbroadDoNotWaitForThem() {
    for (int step = 0; step < 60; step++) {
      delayShipping(home, 40L * step);
      call(home, CoinJarRef.Requests.note(home.mintedKey("jar"), step));
      call(abroad, CoinJarRef.Requests.note(abroad.mintedKey(step), step));
      world.runForMs(100);
    }
    home.nodes().getLast().losePower();
    answers.clear();

    for (int jar = 0; jar < 60; jar++) {
      call(home, CoinJarRef.Requests.note(abroad.mintedKey(jar), 100));
    }
    world.runForMs(2000);

    assertThat(answers.stream().filter(Answer.Confirmed.class::isInstance).count()).isEqualTo(60);
  }

  @Test
  void norDoesAMoveToThatRegion() {
    callJars(abroad, jar -> CoinJarRef.Requests.note(abroad.mintedKey(jar), 0));
    fallBehindBy(4000);
    home.nodes().getLast().losePower();
    writeForMs(2000);

    assertThat(
            callJars(
                home, jar -> CoinJarRef.Requests.note(abroad.mintedKey(jar), 1).withMoveHere()))
        .isEqualTo(JARS);
  }

  @Test
  void norACallForAnActorThatHasLeftIt() {
    callJars(abroad, jar -> CoinJarRef.Requests.note(home.mintedKey(jar), 0).withMoveHere());
    fallBehindBy(4000);
    home.nodes().getLast().losePower();
    writeForMs(2000);

    assertThat(callJars(third, jar -> CoinJarRef.Requests.note(home.mintedKey(jar), 1)))
        .isEqualTo(JARS);
  }

  @Test
  void anActorThatCouldNotLeaveInTimeStaysAndIsServed() {
    IntFunction<Request> note = jar -> CoinJarRef.Requests.note(home.mintedKey(jar), 0);
    callJars(home, note);
    fallBehindBy(8000);

    for (int jar = 0; jar < JARS; jar++) {
      abroad.clients().getFirst().caller().call(note.apply(jar).withMoveHere(), _ -> {});
      writeForMs(200);
      call(home, note.apply(jar));
    }
    writeForMs(2000);

    assertThat(answers).hasSize(JARS).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(sites.planOf(home).phase()).isEqualTo(Standby.Phase.READY);
  }

  @Test
  @ExpectedToFail("T2002")
  void norDoesAVerdictFromAbroad() {
    for (int step = 0; step < 100; step++) {
      delayShipping(home, 40L * step);
      call(home, CoinJarRef.Requests.note(home.mintedKey("jar"), step));
      world.runForMs(100);
    }
    List<Answer> ofNote = new ArrayList<>();

    home.clients()
        .getFirst()
        .caller()
        .call(NoticeBoardRef.Requests.note(abroad.mintedKey("board"), 1), ofNote::add);
    world.runForMs(3000);

    assertThat(ofNote).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  /** Little by little, since holders that fall silent are given up. */
  private void fallBehindBy(long ms) {
    for (long lagMs = 0; lagMs <= ms; lagMs += 50) {
      delayShipping(home, lagMs);
      writeForMs(100);
    }
  }

  private void writeForMs(long ms) {
    for (long spentMs = 0; spentMs < ms; spentMs += 20) {
      Request note = CoinJarRef.Requests.note(home.mintedKey("busy" + world.millis()), 0);
      home.clients().getFirst().caller().call(note, _ -> {});
      world.runForMs(20);
    }
  }

  /** Returns how many were confirmed. */
  private long callJars(SimRegion through, IntFunction<Request> ofJar) {
    List<Answer> given = new ArrayList<>();
    for (int jar = 0; jar < JARS; jar++) {
      through.clients().getFirst().caller().call(ofJar.apply(jar), given::add);
    }
    writeForMs(2000);
    return given.stream().filter(Answer.Confirmed.class::isInstance).count();
  }

  private static void delayShipping(SimRegion region, long ms) {
    region.store().logs().forEach(it -> it.delayShippingMs(ms));
  }

  private void call(SimRegion through, Request request) {
    through.clients().getFirst().caller().call(request, answers::add);
  }

  private SimRegion start(String name) {
    SimRegion region = sites.cluster.start(new RegionShape(name, 3, 1, 2, 1 << 24));
    region.connect(CallerSettings.defaults());
    return region;
  }
}
