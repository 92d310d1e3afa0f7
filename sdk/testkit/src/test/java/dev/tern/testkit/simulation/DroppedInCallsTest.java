package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.data.DropCount;
import dev.tern.core.data.DropCountStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.Schema;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No state holds what a build drops, but a stored call may. */
final class DroppedInCallsTest {
  private static final String SAVER =
      """
      enum Tier { BRONZE, GOLD }
      sealed interface Prize {}
      record Cup(Tier tier) implements Prize {}
      record Medal() implements Prize {}
      static final Duration DAY = Duration.ofDays(1);
      static Tier tier(String key) { return Tier.valueOf(key.substring(key.indexOf(' ') + 1)); }
      @Update void award(int times, List<Prize> prizes) {}
      @Query Tier standing(Context context) { return tier(context.key()); }
      @Update void plan(UpdateContext context) {
        Tier tier = tier(context.key());
        List<Prize> cups = List.of(new Cup(tier));
        switch (context.key().split(" ")[0]) {
          case "reminder" -> context.remind("it", DAY, SaverRef.self().award(1, cups));
          case "fallback" -> context.remind("it", DAY, SaverRef.self().award(1, List.of()).orElse(SaverRef.self().award(1, cups)));
          case "planned" -> context.remind("it", DAY, SaverRef.self().save(tier, ""));
          case "large" -> context.send(SaverRef.self().save(tier, " ".repeat(600)));
          case "heard", "worked", "heardAwake" -> context.send(SaverRef.self().save(Tier.BRONZE, ""));
          default -> context.send(SaverRef.self().save(tier, ""));
        }
      }
      @Task static java.util.concurrent.CompletableFuture<Void> save(TaskContext context, Tier plan, String padding) {
        String key = context.key();
        java.util.concurrent.CompletableFuture<?> first =
            key.startsWith("heard") ? SaverRef.of(context, key).standing()
            : context.blocking(() -> {
              if (key.startsWith("awake")) throw new IllegalStateException("away");
              return key.startsWith("worked") ? tier(key) : null;
            });
        return first
            .thenCompose(_ -> context.blocking(() -> {
              if (key.startsWith("heardAwake")) throw new IllegalStateException("away");
              return true;
            }))
            .thenCompose(_ -> context.sleep(DAY))
            .thenRun(() -> {});
      }
      """;
  private static final String WITHOUT_GOLD =
      SAVER.replace("enum Tier { BRONZE, GOLD }", "@Dropped(\"GOLD\") enum Tier { BRONZE }");

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(type(SAVER))), Wiring.DIRECT);
  private final SimRegion west = cluster.start(new RegionShape("west", 3, 1, 1, 1 << 20));
  private final SimClient client = west.connect(CallerSettings.defaults());

  @ParameterizedTest
  @ValueSource(
      strings = {"reminder", "fallback", "planned", "asleep", "large", "awake", "heard", "worked"})
  void aNodeRefusesToDropAConstantThatIsNeeded(String holder) {
    plan(holder + " GOLD");

    assertThat(refusalOf(WITHOUT_GOLD)).contains("It drops Tier.GOLD, which a task");
  }

  @Test
  @ExpectedToFail("K10703")
  void orOneThatATaskHeardWhichIsStillAwake() {
    aNodeRefusesToDropAConstantThatIsNeeded("heardAwake");
  }

  @Test
  void butNotOneThatIsNot() {
    List.of("reminder", "fallback", "planned", "asleep", "large", "awake", "heard", "worked")
        .forEach(it -> plan(it + " BRONZE"));

    assertThat(refusalOf(WITHOUT_GOLD)).isEmpty();
    assertThat(west.nodes()).allMatch(SimNode::ready);
  }

  @Test
  void norOneThatIsDiscarded() {
    plan("asleep GOLD");

    assertThat(refusalOf(WITHOUT_GOLD.replace("(\"GOLD", "(discarded = \"GOLD"))).isEmpty();
  }

  @Test
  void aVariantCountsToo() {
    plan("reminder BRONZE");

    String without =
        SAVER
            .replace("sealed interface", "@Dropped(\"Cup\") sealed interface")
            .replace("record Cup(Tier tier) implements Prize {}", "")
            .replace("new Cup(tier)", "new Medal()");

    assertThat(refusalOf(without)).contains("It drops Prize.Cup");
  }

  @Test
  void theCheckFindsAReminderOfATaskThatIsGone() {
    String members = SAVER.substring(0, SAVER.indexOf("@Update void plan"));
    String without = members + "@Update void plan() {}";
    plan("reminder BRONZE");
    assertThat(countCalls(type(without)).objection()).isEmpty();

    plan("planned BRONZE");

    assertThat(countCalls(type(without)).objection()).contains("It drops Saver.save(), which");
    assertThat(
            countCalls(
                    CompiledActors.type("@Dropped(\"save()\")", "Saver", Instances.SINGLE, without))
                .objection())
        .isEmpty();
  }

  private DropCount countCalls(ActorType<?> build) {
    StateReader reader = new StateReader(client.caller()::call);
    DropCount count = DropCount.NONE;
    for (String cursor = DropCountStep.CALLS; cursor != null; ) {
      var asked = DropCountStep.take(reader, type(SAVER), Schema.of(List.of(build)), cursor);
      world.runUntil(asked::isDone, 5000);
      DropCountStep step = asked.resultNow().get();
      count = count.plus(step.count());
      cursor = step.cursor();
    }
    return count;
  }

  private void plan(String key) {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    client.caller().call(CompiledActors.request(type(SAVER), key, "plan", new Output()), _ -> {});
    world.runForMs(5000);
  }

  private String refusalOf(String members) {
    cluster.deploy(new Catalog(List.of(type(members))));
    SimNode node = west.nodes().getFirst();
    node.crash();
    node.start();
    world.runForMs(30_000);
    return node.refusal();
  }

  private static ActorType<?> type(String members) {
    return CompiledActors.type("Saver", Instances.SINGLE, members);
  }
}
