package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.ClientContract;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A build gives an update one more parameter, while older calls of it are under way. */
final class AddedParameterTest {
  private static final String QUEUE =
      """
      String notes = "";
      @Update void enter(String who PARAMETER) { notes += who + ":" + MODE + ";"; }
      @Query String notes() { return notes; }
      @Update void remind(UpdateContext context) {
        context.remind("r", Duration.ofSeconds(30), QueueRef.self().enter("letter" GIVEN));
      }
      @Task static java.util.concurrent.CompletableFuture<Void> twice(TaskContext context) {
        QueueRef self = QueueRef.of(context, context.key());
        return self.enter("first" EMPTY).thenCompose(_ -> context.sleep(Duration.ofSeconds(40)))
            .thenCompose(_ -> self.enter("second" GIVEN));
      }
      """;
  private static final ActorType<?> OLD = build("", "\"old\"", "", "");
  private static final ActorType<?> NEW = buildWith(", @Added Optional<String> mode");

  @Test
  void oldCallsLettersAndTasksGoOnWithItEmpty() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(List.of(OLD)));
    scenario.call(scenario.inWest, request(OLD, "remind"));
    scenario.call(scenario.inWest, request(OLD, "twice"));

    scenario.deploy(new Catalog(List.of(NEW)));
    scenario.confirmed(
        scenario.inWest,
        CompiledActors.request(OLD, "q", "enter", new Output().writeRaw(text("client"))));
    scenario.world.runForMs(60_000);

    assertThat(scenario.confirmed(scenario.inWest, request(NEW, "notes")))
        .isEqualTo("first:old;client:none;letter:none;second:duel;");
  }

  @Test
  void aLetterThatUsesItWaitsForABuildThatHasIt() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(List.of(NEW)));
    scenario.call(scenario.inWest, request(NEW, "remind"));

    scenario.deploy(new Catalog(List.of(OLD)));
    scenario.world.runForMs(60_000);
    scenario.deploy(new Catalog(List.of(NEW)));
    scenario.world.runForMs(10_000);

    assertThat(scenario.confirmed(scenario.inWest, request(NEW, "notes")))
        .isEqualTo("letter:duel;");
  }

  @Test
  void theCheckAllowsItOnlyWithItsMarkAndForGood() {
    ActorType<?> unmarked = buildWith(", Optional<String> mode");

    assertThat(objections(OLD, NEW)).isEmpty();
    assertThat(ClientContract.of(List.of(OLD)).brokenBy(ClientContract.of(List.of(NEW)))).isEmpty();
    assertThat(objections(OLD, unmarked)).contains("@Added");
    assertThat(objections(NEW, unmarked)).isNotEmpty();
    assertThat(objections(unmarked, NEW)).isNotEmpty();
    assertThat(objections(NEW, OLD)).isNotEmpty();
  }

  private static String objections(ActorType<?> old, ActorType<?> now) {
    Output stored = new Output();
    SchemaHistory.NONE.with(Schema.of(List.of(old))).write(stored);
    return SchemaHistory.read(new Input(stored.toBytes())).objection(Schema.of(List.of(now)));
  }

  private static byte[] text(String value) {
    Output out = new Output();
    Codecs.STRING.write(value, out, 0);
    return out.toBytes();
  }

  private static ActorType<?> buildWith(String parameter) {
    return build(
        parameter, "mode.orElse(\"none\")", ", Optional.empty()", ", Optional.of(\"duel\")");
  }

  private static ActorType<?> build(String parameter, String mode, String empty, String given) {
    return CompiledActors.type(
        "Queue",
        Instances.SINGLE,
        QUEUE
            .replace("PARAMETER", parameter)
            .replace("MODE", mode)
            .replace("EMPTY", empty)
            .replace("GIVEN", given));
  }

  private static Request request(ActorType<?> type, String method) {
    return CompiledActors.request(type, "q", method, new Output());
  }
}
