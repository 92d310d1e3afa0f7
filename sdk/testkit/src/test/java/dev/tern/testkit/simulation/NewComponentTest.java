package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** While two builds run, the older never loses a component that the newer gave to a record. */
final class NewComponentTest {
  private static final String SHARED =
      """
      @Update void sharpenLater(UpdateContext context) {
        context.remind("later", Duration.ofSeconds(30), KnightRef.self().sharpen());
      }
      @Update void sharpenAna(UpdateContext context) { context.send(KnightRef.to("ana").sharpen()); }
      @Update void wield(Sword given) { sword = given; }
      @Task static java.util.concurrent.CompletableFuture<Long> fetch(TaskContext context, Sword given) {
        return KnightRef.of(context, "ana").wield(given).thenApply(_ -> 0L);
      }
      @Query Sword sword() { return sword; }
      @Task static java.util.concurrent.CompletableFuture<Long> handBack(TaskContext context) {
        KnightRef ana = KnightRef.of(context, "ana");
        return ana.sword().thenCompose(ana::wield).thenApply(_ -> 0L);
      }
      @Query long edge() { return sword.edge(); }
      """;
  private static final String OLDER =
      SHARED
          + """
          record Sword(long edge) {}
          Sword sword = new Sword(0);
          @Update void sharpen() { sword = new Sword(sword.edge() + 1); }
          """;
  private static final String NEWER =
      SHARED
          + """
          record Sword(long edge, long runes) {}
          Sword sword = new Sword(0, 0);
          @Update void sharpen() { sword = new Sword(sword.edge() + 1, sword.runes()); }
          @Update void carve() { sword = new Sword(sword.edge(), sword.runes() + 1); }
          @Update void armAna(UpdateContext context) { context.send(KnightRef.to("ana").wield(new Sword(5, 7))); }
          @Query long runes() { return sword.runes(); }
          """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private Instances kind = Instances.SINGLE;

