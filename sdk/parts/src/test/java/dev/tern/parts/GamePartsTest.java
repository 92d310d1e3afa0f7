package dev.tern.parts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Letter;
import dev.tern.api.Ranking;
import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.api.Tern;
import dev.tern.api.Watch;
import dev.tern.api.spi.ActorType;
import dev.tern.parts.FriendList.Relation;
import dev.tern.parts.SeasonBoard.Row;
import dev.tern.parts.ValueIndex.Hit;
import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each part, through a crash or a cut. */
final class GamePartsTest {
  private static final MatchRules PAIRS =
      new MatchRules() {
        @Override
        public int size(String queue) {
          return 2;
        }

        @Override
        public Letter begin(String queue, String match, List<String> players) {
          return HeroRef.to(match).host(queue, players);
        }
      };

  private static final Services SERVICES = Services.NONE.with(MatchRules.class, PAIRS);
  private static final List<ActorType<?>> ACTORS =
      ServiceLoader.load(ActorType.class).stream()
          .<ActorType<?>>map(ServiceLoader.Provider::get)
          .toList();

  private final SimulatedTern tern =
      new SimulatedTern(List.of("west", "east", "south"), 1, 1, ACTORS, SERVICES);
  private final Tern west = tern.in("west");
  private final Tern east = tern.in("east");

  @AfterEach
  void checkReplays() {
    tern.close();
  }

  @Test
  void ofThoseWhoRaceForANameOneGetsIt() {
    var ana = HeroRef.of(west, "ana").rename("Straße").handle((_, e) -> e == null);
    var bo = HeroRef.of(east, "bo").rename(" STRASSE").handle((_, e) -> e == null);
    tern.advance(Duration.ofSeconds(40));
    assertThat(List.of(ana.join(), bo.join())).contains(false);

    UniqueNameRef name = UniqueName.of(west, "nickname", "strasse");
    String owner = name.owner().join().orElseThrow();
    assertThat(Hero.NAMES.startingWith("").first(west, 9).join())
        .extracting(Hit::id)
        .containsExactly(owner);
    assertThatThrownBy(name.release("cy")::join).hasCauseInstanceOf(Rejected.class);
    name.release(owner).join();
    name.claim("cy").join();
    assertThat(name.owner().join()).contains("cy");
  }

  @Test
  void anIndexFollowsItsActorsAndIsReadInACut() {
    for (int i = 0; i < 20; i++) {
      HeroRef.of(west, "p" + i).earn(i - 5).join();
      HeroRef.of(west, "p" + i).named((i % 2 == 0 ? "an" : "bo") + i).join();
    }
    HeroRef.of(west, "p0").earn(8).join();
    HeroRef.of(west, "p6").retire().join();
    restart("west");
    ValueIndex.Range some = Hero.GOLD.between(-2, 3);
    some.first(east, 1).join();
    Hero.NAMES.equalTo("").first(east, 1).join();
    tern.advance(Duration.ofSeconds(2));
    tern.cutOff("east");

    List<Hit> page = some.first(east, 5).join();
    assertThat(page).extracting(Hit::id).containsExactly("p3", "p4", "p5", "p7", "p0");
    assertThat(page).extracting(Hit::number).containsExactly(-2L, -1L, 0L, 2L, 3L);
    assertThat(page.getFirst().text()).isEqualTo("-2");
    assertThat(some.after(page.getLast()).first(east, 5).join())
        .extracting(Hit::id)
        .containsExactly("p8");
    assertThat(Hero.NAMES.startingWith("bo1").first(east, 9).join())
        .extracting(Hit::text)
        .containsExactly("bo1", "bo11", "bo13", "bo15", "bo17", "bo19");
    assertThat(Hero.NAMES.equalTo("bo1").first(east, 9).join())
        .containsExactly(new Hit("p1", "bo1"));
  }

