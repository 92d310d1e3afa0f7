package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.schema;
import static dev.tern.testkit.simulation.AddedFieldsTest.then;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.schema.TypeQualifiers;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A result that bears no type is never read as another. */
final class ChangedResultTest {
  private static final String PURSE =
      "long gold; @Update %1$s earn() { return ++gold; } @Query %1$s gold() { return gold; }";
  private static final String EARN = "@Update %s earn() { throw new Rejected(\"no\"); }";

  @ParameterizedTest
  @EnumSource(Instances.class)
  void aClientOfAnotherBuildIsRefusedAndChangesNothing(Instances kind) {
    ActorType<?> ofClient = CompiledActors.type("Purse", kind, PURSE.formatted("long"));
    ActorType<?> ofHosts = CompiledActors.type("Purse", kind, PURSE.formatted("double"));
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(List.of(ofHosts)));
    List<Answer> watched = new ArrayList<>();

    var _ = scenario.inWest.caller().watch(request(ofClient, "gold"), watched::add);
    Answer earned = scenario.settled(scenario.inWest, request(ofClient, "earn"));
    Answer read = scenario.settled(scenario.inWest, request(ofClient, "gold"));

    assertThat(List.of(earned, read))
        .allMatch(it -> it instanceof Answer.Refused no && no.reason().contains("returns double"));
    assertThat(watched).singleElement().isInstanceOf(Answer.Invalid.class);
    assertThat(scenario.settled(scenario.inWest, request(ofHosts, "gold")))
        .isInstanceOfSatisfying(Answer.Confirmed.class, it -> assertThat(it.version()).isZero());
  }

  @ParameterizedTest
  @CsvSource({
    "long, double",
    "float, int",
    "'Map<String, Long>', 'Map<String, Double>'",
    "String, long",
    "long, String",
    "String, byte[]",
    "List<String>, Optional<String>",
    "long, int",
    "long, void"
  })
  void anUpdatesResultKeepsItsType(String old, String now) {
    assertThat(after(EARN.formatted(old)).objection(schema(EARN.formatted(now))))
        .contains("stored results of Hero.earn");
  }

  @Test
  void aClusterMayGoBackAcrossAWideningButNotOnToAnotherType() {
    SchemaHistory history = after(EARN.formatted("void"), EARN.formatted("long"));

    assertThat(history.objection(schema(EARN.formatted("void")))).isEmpty();
    assertThat(then(history, EARN.formatted("void")).objection(schema(EARN.formatted("double"))))
        .contains("stored results");
  }

  @Test
  void aTaskThatWasRemovedComesBackOnlyWithItsResult() {
    String task =
        "@Task static java.util.concurrent.CompletableFuture<%s> pay(TaskContext c) { return null; }";
    SchemaHistory history = after(task.formatted("String"), "int gems;");

    assertThat(history.objection(schema("int gems;" + task.formatted("String")))).isEmpty();
    assertThat(history.objection(schema("int gems;" + task.formatted("byte[]"))))
        .contains("stored results of Hero.pay");
  }

  @Test
  void butAQuerysMayAndAnUpdatesMayBeWidened() {
    String first = "@Update int earn() { return 1; } @Query long gold() { return 1; }";
    String second = "@Update long earn() { return 1; } @Query double gold() { return 1; }";

    assertThat(after(first).objection(schema(second))).isEmpty();
  }

  @Test
  void aBuildThatWasRecordedWithoutResultsIsStillKnown() {
    String first = PURSE.formatted("long");
    String second = first + " long gems;";
    SchemaHistory old =
        SchemaHistory.NONE
            .with(schema(first).withOnly(TypeQualifiers.TASKS))
            .with(schema(second).withOnly(TypeQualifiers.TASKS));

    assertThat(old.objection(schema(first))).isEmpty();
    assertThat(
            old.with(schema(second)).objection(schema(second.replace("long earn", "double earn"))))
        .contains("stored results");
  }

  private static Request request(ActorType<?> type, String method) {
    return CompiledActors.request(type, "ana", method, new Output());
  }
}
