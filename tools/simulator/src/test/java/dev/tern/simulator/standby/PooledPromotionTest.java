package dev.tern.simulator.standby;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.economy.NoticeBoardType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A region is destroyed while a gateway pools updates, and every player then asks again. */
class PooledPromotionTest {
  private record Sent(int tag, Request request, List<Answer> heard) {}

  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final List<SimRegion> regions = Stream.of("a", "b", "c").map(this::start).toList();
  private final SimClient gateway = regions.getFirst().clients().getFirst();
  private final List<Sent> sent = new ArrayList<>();

  /** The gateway is in the first region. */
  @ParameterizedTest
  @CsvSource({"1, 0, 400", "0, 0, 400", "1, 1, 400"})
  void eachIsAppliedAtMostOnceAndIsToldTheTruth(int sequencer, int destroyed, int cutForMs) {
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    String board = regions.get(sequencer).mintedKey("board");
    SimRegion lost = regions.get(destroyed);
    play(board, 2500);
    SimLinks.Cut cut = StandbyCluster.cutOff(lost.name());
    sites.cluster.links().add(cut);
    play(board, cutForMs);
    lost.destroy();
    sites.finish(sites.promote(regions.getLast(), lost.name(), sites::powerOff));
    sites.cluster.links().remove(cut);
    sites.awaitServing();
    world.runForMs(3000);
    SimClient next = siteOfGateway().connect(CallerSettings.defaults());
    world.runForMs(1000);

    List<List<Answer>> receipts = sent.stream().map(it -> inquire(next, it)).toList();
    world.runForMs(5000);
    List<List<Answer>> repeats = sent.stream().map(it -> call(next, it.request())).toList();
    world.runForMs(5000);
    List<Answer> read = call(next, NoticeBoardRef.Requests.tags(board).withView(View.LATEST));
    world.runForMs(2000);

    assertThat(read).singleElement().isInstanceOf(Answer.Confirmed.class);
    List<Integer> tags =
        NoticeBoardType.TAGS.decode(requireNonNull(((Answer.Confirmed) read.getLast()).result()));
    assertThat(sites.cluster.count(HostStats.Event.POOLED_KEY_FOUND)).isGreaterThan(50);
    assertThat(tags).doesNotHaveDuplicates();
    for (Sent it : sent) {
      Answer repeat = repeats.get(it.tag()).getLast();
      assertThat(repeat)
          .as("%s", it)
          .isInstanceOfAny(Answer.Confirmed.class, Answer.Rejected.class);
      assertThat(tags.contains(it.tag()))
          .as("%s", it)
          .isEqualTo(repeat instanceof Answer.Confirmed);
      if (!receipts.get(it.tag()).isEmpty()) {
        assertThat(receipts.get(it.tag()).getLast()).as("%s", it).hasSameClassAs(repeat);
      }
      if (destroyed != sequencer
          && it.heard().stream().anyMatch(Answer.Confirmed.class::isInstance)) {
        assertThat(repeat).usingRecursiveComparison().isEqualTo(it.heard().getLast());
      }
    }
  }

  private SimRegion siteOfGateway() {
    List<SimRegion> all = sites.sites();
    return all.contains(regions.getFirst())
        ? regions.getFirst()
        : all.stream().filter(it -> !regions.contains(it)).findAny().orElseThrow();
  }

  private void play(String board, int ms) {
    for (int i = 0; i < ms / 20; i++) {
      int tag = sent.size();
      String key = gateway.keyOfPlayer(tag + 1L, 1).text();
      Sent it =
          new Sent(
              tag,
              NoticeBoardRef.Requests.note(board, tag).withIdempotencyKey(key),
              new ArrayList<>());
      sent.add(it);
      gateway.callFresh(it.request(), gateway.caller().newStream(), it.heard()::add);
      world.runForMs(20);
    }
  }

  private static List<Answer> inquire(SimClient by, Sent update) {
    List<Answer> answers = new ArrayList<>();
    if (!update.heard().isEmpty() && update.heard().getFirst() instanceof Answer.Tentative it) {
      by.caller().inquire(requireNonNull(it.receipt()).token(), answers::add);
    }
    return answers;
  }

  private static List<Answer> call(SimClient by, Request request) {
    List<Answer> answers = new ArrayList<>();
    by.caller().call(request, answers::add);
    return answers;
  }

  private SimRegion start(String name) {
    SimRegion region = sites.cluster.start(new RegionShape(name, 2, 1, 2, 1 << 24));
    region.connect(CallerSettings.defaults());
    return region;
  }
}