  @Test
  void friendsSeeEachOtherComeAndGo() {
    FriendListRef ana = FriendListRef.of(west, "ana");
    FriendListRef bo = FriendListRef.of(east, "bo");
    bo.add("cy").join();
    Watch attending = ana.watching().attend("ana", _ -> {});
    ana.add("bo").join();
    tern.advance(Duration.ofSeconds(2));
    assertThat(bo.all().join()).isEqualTo(Map.of("ana", Relation.INVITING, "cy", Relation.INVITED));

    bo.add("ana").join();
    tern.advance(Duration.ofSeconds(2));
    assertThat(bo.all().join()).containsEntry("ana", Relation.ONLINE);
    assertThat(ana.all().join()).containsEntry("bo", Relation.OFFLINE);

    attending.close();
    restart("east");
    tern.advance(Duration.ofSeconds(15));
    assertThat(bo.all().join()).containsEntry("ana", Relation.OFFLINE);
  }

  /** Each pair has another three steps of each side cross in a cut. */
  @Test
  void twoListsAgreeWhateverCrosses() {
    for (int pair = 0; pair < 128; pair++) {
      FriendListRef.of(west, "w" + pair).remove("nobody").join();
      FriendListRef.of(east, "e" + pair).remove("nobody").join();
      if (pair >= 64) {
        step(pair, true, true);
        step(pair, false, true);
      }
    }
    tern.advance(Duration.ofSeconds(2));
    tern.cutOff("east");
    for (int pair = 0; pair < 128; pair++) {
      for (int bit = 0; bit < 6; bit++) {
        step(pair, bit < 3, (pair >> bit & 1) == 1);
      }
    }
    tern.heal();
    tern.advance(Duration.ofSeconds(10));

    Map<Relation, Relation> mirror =
        Map.of(
            Relation.INVITED,
            Relation.INVITING,
            Relation.INVITING,
            Relation.INVITED,
            Relation.OFFLINE,
            Relation.OFFLINE);
    for (int pair = 0; pair < 128; pair++) {
      Relation ofWest = FriendListRef.of(west, "w" + pair).all().join().get("e" + pair);
      assertThat(FriendListRef.of(east, "e" + pair).all().join().get("w" + pair))
          .as("pair %d", pair)
          .isEqualTo(ofWest == null ? null : mirror.get(ofWest));
    }
  }

  @Test
  void aRegionThatIsCutOffMatchesNeighboursFirstAndOthersLater() {
    String key = east.mintKey();
    MatchmakerRef queue = MatchmakerRef.of(east, key);
    tern.cutOff("east");
    Map.of("a", 1000, "b", 1050, "c", 2000, "d", 2400, "e", 2401, "f", 99_000).entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(it -> queue.enter(it.getKey(), it.getValue()).join());
    queue.enter("g", 1600).join();
    queue.enter("h", 50_000).join();
    assertThat(queue.leave("h").join()).isTrue();
    tern.advance(Duration.ofSeconds(2));
    assertThat(HeroRef.of(east, key).matches().join()).containsExactlyInAnyOrder("a+b", "d+e");

    tern.heal();
    restart("east");
    tern.upgrade(ACTORS, SERVICES);
    tern.advance(Duration.ofSeconds(130));

    assertThat(HeroRef.of(east, key).matches().join())
        .containsExactlyInAnyOrder("a+b", "d+e", "g+c");
    assertThat(queue.isWaiting("f").join()).isFalse();
  }

  /** Or each rank would decode four large states. */
  @Test
  void aTallysQueryIsProvedOnlyToRead() {
    int query = BoardTallyRef.Requests.countAbove("s.0", 0).method().id();

    assertThat(BoardTallyType.INSTANCE.onlyReads(query)).isTrue();
  }

  @Test
  void aBoardRanksAsAModelDoes() {
    SeasonBoard board = new SeasonBoard("s1", Instant.MAX);
    HeroRef.of(west, "match").score(board, 0, 1500).join();
    Ranking model = new Ranking();
    IntStream.range(0, 1500).forEach(it -> model.put("p" + it, it * 7919L % 701));
    restart("west");
    tern.advance(Duration.ofSeconds(5));
    board.remove(east, "p7").join();
    model.remove("p7");
    assertThat(board.post(east, "p8", -1).join().score())
        .isEqualTo(model.scoreOf("p8").orElseThrow());
    board.rowOf(east, "p9").join();
    tern.cutOff("east");
    assertThat(board.postTentatively(east, "p9", 699).join().result()).isEqualTo(699);
    assertThat(board.rowOf(east, "p9").join().orElseThrow().score()).isEqualTo(699);
    model.put("p9", 699);
    tern.heal();
    tern.advance(Duration.ofSeconds(10));

    List<Row> rows =
        model.range(0, 1500).stream()
            .map(it -> new Row(model.rankOf(it.name()).orElseThrow(), it.name(), it.score()))
            .toList();
    assertThat(board.top(east, 20).join()).isEqualTo(rows.subList(0, 20));
    for (int at : new int[] {0, 1, 700, 701, 1498}) {
      String player = rows.get(at).player();
      assertThat(board.rowOf(west, player).join()).contains(rows.get(at));
      assertThat(board.around(west, player, 3).join())
          .isEqualTo(rows.subList(Math.max(0, at - 3), Math.min(rows.size(), at + 4)));
    }
    assertThat(board.around(west, "p7", 3).join()).isEmpty();
  }

