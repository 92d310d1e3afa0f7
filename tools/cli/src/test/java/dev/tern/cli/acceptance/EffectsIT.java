package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.insist;
import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.sleepMs;
import static dev.tern.cli.acceptance.Patience.together;
import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.core.cluster.RegionClock;
import dev.tern.lanternfall.Guild;
import dev.tern.lanternfall.GuildRef;
import dev.tern.lanternfall.MatchRef;
import dev.tern.lanternfall.Player;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.lanternfall.Treasury;
import dev.tern.lanternfall.TreasuryRef;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalCluster;
import dev.tern.local.RegionSpec;
import dev.tern.testkit.market.ArchiveType;
import dev.tern.testkit.market.MayflyRef;
import dev.tern.testkit.market.MayflyType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Lanternfall's letters, reminders, timers, deletions and services, on real processes. */
@EnabledOnOs(OS.LINUX)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EffectsIT {
  private static final long STARTING_GOLD = 100;

  private static TestCluster cluster;

  @BeforeAll
  static void up(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(EffectsIT.class);
    ClusterSpec spec =
        ClusterSpec.builder()
            .basePort(ClusterSpec.freeBasePort())
            .apps(List.of(ClusterSpec.appOf(Player.class), mayflyApp(folder)))
            .faultShim(true)
            .settings(Map.of("store.memory_mib", 64))
            .jvmOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"))
            .region(new RegionSpec("virginia", 3, 1, 384, false))
            .region(new RegionSpec("oregon", 1, 1, 384, false))
            .region(new RegionSpec("frankfurt", 1, 1, 384, false))
            .build();
    LocalCluster.create(cluster.dir(), spec).up();
  }

  @AfterAll
  static void down() throws IOException {
    cluster.close();
  }

  @AfterEach
  void mend() {
    cluster.mend();
  }

  @Test
  @Order(1)
  void giftsConserveGoldThroughAKillACutMovesRejectionsAndClosedAccounts() {
    List<String> names = keys("giver", 24);
    List<String> closing = names.subList(0, 4);
    together(names.subList(4, 8), name -> update("oregon", name, it -> it.declineGifts(true)));
    AtomicBoolean giving = new AtomicBoolean(true);
    CompletableFuture<List<Integer>> gifts =
        CompletableFuture.supplyAsync(
            () -> together(names, name -> giveWhile(giving, name, names)),
            work -> Thread.ofVirtual().start(work));

    sleepMs(2000);
    cluster.run("fault kill virginia-2");
    sleepMs(2000);
    cluster.run("fault cut virginia oregon --no-detour");
    List<CompletableFuture<?>> closures = together(closing, EffectsIT::closeUnlessCaughtInTheCut);
    sleepMs(2000);
    cluster.run("fault heal");
    closures.forEach(CompletableFuture::join);
    giving.set(false);

    assertThat(gifts.join().stream().mapToInt(it -> it).sum()).isGreaterThan(names.size());
    long allGold = STARTING_GOLD * names.size();
    until("every gift to arrive", () -> goldOf(names) + crownsGold(), it -> it == allGold);
    sleepMs(4000);
    assertThat(goldOf(names) + crownsGold()).as("once any repeat has come").isEqualTo(allGold);
    closing.forEach(name -> assertThat(outcome(() -> player("virginia", name).login())).isEmpty());
  }

  @Test
  @Order(2)
  void remindersFireOnceAfterAKillAndADeletedMatchStaysDeleted() {
    List<String> crafters = keys("crafter", 30);
    Tern virginia = cluster.client("virginia");
    List<MatchRef> matches =
        crafters.stream().map(_ -> MatchRef.of(virginia, virginia.mintKey())).toList();
    together(crafters, name -> update("virginia", name, PlayerRef::craftLantern));
    together(matches, match -> insist(() -> match.discard(Duration.ofSeconds(3))));

    cluster.run("fault kill virginia-1");

    crafters.forEach(name -> awaitLantern("virginia", name));
    matches.forEach(EffectsIT::awaitDeleted);
    cluster.mend();
    cluster.run("fault kill virginia-3");
    together(matches, match -> assertThat(outcome(() -> match.enter("late"))).isEmpty());
  }

  @Test
  @Order(3)
  void timersServicesAndBlockingWorkServeAClient() {
    Tern oregon = cluster.client("oregon");
    MatchRef match = MatchRef.of(oregon, oregon.mintKey());
    insist(() -> match.withIdempotencyKey("shower").shower(9));
    until("the shower to end", () -> insist(match::sparks), sparks -> sparks == 10);

    assertThat(update("oregon", "buyer", it -> it.redeem("WELCOME"))).contains(350L);
    assertThat(update("oregon", "buyer", it -> it.redeem("forged"))).isEmpty();

    GuildRef guild = GuildRef.of(oregon, "moths");
    insist(() -> guild.enlist("buyer"));
    insist(() -> guild.withIdempotencyKey("ad").say("buyer", "see http://spam.example"));
    assertThat(insist(() -> guild.withView(View.LATEST).chat()))
        .extracting(Guild.Message::text)
        .containsExactly("see [link]");
  }

  @Test
  @Order(4)
  void onlyTheConfirmedUpdateOfAGuildSendsAnything() {
    GuildRef near = GuildRef.of(cluster.client("virginia"), "owls");
    GuildRef far = GuildRef.of(cluster.client("oregon"), "owls");
    insist(() -> near.enlist("owl"));
    together(keys("light", 7), key -> insist(() -> near.withIdempotencyKey(key).kindle("owl")));
    until("oregon to see the light", () -> insist(far::light), light -> light == 7);
    cluster.run("fault cut oregon");

    var hope = insist(() -> far.withIdempotencyKey("far").tentatively().shareOut());
    assertThat(hope.result()).isEqualTo(7);
    assertThat(insist(() -> near.withIdempotencyKey("near").shareOut())).isEqualTo(7);
    cluster.run("fault heal");

    assertThat(hope.verdict())
        .failsWithin(Patience.LIMIT)
        .withThrowableThat()
        .withMessageContaining("too dim");
    sleepMs(1000);
    until("the share", () -> goldOf(List.of("owl")), gold -> gold == STARTING_GOLD + 7);
  }

  @Test
  @Order(5)
  void theShareOfAClosedAccountGoesToTheCrown() {
    GuildRef guild = GuildRef.of(cluster.client("virginia"), "ghosts");
    insist(() -> guild.enlist("ghost"));
    insist(() -> guild.withIdempotencyKey("light").kindle("ghost"));
    long before = crownsGold();

    update("virginia", "ghost", PlayerRef::closeAccount);
    insist(() -> guild.withIdempotencyKey("share").shareOut());

    until("the share", EffectsIT::crownsGold, gold -> gold == before + STARTING_GOLD + 1);
  }

  @Test
  @Order(6)
  void lettersAndRemindersLeaveWithTheirRegion() {
    update("virginia", "friend", PlayerRef::login);
    update("oregon", "emigrant", PlayerRef::login);
    cluster.run("fault cut virginia oregon --no-detour");
    update("oregon", "emigrant", it -> it.give("friend", 30));
    update("oregon", "emigrant", PlayerRef::craftLantern);

    cluster.run("region leave oregon --heir frankfurt");

    awaitLantern("frankfurt", "emigrant");
    until("the gift", () -> goldOf(List.of("friend")), gold -> gold == STARTING_GOLD + 30);
  }

  @Test
  @Order(7)
  void oneClockThatStepsAheadMovesNothingAndAllFireRemindersButDeleteNothingEarly() {
    Tern frankfurt = cluster.client("frankfurt");
    MatchRef match = MatchRef.of(frankfurt, frankfurt.mintKey());
    insist(() -> match.enter("ana"));

    cluster.local().faults().stepClock("frankfurt-1", Duration.ofHours(2).toMillis());
    awaitBelief();
    assertThat(outcome(() -> match.enter("ana"))).isPresent();

    stepAllClocks(Duration.ofHours(2));
    until("time to be up", () -> outcome(() -> match.enter("ana")), Optional::isEmpty);
    assertThat(insist(match::standings)).hasSize(1);
    stepAllClocks(Duration.ofDays(8));
    awaitBelief();

    assertThat(insist(match::standings)).hasSize(1);
    insist(() -> match.discard(Duration.ofSeconds(1)));
    awaitDeleted(match);
  }

  @Test
  @Order(8)
  void anActorExpiresByItselfOnceItsTermIsUp() {
    Tern frankfurt = cluster.client("frankfurt");
    MayflyRef mayfly = MayflyRef.of(frankfurt, frankfurt.mintKey());
    long startNanos = System.nanoTime();
    insist(mayfly::touch);

    until("a mayfly to expire", () -> outcome(mayfly::books), Optional::isEmpty);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(MayflyType.INSTANCE.expiryMs()));
  }

  private static void stepAllClocks(Duration error) {
    LocalCluster local = cluster.local();
    local.nodes().forEach(node -> local.faults().stepClock(node.name(), error.toMillis()));
  }

  /** Until a host has seen a step, has believed it, and has looked at its reminders. */
  private static void awaitBelief() {
    sleepMs(5000 + RegionClock.SETTLES_MS + 7000);
  }

  /** A match lasts a week, so expiry is shown by a probe that every node has but does not host. */
  private static Path mayflyApp(Path folder) throws IOException {
    Path services = Files.createDirectories(folder.resolve("META-INF/services"));
    Files.write(
        services.resolve(ActorType.class.getName()),
        List.of(MayflyType.class.getName(), ArchiveType.class.getName()));
    return folder;
  }

  /**
   * Closes an account through Frankfurt while Virginia and Oregon are cut apart. One that was
   * moving between those two is in neither, and only its closing may wait for the cut to heal.
   */
  private static CompletableFuture<?> closeUnlessCaughtInTheCut(String name) {
    CompletableFuture<?> closure =
        CompletableFuture.runAsync(
            () -> update("frankfurt", name, PlayerRef::closeAccount), Thread::startVirtualThread);
    until(name + " to be closed", () -> closure.isDone() || caughtInTheCut(name), it -> it);
    return closure;
  }

  /** No move that can end is still under way after 3 s. */
  private static boolean caughtInTheCut(String name) {
    long generation = generationInTheCut(name);
    if (generation > 0) {
      sleepMs(3000);
    }
    return generation > 0 && generation == generationInTheCut(name);
  }

  /** Zero unless all regions answer, none has the account, and one end points to the other. */
  private static long generationInTheCut(String name) {
    JsonNode sight = cluster.http("frankfurt").getFirst().inspect("Player/" + name);
    long generation = sight.path("generation").asLong();
    Map<String, Long> known = new HashMap<>();
    for (JsonNode region : sight.path("regions")) {
      JsonNode seat = region.at("/sighting/dossier/seat");
      if (seat.isMissingNode() || seat.path("resident").asBoolean()) {
        return 0;
      }
      known.put(region.path("name").asText(), seat.path("generation").asLong());
    }
    String giver =
        Map.of("virginia", "oregon", "oregon", "virginia").get(sight.path("owner").asText());
    return Long.valueOf(generation).equals(known.get(giver)) ? generation : 0;
  }

  /** Returns how many gifts were confirmed. */
  private static int giveWhile(AtomicBoolean giving, String name, List<String> friends) {
    Random random = new Random(name.hashCode());
    List<String> regions = cluster.local().regions();
    int confirmed = 0;
    while (giving.get()) {
      String region = regions.get(random.nextInt(regions.size()));
      String friend = friends.get(random.nextInt(friends.size()));
      boolean moves = random.nextInt(10) == 0;
      long amount = random.nextInt(1, 10);
      Optional<Long> left =
          update(region, name, it -> (moves ? it.moveHere() : it).give(friend, amount));
      confirmed += left.isPresent() ? 1 : 0;
    }
    return confirmed;
  }

  private static void awaitLantern(String region, String name) {
    Map<Player.Item, Integer> items =
        until(
            name + "'s lantern",
            () -> insist(player(region, name)::profile).items(),
            it -> !it.isEmpty());
    assertThat(items).isEqualTo(Map.of(Player.Item.LANTERN, 1));
  }

  private static void awaitDeleted(MatchRef match) {
    until("a match to be deleted", () -> outcome(match::standings), Optional::isEmpty);
  }

  private static long goldOf(List<String> names) {
    return together(names, name -> outcome(player("frankfurt", name)::gold).orElse(0L)).stream()
        .mapToLong(it -> it)
        .sum();
  }

  private static long crownsGold() {
    return insist(TreasuryRef.of(cluster.client("frankfurt"), Treasury.CROWN)::gold);
  }

  private static <T> Optional<T> update(
      String region, String name, Function<PlayerRef, CompletableFuture<T>> call) {
    PlayerRef once = player(region, name).withIdempotencyKey(UUID.randomUUID().toString());
    return outcome(() -> call.apply(once));
  }

  /** Empty if the call is rejected, or has no result. */
  private static <T> Optional<T> outcome(Supplier<CompletableFuture<T>> call) {
    try {
      return Optional.ofNullable(insist(call));
    } catch (CompletionException failure) {
      assertThat(failure).hasCauseInstanceOf(Rejected.class);
      return Optional.empty();
    }
  }

  private static PlayerRef player(String region, String name) {
    return PlayerRef.of(cluster.client(region), name);
  }
}
