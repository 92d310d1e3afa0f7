package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two different keys never meet, and one never splits: what could not arrive intact is refused. */
final class KeyTextTest {
  private static final String HALF_AN_EMOJI = "Ana\uD83C";
  private static final ActorType<?> PURSE =
      CompiledActors.type(
          "Purse",
          Instances.SINGLE,
          """
          long gold;
          static String cut() { return "Ana\\uD83C\\uDFEE".substring(0, 4); }
          @Update public long earn() { return ++gold; }
          @Query public long gold() { return gold; }
          @Update public void tip(UpdateContext context) { context.send(PurseRef.to(cut()).earn()); }
          @Update public void remind(UpdateContext context) {
            context.remind(cut(), Duration.ZERO, PurseRef.to("Ana?").earn());
          }
          @Task public static java.util.concurrent.CompletableFuture<Long> pay(TaskContext context) {
            return PurseRef.of(context, cut()).earn();
          }
          @Task public static java.util.concurrent.CompletableFuture<Long> reward(TaskContext context) {
            return PurseRef.of(context, "Ana?").withIdempotencyKey(cut()).earn();
          }
          """);

  @ParameterizedTest
  @ValueSource(strings = {"tip", "remind", "pay", "reward"})
  void anActorCannotNameAnythingByHalfAnEmoji(String method) {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(List.of(PURSE)));

    assertThat(scenario.settled(scenario.inWest, request("inn", method)))
        .isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(scenario.inWest, request("Ana?", "gold")))
        .isInstanceOfSatisfying(Answer.Confirmed.class, it -> assertThat(it.version()).isZero());
  }

  @Test
  void norCanAClient() {
    assertThatThrownBy(() -> request(HALF_AN_EMOJI, "earn")).hasMessageContaining("surrogate");
    assertThat(request("Ana\uD83C\uDFEE", "earn").withIdempotencyKey("Zoë 17")).isNotNull();
  }

  @Test
  void aHostServesNoKeyThatIsNotUtf8() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Request update = MultiProbeRef.Requests.append("m", 1, 0);
    byte[] id = new Output().writeInt(update.method().type().id()).writeByte(0xFF).toBytes();
    ActorId actor = ActorId.read(new Input(new Output().writeBytes(id).toBytes()));
    int west = scenario.west.entry().orElseThrow().id();
    var receipt = new UpdateReceipt(west, actor, update.method().id(), CallId.named("key"), 0);
    List<Answer> answers = new ArrayList<>();
    scenario.inWest.caller().inquire(receipt.token(), answers::add);
    scenario.world.runForMs(2000);

    assertThat(answers).singleElement().asString().contains("Invalid", "UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {HALF_AN_EMOJI, "", " a", "a ", "a\t", "a\nb"})
  void anIdempotencyKeyThatNoHeaderCouldCarryIsRefused(String name) {
    assertThatThrownBy(() -> request("ana", "earn").withIdempotencyKey(name))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static Request request(String key, String method) {
    return CompiledActors.request(PURSE, key, method, new Output());
  }
}