  /** One partition has several pages, and its scores change on both sides of the recount. */
  @Test
  void ranksStayRightWhileABoardIsCountedAfresh() {
    SeasonBoard board = new SeasonBoard("s2", Instant.MAX);
    List<String> players =
        IntStream.iterate(0, it -> it + 1)
            .mapToObj(it -> "p" + it)
            .filter(it -> Partitions.of(it.hashCode(), SeasonBoard.PARTITIONS) == 0)
            .limit(2500)
            .toList();
    IntStream.range(0, players.size())
        .mapToObj(
            it -> BoardPartitionRef.of(west, "s2.0").post(players.get(it), it / 2, Instant.MAX))
        .toList()
        .forEach(CompletableFuture::join);
    tern.advance(Duration.ofSeconds(3));

    BoardCollectorRef.of(west, "s2").recount().join();
    BoardTallyRef tally = BoardTallyRef.of(west, "s2.0");
    tern.advance(Duration.ofMillis(300));
    assertThat(tally.countAbove(0).join()).isEmpty();
    board.remove(west, players.get(2499)).join();
    board.remove(west, players.get(2)).join();
    assertThat(board.post(west, players.get(3), 9999).join().rank()).isOne();
    assertThat(board.rowOf(west, players.get(0)).join().orElseThrow().rank()).isEqualTo(2497);
    tern.advance(Duration.ofSeconds(4));

    assertThat(
            IntStream.range(0, BoardTally.COUNT)
                .map(it -> BoardTallyRef.of(west, "s2." + it).countAbove(0).join().orElseThrow())
                .sum())
        .isEqualTo(2496);
  }

  @Test
  void aSeasonThatIsOverTakesNoPost() {
    SeasonBoard past =
        SeasonBoard.at(Instant.EPOCH.plusSeconds(25), "s", Instant.EPOCH, Duration.ofSeconds(10));

    assertThat(past).isEqualTo(new SeasonBoard("s-2", Instant.EPOCH.plusSeconds(30)));
    assertThatThrownBy(past.post(west, "ana", 1)::join).hasMessageContaining("the season is over");
  }

  @Test
  void aGiftToAllComesOnceEvenInACut() {
    BulletinRef all = BulletinRef.of(west, "all");
    long gift = all.send("Sorry", Map.of("gold", 50L), Duration.ofDays(1)).join();
    all.send("Hurry", Map.of(), Duration.ofSeconds(3)).join();
    HeroRef ana = HeroRef.of(east, "ana");
    ana.earn(0).join();
    Bulletin.fetch(east, "all", 0).join();
    tern.advance(Duration.ofSeconds(4));
    tern.cutOff("east");

    assertThat(ana.checkMail().join()).extracting(Bulletin.Mail::text).containsExactly("Sorry");
    assertThat(ana.open(gift).join()).isEqualTo(50);
    assertThat(ana.checkMail().join()).isEmpty();
    assertThatThrownBy(ana.open(gift)::join).hasCauseInstanceOf(Rejected.class);
  }

  private void step(int pair, boolean inWest, boolean adds) {
    FriendListRef list =
        inWest ? FriendListRef.of(west, "w" + pair) : FriendListRef.of(east, "e" + pair);
    String other = (inWest ? "e" : "w") + pair;
    (adds ? list.add(other) : list.remove(other)).join();
  }

  private void restart(String region) {
    tern.crash(region);
    tern.restart(region);
  }
}
