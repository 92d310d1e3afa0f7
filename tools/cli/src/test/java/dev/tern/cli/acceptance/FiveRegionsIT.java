package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.insist;
import static dev.tern.cli.acceptance.Patience.keys;
import static dev.tern.cli.acceptance.Patience.sleepMs;
import static dev.tern.cli.acceptance.Patience.together;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import dev.tern.api.View;
import dev.tern.cli.acceptance.Reply.Status;
import dev.tern.cli.acceptance.SingleLoad.Attempt;
import dev.tern.lanternfall.MatchRef;
import dev.tern.lanternfall.Player;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.lanternfall.probe.CounterRef;
import dev.tern.lanternfall.probe.MultiLogRef;
import dev.tern.local.ClusterSpec;
import dev.tern.local.LocalCluster;
import dev.tern.local.MachineResources;
import dev.tern.local.RegionSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Ownership and global sequencing, on five regions 70 to 250 ms apart. */
@EnabledOnOs(OS.LINUX)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FiveRegionsIT {
  private static final List<String> REGIONS =
      List.of("virginia", "oregon", "frankfurt", "singapore", "sydney");

  /** The nearest region to Sydney. */
  private static final String HEIR = "singapore";

  private static TestCluster cluster;

  @BeforeAll
  static void up() {
    cluster = new TestCluster(FiveRegionsIT.class);
    boolean roomy = MachineResources.here().cores() >= 8;
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .basePort(ClusterSpec.freeBasePort())
            .apps(List.of(ClusterSpec.appOf(Player.class)))
            .faultShim(true)
            .settings(Map.of("store.memory_mib", 64))
            .jvmOptions(roomy ? List.of() : List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    // Nodes are killed only in Sydney, so on a small machine only it has replicas.
    REGIONS.forEach(
        name ->
            spec.region(
                new RegionSpec(name, roomy || name.equals("sydney") ? 3 : 1, 1, 384, false)));
    Times.report(
        "five regions come up",
        Times.nanosOf(LocalCluster.create(cluster.dir(), spec.build())::up));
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
  void fiveRegionsRacingOnEachOfTwoThousandNewKeysGetOneToFive() {
    REGIONS.forEach(cluster::client);
    long startNanos = System.nanoTime();
    List<List<Long>> counts =
        together(
            keys("race", 2000),
            key ->
                together(
                    REGIONS,
                    region ->
                        insist(
                            () ->
                                CounterRef.of(cluster.client(region), key)
                                    .withIdempotencyKey(key + region)
                                    .increment())));
    Times.report("10,000 racing first calls are all confirmed", System.nanoTime() - startNanos);
    assertThat(counts)
        .allSatisfy(each -> assertThat(each).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L));
  }

  @Test
  void aPlayersOwnRegionNeedsNoOtherEvenAfterAMove() {
    Tern sydney = cluster.client("sydney");
    List<String> locals = keys("local", 20);
    List<String> visitors = keys("visitor", 20);
    together(locals, name -> insist(() -> PlayerRef.of(sydney, name).login()));
    together(
        visitors,
        name ->
            insist(
                () ->
                    PlayerRef.of(cluster.client("virginia"), name)
                        .withIdempotencyKey(name)
                        .spend(10)));
    Times.report(
        "a login that moves a player from virginia to sydney",
        together(
            visitors,
            name ->
                Times.nanosOf(() -> insist(() -> PlayerRef.of(sydney, name).moveHere().login()))));

    Times.report("a local player's update, links healthy", earnTen(sydney, locals));
    Times.report("a moved player's update, links healthy", earnTen(sydney, visitors));
    cluster.run("fault cut sydney");
    Times.report("a local player's update, cut off", earnTen(sydney, locals));
    Times.report("a moved player's update, cut off", earnTen(sydney, visitors));
    assertThat(together(locals, name -> insist(() -> PlayerRef.of(sydney, name).gold())))
        .containsOnly(120L);
    assertThat(together(visitors, name -> insist(() -> PlayerRef.of(sydney, name).gold())))
        .containsOnly(110L);
    Times.report(
        "a new match, cut off",
        together(
            locals,
            name -> {
              MatchRef match = MatchRef.of(sydney, sydney.mintKey());
              return Times.nanosOf(() -> assertThat(insist(() -> match.enter(name))).isEqualTo(1));
            }));
  }

  private static List<Long> earnTen(Tern tern, List<String> players) {
    return together(
            players,
            name ->
                Stream.generate(() -> UUID.randomUUID().toString())
                    .limit(10)
                    .map(
                        id ->
                            Times.nanosOf(
                                () ->
                                    insist(
                                        () ->
                                            PlayerRef.of(tern, name)
                                                .withIdempotencyKey(id)
                                                .earn(1))))
                    .toList())
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  @Test
  void acrossAPartitionOnlyTheOwnersSideIsServed() {
    try (SingleLoad inside = calledFromBothSides("inside", "sydney");
        SingleLoad outside = calledFromBothSides("outside", "virginia")) {
      cluster.run("fault cut sydney");
      long cutNanos = System.nanoTime();
      sleepMs(5000);
      inside.awaitAllServedSince(System.nanoTime(), "sydney");
      outside.awaitAllServedSince(System.nanoTime(), "virginia");
      List<Attempt> far =
          Stream.concat(
                  inside.attempts().filter(attempt -> attempt.entrance().contains("virginia")),
                  outside.attempts().filter(attempt -> attempt.entrance().contains("sydney")))
              .filter(attempt -> attempt.startNanos() > cutNanos)
              .toList();
      assertThat(far)
          .isNotEmpty()
          .extracting(Attempt::status)
          .isSubsetOf(Status.REFUSED, Status.IN_DOUBT);
      long doubtful = far.stream().filter(attempt -> attempt.status() == Status.IN_DOUBT).count();
      Times.report(
          "refusals on the far side (" + doubtful + " in doubt)",
          far.stream().map(Attempt::nanos).toList());

      cluster.run("fault heal");
      long healedNanos = System.nanoTime();
      Times.report(
          "the far side is served after healing",
          Math.max(
              inside.awaitAllServedSince(healedNanos, "virginia"),
              outside.awaitAllServedSince(healedNanos, "sydney")));
      inside.assertLinearizable(cluster.java("oregon"));
      outside.assertLinearizable(cluster.java("oregon"));
    }
  }

  private static SingleLoad calledFromBothSides(String prefix, String owner) {
    SingleLoad load = new SingleLoad(keys(prefix, 12)).begin(cluster.java(owner));
    for (String region : List.of("sydney", "virginia")) {
      load.callers(List.of(cluster.java(region)), 50).callers(cluster.http(region), 100);
      load.awaitAllServedSince(System.nanoTime(), region);
    }
    return load;
  }

  @Test
  void actorsThatMoveThroughOneWayAndFlappingCutsKeepOneHistory() {
    try (var load = new SingleLoad(keys("roaming", 24))) {
      for (String region : List.of("virginia", "frankfurt", "sydney")) {
        load.callers(List.of(new JavaEntrance(cluster.client(region), region, true)), 1000);
        load.callers(cluster.http(region), 200);
      }
      for (String cut : List.of("sydney --one-way", "virginia frankfurt --flap 0.7 --no-detour")) {
        load.awaitAllServedSince(System.nanoTime());
        cluster.run("fault cut " + cut);
        sleepMs(4000);
        cluster.run("fault heal");
      }
      load.awaitAllServedSince(System.nanoTime());
      load.assertLinearizable(cluster.java("oregon"));
    }
  }

  @Test
  void aCutOffRegionServesTentativelyThroughACrashAndEveryReceiptIsDecided() {
    List<String> warm = sequencedIn("frankfurt", keys("warm", 12));
    List<String> cold = sequencedIn("frankfurt", keys("cold", 12));
    try (var load = new MultiLoad(warm);
        var coldLoad = new MultiLoad(cold)) {
      REGIONS.forEach(region -> load.callers(cluster.http(region), 200));
      REGIONS.forEach(region -> load.awaitAllServedSince(System.nanoTime(), region));

      cluster.run("fault cut sydney");
      coldLoad.callers(cluster.http("sydney"), 200).callers(cluster.http("oregon"), 200);
      Times.report(
          "logs never used in the cut-off region are served",
          coldLoad.awaitAllServedSince(System.nanoTime(), "sydney"));
      load.awaitAllServedSince(System.nanoTime(), "sydney");
      sleepMs(2000);

      cluster.run("fault kill sydney-2");
      long killedNanos = System.nanoTime();
      load.awaitAllServedSince(killedNanos, "sydney");
      Times.report(
          "every copy is served again after a kill in the cut-off region",
          coldLoad.awaitAllServedSince(killedNanos, "sydney"));
      cluster.run("fault start sydney-2");
      cluster.local().awaitReady("sydney-2");
      load.awaitAllServedSince(System.nanoTime(), "sydney");

      cluster.run("fault heal");
      Times.report(
          "every receipt and copy is checked after healing",
          Times.nanosOf(
              () -> {
                coldLoad.assertOneOrder(region -> cluster.http(region).getFirst());
                load.assertOneOrder(region -> cluster.http(region).getFirst());
              }));
    }
  }

  @Test
  void whatAHostAcceptedButNeverJournaledIsRejectedNotDropped() {
    List<HttpEntrance> sydney = cluster.http("sydney");
    HttpEntrance doomed = sydney.getLast();
    try (var load = new MultiLoad(sequencedIn("frankfurt", keys("doomed", 30)))) {
      load.callers(List.of(doomed), 50).callers(cluster.http("oregon"), 200);
      load.awaitAllServedSince(System.nanoTime(), "sydney");
      cluster.run("fault cut sydney");
      // For a moment the host goes on answering from memory, while nothing reaches its store.
      cluster.run("fault isolate " + doomed.name());
      sleepMs(1000);
      cluster.run("fault kill " + doomed.name());
      cluster.run("fault heal");
      load.assertOneOrder(region -> cluster.http(region).getFirst());
    }
  }

  @Test
  void aReplacedHostShowsNoViewThatLacksItsSuccessorsUpdates() {
    try (var load = new MultiLoad(sequencedIn("frankfurt", keys("doubled", 60)))) {
      load.callers(cluster.http("sydney"), 300);
      for (HttpEntrance node : cluster.http("sydney")) {
        for (String fault : List.of("isolate", "pause")) {
          load.awaitAllServedSince(System.nanoTime(), "sydney");
          cluster.run("fault " + fault + " " + node.name());
          sleepMs(2000);
          cluster.mend();
          sleepMs(2000);
        }
      }
      load.assertOneOrder(region -> cluster.http(region).getFirst());
    }
  }

  @Test
  void aConfirmedUpdateBecomesVisibleEverywhereEvenIfItsSequencerDies() {
    List<String> busy = sequencedIn("sydney", keys("busy", 30));
    List<String> idle = sequencedIn("sydney", keys("idle", 60));
    together(idle, key -> together(REGIONS, region -> confirmedVersion(region, key)));
    Queue<Long> lags = new ConcurrentLinkedQueue<>();
    try (var workers = new Workers()) {
      busy.forEach(key -> workers.repeat(20, () -> lags.add(visibilityNanos(key))));
      sleepMs(8000);
      Times.report("confirmed to visible in every region, busy copies", lags);
      Times.report(
          "confirmed to visible in every region, idle copies",
          together(idle, FiveRegionsIT::visibilityNanos));

      List<Long> versions = together(idle, FiveRegionsIT::appendInSydney);
      long confirmedNanos = System.nanoTime();
      lags.clear();
      cluster.run("fault kill sydney-1");
      together(idle, key -> awaitVisible(key, versions.get(idle.indexOf(key))));
      Times.report(
          "updates confirmed just before a sequencer's node died are all visible",
          System.nanoTime() - confirmedNanos);
      sleepMs(3000);
    }
    Times.report("confirmed to visible in every region, busy copies, through that death", lags);
  }

  private static long visibilityNanos(String key) {
    long version = appendInSydney(key);
    return Times.nanosOf(() -> awaitVisible(key, version));
  }

  /** An append that the dying node loses is rejected, and is then made anew. */
  private static long appendInSydney(String key) {
    return Patience.until(
        "an append to " + key,
        () -> append("sydney", MultiLogRef.of(cluster.client("sydney"), key)),
        version -> version > 0);
  }

  private static List<Long> awaitVisible(String key, long version) {
    return together(
        REGIONS,
        region ->
            Patience.until(
                key + " to be seen in " + region,
                () -> confirmedVersion(region, key),
                seen -> seen >= version));
  }

  private static long confirmedVersion(String region, String key) {
    return insist(
            () ->
                MultiLogRef.of(cluster.client(region), key)
                    .withView(View.CONFIRMED)
                    .withVersion()
                    .entries())
        .version();
  }

  @Test
  void ofTwoConditionalUpdatesOnOneVersionExactlyOneWins() {
    List<String> rivals = List.of("virginia", "singapore");
    // Frankfurt is nearer to one of them, and Sydney to the other.
    List<String> keys =
        Stream.of("frankfurt", "sydney")
            .flatMap(home -> sequencedIn(home, keys("contested-" + home, 100)).stream())
            .toList();
    List<List<Long>> versions =
        together(
            keys,
            key ->
                together(
                    rivals,
                    region ->
                        append(region, MultiLogRef.of(cluster.client(region), key).ifVersion(1))));
    assertThat(versions).allSatisfy(each -> assertThat(each).containsExactlyInAnyOrder(2L, 0L));
    assertThat(
            together(
                keys,
                key ->
                    insist(
                        () ->
                            MultiLogRef.of(cluster.client("oregon"), key)
                                .withView(View.LATEST)
                                .entries())))
        .allSatisfy(entries -> assertThat(entries).hasSize(2));
  }

  /** The version that an append made, or 0 if it was rejected. */
  private static long append(String entry, MultiLogRef log) {
    MultiLogRef once = log.withIdempotencyKey(UUID.randomUUID().toString());
    try {
      return insist(() -> once.withVersion().append(entry)).version();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof Rejected) {
        return 0;
      }
      throw failure;
    }
  }

  private static List<String> sequencedIn(String region, List<String> keys) {
    assertThat(together(keys, key -> append("first", MultiLogRef.of(cluster.client(region), key))))
        .containsOnly(1L);
    return keys;
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void aSixthRegionJoinsAndAnotherLeavesUnderLoad() {
    Tern sydney = cluster.client("sydney");
    List<String> dormant =
        Stream.concat(keys("dormant", 1000).stream(), Stream.generate(sydney::mintKey).limit(500))
            .toList();
    together(
        dormant,
        key -> insist(() -> CounterRef.of(sydney, key).withIdempotencyKey("once").increment()));

    try (SingleLoad single = new SingleLoad(keys("staying", 24)).begin(cluster.java("sydney"));
        var multi =
            new MultiLoad(
                Stream.of("sydney", "oregon")
                    .flatMap(home -> sequencedIn(home, keys("shared-" + home, 6)).stream())
                    .toList())) {
      for (String region : List.of("sydney", "frankfurt")) {
        single.callers(cluster.http(region), 200);
        multi.callers(cluster.http(region), 400);
      }
      Times.report("tokyo joins", Times.nanosOf(() -> cluster.run("region join tokyo")));
      single.callers(List.of(cluster.java("tokyo")), 200);
      multi.callers(cluster.http("tokyo"), 400);
      single.awaitAllServedSince(System.nanoTime(), "tokyo");

      Times.report(
          "sydney leaves, with a crash on the way", Times.nanosOf(FiveRegionsIT::leaveWithACrash));
      assertThat(
              cluster
                  .clusterJson()
                  .path("regions")
                  .valueStream()
                  .map(region -> region.path("name").asText()))
          .containsExactly("virginia", "oregon", "frankfurt", "singapore", "tokyo");
      single.awaitAllServedSince(System.nanoTime(), "tokyo");
      single.assertLinearizable(cluster.java("virginia"));
      multi.assertOneOrder(
          region -> cluster.http(region.equals("sydney") ? HEIR : region).getFirst());
    }
    assertThat(
            together(
                dormant, key -> insist(() -> CounterRef.of(cluster.client("tokyo"), key).value())))
        .containsOnly(1L);
  }

  /** The first command dies as soon as the leave has begun, and takes a node with it. */
  private static void leaveWithACrash() {
    assertThatThrownBy(
            () ->
                cluster
                    .local()
                    .growth()
                    .leave(
                        "sydney",
                        _ -> {
                          throw new IllegalStateException("interrupted");
                        }))
        .hasMessage("interrupted");
    cluster.run("fault kill sydney-1");
    cluster.run("fault start sydney-1");
    assertThat(cluster.run("region leave sydney")).contains(HEIR + " is its heir");
  }
}
