package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.core.ActorId;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An erased actor, whose results and letters repeat its secret, must be in no row. */
final class ErasureTest {
  private static final String SECRET = "a secret ".repeat(60);
  private static final String DIARY =
      """
      String text = "";
      @Update String write(String more) { return text += more; }
      @Query String read() { return text; }
      @Update void copyTo(UpdateContext c, String key) { c.send(DiaryRef.to(key).write(text)); }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final StateReader reader =
      new StateReader((query, then) -> scenario.inEast.caller().query(query, 0, then));

  @ParameterizedTest
  @EnumSource
  void statesCopiesAndUnkeyedResultsGoAtOnce(Instances kind) {
    ActorType<?> type = deploy(kind);
    Request first = write(type, "a");
    scenario.settled(
        scenario.inEast, kind == Instances.MULTI ? first.withIdempotencyKey("long ago") : first);
    scenario.settled(scenario.inWest, CompiledActors.request(type, "a", "read", new Output()));
    // By then the west's copy has stopped following.
    scenario.world.runForMs(kind == Instances.MULTI ? 3_700_000 : 0);
    scenario.settled(scenario.inEast, write(type, "a"));
    assertThat(rowsWithSecret(type)).isPositive();

    assertThat(leftAfterAFewSteps(type)).isEmpty();
    assertThat(rowsWithSecret(type)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void soDoesAResultOfAFewBytes(Instances kind) {
    ActorType<?> type = deploy(kind);
    scenario.settled(scenario.inEast, withText(type, "a", "write", "secret"));
    assertThat(rowsWithSecret(type)).isPositive();

    assertThat(leftAfterAFewSteps(type)).isEmpty();
    assertThat(rowsWithSecret(type)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aKeyedResultIsReportedUntilItHasExpired(Instances kind) {
    ActorType<?> type = deploy(kind);
    Request keyed = write(type, "a").withIdempotencyKey("once");
    scenario.settled(scenario.inWest, keyed);

    assertThat(leftAfterAFewSteps(type))
        .singleElement()
        .asString()
        .startsWith("west has results of recent calls");
    assertThat(scenario.settled(scenario.inWest, keyed)).isInstanceOf(Answer.Confirmed.class);
    scenario.world.runForMs(45 * 60_000);

    assertThat(leftAfterAFewSteps(type)).isEmpty();
    assertThat(rowsWithSecret(type)).isZero();
  }

  /** A few results lie in the copy's header, and many in its archive. */
  @ParameterizedTest
  @ValueSource(ints = {3, 100})
  void soArePooledResultsAndNoRepeatBringsOneBack(int players) {
    ActorType<?> type = deploy(Instances.MULTI);
    scenario.settled(scenario.inEast, withText(type, "a", "write", ""));
    SimClient gateway = scenario.inWest;
    List<Request> sent = new ArrayList<>();
    for (int player = 1; player <= players; player++) {
      String key = gateway.keyOfPlayer(player, 1).text();
      sent.add(withText(type, "a", "write", "secret").withIdempotencyKey(key));
      gateway.callFresh(sent.getLast(), gateway.caller().newStream(), _ -> {});
    }
    scenario.world.runForMs(3000);
    assertThat(scenario.cluster.count(HostStats.Event.UPDATE_POOLED)).isEqualTo(players);

    assertThat(leftAfterAFewSteps(type))
        .singleElement()
        .asString()
        .startsWith("west has records of recent updates");
    assertThat(scenario.settled(gateway, sent.getFirst())).isInstanceOf(Answer.Confirmed.class);
    List<Answer> late = new ArrayList<>();
    String key = gateway.keyOfPlayer(players + 1L, 1).text();
    gateway.callFresh(
        write(type, "a").withIdempotencyKey(key), gateway.caller().newStream(), late::add);
    scenario.world.runForMs(45 * 60_000);

    assertThat(late.getLast()).isInstanceOf(Answer.Rejected.class);
    assertThat(leftAfterAFewSteps(type)).isEmpty();
    assertThat(rowsWithSecret(type)).isZero();
  }

  @Test
  void soAreARegionThatIsCutOffAndALetterThatWaitsForIt() {
    ActorType<?> type = deploy(Instances.SINGLE);
    scenario.settled(scenario.inWest, write(type, "b"));
    scenario.settled(scenario.inEast, write(type, "a"));
    scenario.partition();
    scenario.settled(scenario.inEast, withText(type, "a", "copyTo", "b"));

    assertThat(leftAfterAFewSteps(type))
        .hasSize(2)
        .contains("west does not answer")
        .anyMatch(it -> it.startsWith("east has unfinished letters"));
    scenario.heal();
    scenario.world.runForMs(20_000);

    assertThat(leftAfterAFewSteps(type)).isEmpty();
    assertThat(rowsWithSecret(type)).isZero();
  }

  private ActorType<?> deploy(Instances kind) {
    ActorType<?> type = CompiledActors.type("Diary", kind, DIARY);
    scenario.deploy(new Catalog(List.of(type)));
    return type;
  }

  private static Request write(ActorType<?> type, String key) {
    return withText(type, key, "write", SECRET);
  }

  private static Request withText(ActorType<?> type, String key, String method, String text) {
    Output arguments = new Output();
    Codecs.STRING.write(text, arguments, 0);
    return CompiledActors.request(type, key, method, arguments);
  }

  private List<String> leftAfterAFewSteps(ActorType<?> type) {
    for (int steps = 1; ; steps++) {
      var step = ErasureStep.take(reader, type, "a");
      assertThat(scenario.world.runUntil(step::isDone, 10_000)).isTrue();
      if (steps == 4 || step.join().left().isEmpty()) {
        return step.join().left();
      }
      scenario.world.runForMs(1000);
    }
  }

  private long rowsWithSecret(ActorType<?> type) {
    int shard = ActorId.of(type.id(), "a").shard();
    return scenario.cluster.regions().stream()
        .flatMap(it -> it.store().asStopped().entries(shard).stream())
        .filter(it -> new String(it.value(), StandardCharsets.ISO_8859_1).contains("secret"))
        .count();
  }
}
