package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What large updates cost the stores and links that everybody shares. */
final class LargeUpdatesTest {
  private static final int PICTURE_BYTES = 100_000;

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(ScrapbookType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, 1L << 30));
  private final SimClient abroad =
      cluster.start(new RegionShape("away", 1, 1, 1, 1L << 30)).connect(CallerSettings.defaults());
  private final String book;
  private int confirmed;

  LargeUpdatesTest() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    book = home.mintedKey("book");
  }

  @BeforeEach
  void subscribe() {
    world.runForMs(3000);
    abroad.caller().call(ScrapbookRef.Requests.size(book), _ -> {});
    world.runForMs(3000);
  }

  @Test
  void aStateThatGrowsIsNotWrittenWholeEachTime() {
    for (int i = 0; i < 15; i++) {
      paste();
      world.runForMs(150);
    }
    world.runForMs(2000);

    assertThat(confirmed).isEqualTo(15);
    // The journal and the two states each take all of it, and a small state is written whole.
    assertThat(cluster.count(HostStats.Event.COMMIT_BYTES)).isLessThan(5 * 15 * PICTURE_BYTES);
  }

  @Test
  void whatASlowSequencerHasReceivedIsNotSentAgainAndAgain() {
    home.store().slowDown(8000);
    long beforeBytes = cluster.links().carriedBytes();

    pasteAtOnce(10);
    world.runForMs(6000);

    assertThat(confirmed).isZero();
    assertThat(cluster.links().carriedBytes() - beforeBytes).isLessThan(2 * 10 * PICTURE_BYTES);
  }

  @Test
  void butItIsIfTheSequencerLosesIt() {
    home.store().slowDown(8000);
    pasteAtOnce(10);
    world.runForMs(2500);

    home.nodes().getFirst().crash();
    home.store().slowDown(-8000);
    home.nodes().getFirst().start();

    assertThat(world.runUntil(() -> confirmed == 10, 15_000)).isTrue();
  }

  private void pasteAtOnce(int pictures) {
    for (int i = 0; i < pictures; i++) {
      paste();
      world.runForMs(20);
    }
  }

  private void paste() {
    byte[] picture = new byte[PICTURE_BYTES];
    world.random().nextBytes(picture);
    abroad
        .caller()
        .call(
            ScrapbookRef.Requests.paste(book, picture),
            it -> confirmed += it instanceof Answer.Confirmed ? 1 : 0);
  }
}