  @AfterEach
  void noShardHasCrashed() {
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @Test
  void anOlderHostRefusesUpdatesButAnswersQueriesAndRepeats() {
    Request keyed = request("ana", "sharpen").withIdempotencyKey("once");
    deploy(scenario.west, NEWER);
    call(scenario.inWest, keyed);
    carveAndMeetAnOlderHost();

    Answer meanwhile = call(scenario.inWest, request("ana", "sharpen")).getLast();
    assertThat(call(scenario.inWest, keyed).getLast()).isInstanceOf(Answer.Confirmed.class);
    long edgeMeanwhile = read("edge");
    deploy(scenario.west, NEWER);

    assertThat(read("runes")).isEqualTo(1);
    assertThat(edgeMeanwhile).isEqualTo(1);
    assertRefused(meanwhile);
    call(scenario.inWest, request("ana", "sharpen"));
    assertThat(read("edge")).isEqualTo(2);
  }

  @Test
  void tentativeUpdatesWaitForTheSequencerToBeUpgraded() {
    kind = Instances.MULTI;
    carveAndMeetAnOlderHost();

    List<List<Answer>> calls =
        List.of(
            call(scenario.inWest, request("ana", "sharpen")),
            call(scenario.inEast, request("ana", "sharpen")));
    assertThat(read("edge")).isNotNegative();
    deploy(scenario.west, NEWER);

    assertThat(read("runes")).isEqualTo(1);
    assertThat(read("edge")).isEqualTo(2);
    for (List<Answer> answers : calls) {
      assertThat(answers.getFirst()).isInstanceOf(Answer.Tentative.class);
      assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void lettersAndRemindersWaitToo(Instances instances) {
    kind = instances;
    deploy(scenario.west, NEWER);
    deploy(scenario.east, NEWER);
    call(scenario.inWest, request("ana", "carve"));
    call(scenario.inWest, request("ana", "sharpenLater"));
    deploy(scenario.west, OLDER);

    call(scenario.inEast, request("bo", "sharpenAna"));
    scenario.world.runForMs(60_000);
    deploy(scenario.west, NEWER);
    scenario.world.runForMs(60_000);

    assertThat(read("runes")).isEqualTo(1);
    assertThat(read("edge")).isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void aComponentThatWasDroppedHoldsUpNothing(Instances instances) {
    kind = instances;
    deploy(scenario.west, NEWER);
    call(scenario.inWest, request("ana", "carve"));
    deploy(
        scenario.west,
        OLDER.replace("record Sword", "@Dropped(discarded = \"runes\") record Sword"));

    call(scenario.inWest, request("ana", "sharpen"));
    assertThat(read("edge")).isEqualTo(1);
    call(scenario.inWest, wield());
    assertThat(read("edge")).isEqualTo(5);
  }

  @ParameterizedTest
  @EnumSource
  void aCallerThatHasDroppedItIsRefusedOnlyUntilTheHostHasToo(Instances instances) {
    kind = instances;
    World world = new World(1);
    SimCluster cluster = new SimCluster(world, new Catalog(List.of(type(NEWER))), Wiring.DIRECT);
    SimRegion west = cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    SimClient client = west.connect(CallerSettings.defaults());
    client.caller().call(request("ana", "carve"), _ -> {});
    world.runForMs(5000);
    String dropped =
        OLDER.replace("record Sword", "@Dropped(discarded = \"runes\") record Sword")
            + "@Update void carve() {} @Update void armAna() {}";
    cluster.deploy(new Catalog(List.of(type(dropped))));
    cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
    world.runForMs(15_000);
    assertThat(cluster.nodes()).allMatch(SimNode::ready);

    List<Answer> answers = new ArrayList<>();
    client.caller().call(withOlderSword("wield"), answers::add);
    world.runForMs(3000);
    assertRefused(answers.getLast());

    west.nodes().forEach(SimNode::crash);
    west.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
    client.caller().call(withOlderSword("wield"), answers::add);
    world.runForMs(3000);

    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @EnumSource
  void aLetterThatBringsTheComponentWaits(Instances instances) {
    kind = instances;
    createOnAnOlderHost();

    call(scenario.inEast, request("bo", "armAna"));
    deploy(scenario.west, NEWER);
    scenario.world.runForMs(60_000);

    assertThat(read("runes")).isEqualTo(7);
  }

  @Test
  void aTentativeUpdateThatBringsItWaits() {
    kind = Instances.MULTI;
    createOnAnOlderHost();

    List<Answer> answers = call(scenario.inEast, wield());
    deploy(scenario.west, NEWER);

    assertThat(read("runes")).isEqualTo(7);
    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @EnumSource
  void aCallThatBringsItToAnOlderHostIsRefused(Instances instances) {
    kind = instances;
    createOnAnOlderHost();

    assertRefused(call(scenario.inWest, wield()).getLast());
    assertThat(read("edge")).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void soIsATask(Instances instances) {
    kind = instances;
    createOnAnOlderHost();

    assertRefused(call(scenario.inWest, withSword("fetch")).getLast());
    assertThat(read("edge")).isEqualTo(1);
    deploy(scenario.west, NEWER);
    call(scenario.inWest, withSword("fetch"));
    assertThat(read("runes")).isEqualTo(7);
  }

  @Test
  void anOlderHostAnswersAQueryWithTheComponent() {
    carveAndMeetAnOlderHost();
    Request sword = request("ana", "sword");

    Answer.Confirmed answer = (Answer.Confirmed) call(scenario.inWest, sword).getLast();

    assertThat(((TypedMethod<?>) sword.method()).decode(requireNonNull(answer.result())))
        .hasToString("Sword[edge=0, runes=1]");
  }

  private static void assertRefused(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Refused.class, it -> assertThat(it.reason()).contains("build lacks a field"));
  }

  private void carveAndMeetAnOlderHost() {
    deploy(scenario.west, NEWER);
    deploy(scenario.east, NEWER);
    assertThat(call(scenario.inWest, request("ana", "carve")).getLast())
        .isInstanceOf(Answer.Confirmed.class);
    deploy(scenario.west, OLDER);
  }

  private void createOnAnOlderHost() {
    deploy(scenario.west, OLDER);
    assertThat(call(scenario.inWest, request("ana", "sharpen")).getLast())
        .isInstanceOf(Answer.Confirmed.class);
    deploy(scenario.east, NEWER);
  }

  private void deploy(SimRegion region, String source) {
    scenario.cluster.deployUnchecked(new Catalog(List.of(type(source))));
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);
  }

  private ActorType<?> type(String source) {
    return CompiledActors.type("Knight", kind, source);
  }

  private Request request(String key, String method) {
    return CompiledActors.request(type(NEWER), key, method, new Output());
  }

  private Request wield() {
    return withSword("wield");
  }

  /** A state with a sword's fields is encoded as that sword is. */
  private Request withSword(String method) {
    Output sword = new Output();
    writeInitialState(
        CompiledActors.type("Blade", Instances.SINGLE, "long edge = 5; long runes = 7;"), sword);
    return CompiledActors.request(type(NEWER), "ana", method, sword);
  }

  private Request withOlderSword(String method) {
    Output sword = new Output();
    writeInitialState(CompiledActors.type("Blade", Instances.SINGLE, "long edge = 5;"), sword);
    return CompiledActors.request(type(OLDER), "ana", method, sword);
  }

  private static <A> void writeInitialState(ActorType<A> type, Output out) {
    type.writeState(type.create(), out);
  }

  private List<Answer> call(SimClient client, Request request) {
    List<Answer> answers = scenario.call(client, request);
    scenario.world.runForMs(3000);
    return answers;
  }

  private long read(String query) {
    Answer answer = call(scenario.inWest, request("ana", query).withView(View.LATEST)).getLast();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return new Input(requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }
}
