package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that start on another build than the cluster's. */
final class BuildAdmissionTest {
  private static final String FIRST =
      """
      int gold = 100;
      @Update long earn(int amount) { return gold += amount; }
      @Update void rent(UpdateContext context) {
        context.remind("rent", Duration.ofMinutes(2), VaultRef.self().pay().orElse(VaultRef.self().earn(1)));
      }
      @Update void pay() { gold -= 10; }
      """;
  private static final String CARELESS = FIRST.replace("gold", "coins");
  private static final String WIDER = FIRST.replace("int gold", "long gold");
  private static final List<String> KEYS = IntStream.range(0, 12).mapToObj(i -> "v" + i).toList();

  private final ActorType<?> first = vault("", FIRST);
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, build(FIRST), Wiring.DIRECT);
  private final SimRegion west = cluster.start(shape("west", 2));
  private final SimRegion east = cluster.start(shape("east", 1));
  private final SimRegion south = cluster.start(shape("south", 1));
  private final SimClient inWest = west.connect(CallerSettings.defaults());
  private final SimClient inEast = east.connect(CallerSettings.defaults());
  private final SimLinks.Cut westAlone =
      (from, to) -> from.region().equals("west") != to.region().equals("west");

  @BeforeEach
  void everyVaultHasTenThousandGold() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    assertThat(earnInAll(9900)).containsOnly(10_000L);
  }

  @AfterEach
  void noShardHasCrashed() {
    assertThat(cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @Test
  void aRenamedFieldStopsItsNodeBeforeItOpensAShard() {
    SimNode node = west.nodes().getFirst();
    node.stop();
    world.runForMs(5000);
    long opened = cluster.count(HostStats.Event.SHARD_OPENED);

    restart(build(CARELESS), List.of(node));

    assertThat(earnInAll(0)).containsOnly(10_000L);
    assertThat(node.refusal()).contains("Vault.gold", "@RenamedFrom(\"gold\")");
    assertThat(node.process().alive()).isFalse();
    assertThat(cluster.count(HostStats.Event.SHARD_OPENED)).isEqualTo(opened);
  }

  @Test
  void soItDoesInARegionThatIsCutOffAndWhoseNodesRememberNothing() {
    cluster.links().add(westAlone);
    west.keepStoreApart();
    west.nodes().forEach(SimNode::forgetBuild);

    restart(build(CARELESS), west.nodes());
    assertThat(west.nodes()).allMatch(node -> node.refusal().contains("Vault.gold"));

    restart(build(FIRST), west.nodes());
    assertThat(earnInAll(0)).containsOnly(10_000L);
  }

  @Test
  void aRegionWithSuchABuildDoesNotJoin() {
    cluster.deploy(build(CARELESS));
    SimRegion north = cluster.start(shape("north", 1));
    world.runForMs(15_000);

    assertThat(north.nodes().getFirst().refusal()).contains("Vault.gold");
    assertThat(north.entry()).isEmpty();
  }

  @Test
  void aNewSchemaWaitsForTheDirectoryWhileTheOtherNodesServe() {
    cluster.links().add(westAlone);
    SimNode node = west.nodes().getFirst();

    restart(build(FIRST + "long gems;"), List.of(node));
    assertThat(node.ready()).isFalse();
    assertThat(node.status().problem()).contains("new schema");
    assertThat(earnInAll(1)).containsOnly(10_001L);

    cluster.links().remove(westAlone);
    world.runForMs(15_000);
    assertThat(node.ready()).isTrue();
    assertThat(node.status().hosts()).allMatch(host -> host.shards() > 0);
  }

  @Test
  void ofTwoBuildsThatRaceAndContradictEachOtherOneIsRefused() {
    Stream.of(east, south).forEach(region -> region.nodes().forEach(SimNode::crash));
    cluster.deploy(build(FIRST + "long gems;"));
    east.nodes().forEach(SimNode::start);
    cluster.deploy(build(FIRST + "String gems;"));
    south.nodes().forEach(SimNode::start);
    world.runForMs(15_000);

    assertThat(List.of(east.nodes().getFirst(), south.nodes().getFirst()))
        .satisfiesOnlyOnce(node -> assertThat(node.ready()).isTrue())
        .satisfiesOnlyOnce(node -> assertThat(node.refusal()).contains("Vault.gems"));
  }

  @Test
  void anActorMovesBetweenBuildsThatNameAndSizeItsGoldDifferently() {
    restart(
        build(CARELESS.replace("int coins", "@RenamedFrom(\"gold\") long coins")), east.nodes());

    for (int round = 1; round <= 4; round++) {
      assertThat(result(call(round % 2 == 0 ? inWest : inEast, earn("v0", 1).withMoveHere())))
          .isEqualTo(10_000 + round);
    }
  }

  @Test
  void aNumberThatOutgrewTheOldBuildIsNotCutDownByIt() {
    restart(build(WIDER), east.nodes());
    long rich = result(call(inEast, earn("v0", Integer.MAX_VALUE).withMoveHere()));

    assertThat(call(inWest, earn("v0", 0).withMoveHere())).isInstanceOf(Answer.Refused.class);
    restart(build(WIDER), west.nodes());
    assertThat(result(call(inWest, earn("v0", 0)))).isEqualTo(rich);
  }

  @Test
  void aNodeMayRestartOnTheNarrowBuildThatItRanButNotGoBackToIt() {
    restart(build(WIDER), east.nodes());
    cluster.links().add(westAlone);
    west.keepStoreApart();

    restart(build(FIRST), cluster.nodes());

    assertThat(earnInAll(0)).containsOnly(10_000L);
    assertThat(east.nodes().getFirst().refusal()).contains("Vault.gold is stored as long");
  }

  @Test
  void goingBackAfterAFieldWasAddedKeepsTheField() {
    String gems = FIRST + "long gems; @Update long dig() { return ++gems; }";
    Request dig = CompiledActors.request(vault("", gems), "v0", "dig", new Output());
    restart(build(gems), cluster.nodes());
    call(inWest, dig);

    restart(build(FIRST), cluster.nodes());
    assertThat(earnInAll(1)).containsOnly(10_001L);

    restart(build(gems), cluster.nodes());
    assertThat(result(call(inWest, dig))).isEqualTo(2);
  }

  @Test
  void goingBackDoesNotLoseAComponentOfARecordThatTheEarlierBuildMakesAnew() {
    String pets = FIRST + "record Pet(int age) {} Pet pet = new Pet(0);";
    String earlier = pets + "@Update void age() { pet = new Pet(pet.age() + 1); }";
    String later =
        FIRST
            + """
            record Pet(int age, long xp) {} Pet pet = new Pet(0, 0);
            @Update void age() { pet = new Pet(pet.age() + 1, pet.xp()); }
            @Update long train() { return (pet = new Pet(pet.age(), pet.xp() + 1)).xp(); }
            """;
    Request train = CompiledActors.request(vault("", later), "v0", "train", new Output());
    restart(build(earlier), cluster.nodes());
    restart(build(later), cluster.nodes());
    call(inWest, train);

    restart(build(earlier), cluster.nodes());
    call(inWest, CompiledActors.request(vault("", earlier), "v0", "age", new Output()));
    restart(build(later), cluster.nodes());

    assertThat(result(call(inWest, train))).isEqualTo(2);
  }

  @Test
  void aTypeDoesNotBecomeMultiInstanceAndApplyARetryAgainWithoutSayingSo() {
    Request once = earn("v0", 5).withIdempotencyKey("once");
    ActorType<?> multi = CompiledActors.type("Vault", Instances.MULTI, FIRST);
    call(inWest, once);

    restart(new Catalog(List.of(multi)), cluster.nodes());
    List<Answer> heard = new ArrayList<>();
    Request retry = CompiledActors.request(multi, "v0", "earn", new Output().writeInt(5));
    inWest.caller().call(retry.withIdempotencyKey("once"), heard::add);
    world.runForMs(5000);

    assertThat(heard).noneMatch(it -> it instanceof Answer.Confirmed && result(it) != 10_005);
    restart(build(FIRST), cluster.nodes());
    assertThat(result(call(inWest, once))).isEqualTo(10_005);
  }

  @Test
  void aReminderFindsItsRenamedMethod() {
    call(inWest, CompiledActors.request(first, "v0", "rent", new Output()));
    String renamed = FIRST.replace("pay()", "settle()");

    restart(build(renamed), west.nodes());
    assertThat(west.nodes()).allMatch(node -> node.refusal().contains("Vault.pay"));
    restart(
        build(renamed.replace("@Update void settle", "@RenamedFrom(\"pay\") @Update void settle")),
        west.nodes());
    world.runForMs(120_000);

    assertThat(result(call(inWest, earn("v0", 0)))).isEqualTo(9990);
  }

  @Test
  void aReminderOfADroppedMethodIsRejectedAndDoesNotWait() {
    call(inWest, CompiledActors.request(first, "v0", "rent", new Output()));
    String bare = "int gold; @Update long earn(int amount) { return gold += amount; }";

    restart(new Catalog(List.of(vault("@Dropped({\"pay()\", \"rent()\"})", bare))), west.nodes());
    world.runForMs(120_000);

    assertThat(result(call(inWest, earn("v0", 0)))).isEqualTo(10_001);
  }

  @Test
  void journaledUpdatesFindARenamedMethodAndAreRejectedAtOnceByADroppedOne() {
    ActorType<?> old =
        CompiledActors.type(
            "Hall",
            Instances.MULTI,
            "long n; @Update long cheer() { return ++n; } @Update void boo() {}");
    ActorType<?> next =
        CompiledActors.type(
            "@Dropped(\"boo()\")",
            "Hall",
            Instances.MULTI,
            "long n; @RenamedFrom(\"cheer\") @Update long clap() { return ++n; }");
    Request cheer = CompiledActors.request(old, "h", "cheer", new Output());
    restart(new Catalog(List.of(first, old)), cluster.nodes());
    call(inEast, cheer);
    world.runForMs(3000);
    cluster.links().add(westAlone);
    List<Answer> heard = new ArrayList<>();
    inWest.caller().call(CompiledActors.request(old, "h", "boo", new Output()), heard::add);
    inWest.caller().call(cheer, heard::add);
    world.runForMs(3000);
    restart(new Catalog(List.of(first, next)), east.nodes());

    cluster.links().remove(westAlone);
    world.runForMs(15_000);

    assertThat(heard).hasAtLeastOneElementOfType(Answer.Rejected.class);
    assertThat(result(heard.getLast())).isEqualTo(2);
  }

  @Test
  void anUpdateThatItsSequencersBuildHasAsAQueryWaitsAndIsNotConfirmedUnapplied() {
    ActorType<?> old =
        CompiledActors.type(
            "Hall",
            Instances.MULTI,
            "long n; @Update void open() {} @Query long next() { return n; }");
    ActorType<?> later =
        CompiledActors.type(
            "Hall",
            Instances.MULTI,
            "long n; @Update void open() {} @Update long next() { return ++n; }");
    restart(new Catalog(List.of(first, old)), cluster.nodes());
    call(inEast, CompiledActors.request(old, "h", "open", new Output()));
    world.runForMs(3000);
    restart(new Catalog(List.of(first, later)), west.nodes());
    List<Answer> heard = new ArrayList<>();
    inWest.caller().call(CompiledActors.request(later, "h", "next", new Output()), heard::add);
    world.runForMs(3000);

    restart(new Catalog(List.of(first, later)), east.nodes());

    assertThat(result(heard.getLast())).isEqualTo(1);
  }

  private void restart(Catalog build, List<SimNode> nodes) {
    cluster.deploy(build);
    nodes.forEach(SimNode::crash);
    nodes.forEach(SimNode::start);
    world.runForMs(15_000);
  }

  private List<Long> earnInAll(int amount) {
    return KEYS.stream().map(key -> result(call(inWest, earn(key, amount)))).toList();
  }

  private Request earn(String key, int amount) {
    return CompiledActors.request(first, key, "earn", new Output().writeInt(amount));
  }

  private Answer call(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    return answers.getFirst();
  }

  private static long result(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return new Input(requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }

  private static RegionShape shape(String name, int nodes) {
    return new RegionShape(name, nodes, 1, 1, 1 << 20);
  }

  private static Catalog build(String members) {
    return new Catalog(List.of(vault("", members)));
  }

  private static ActorType<?> vault(String annotations, String members) {
    return CompiledActors.type(annotations, "Vault", Instances.SINGLE, members);
  }
}
