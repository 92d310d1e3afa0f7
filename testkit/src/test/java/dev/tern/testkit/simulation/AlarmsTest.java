package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.shard.Stats.Event;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.market.Books.Plan;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.market.MayflyRef;
import dev.tern.testkit.market.MayflyType;
import dev.tern.testkit.market.SingleTraderRef;
import dev.tern.testkit.market.SingleTraderType;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AlarmsTest {
  /** Several pages of alarms. */
  private static final int DUE_SOON = 150;

  private static final int DUE_TOMORROW = 300;

  @Test
  void aNewOwnerLoadsOnlyTheActorsWhoseRemindersComeDue() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Catalog build = new Catalog(Market.TYPES);
    scenario.deploy(build);
    String[] keys =
        Stream.generate(scenario.inWest.caller()::mintKey)
            .filter(key -> ActorId.of(SingleTraderType.INSTANCE.id(), key).shard() == 7)
            .limit(DUE_SOON + DUE_TOMORROW)
            .toArray(String[]::new);
    IntStream.range(0, keys.length)
        .mapToObj(
            i ->
                SingleTraderRef.Requests.plan(
                    keys[i], new Plan(i, "wake", i < DUE_SOON ? 60_000 : 86_400_000, true)))
        .forEach(
            request ->
                assertThat(scenario.call(scenario.inWest, request))
                    .hasExactlyElementsOfTypes(Answer.Confirmed.class));
    long loadedBefore = scenario.cluster.count(Event.ACTOR_LOADED);

    scenario.deploy(build);
    assertThat(scenario.cluster.count(Event.ACTOR_LOADED)).isEqualTo(loadedBefore);
    scenario.world.runForMs(60_000);

    assertThat(scenario.cluster.count(Event.REMINDER_FIRED)).isEqualTo(DUE_SOON);
    assertThat(scenario.cluster.count(Event.ACTOR_LOADED)).isEqualTo(loadedBefore + DUE_SOON);
  }

  @ParameterizedTest
  @CsvSource({"2000, true, true", "60000, false, true", "0, false, false"})
  void anActorExpiresByTheTermOfTheBuildThatIsRunning(long termMs, boolean soon, boolean later) {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(Market.TYPES));
    String key = scenario.inWest.caller().mintKey();
    scenario.call(scenario.inWest, MayflyRef.Requests.touch(key));
    BooleanSupplier deleted =
        () ->
            scenario.call(scenario.inWest, MayflyRef.Requests.books(key)).getFirst()
                instanceof Answer.Rejected;

    scenario.deploy(new Catalog(List.of(mayflyThatLives(termMs))));

    scenario.world.runForMs(10_000);
    assertThat(deleted.getAsBoolean()).isEqualTo(soon);
    scenario.world.runForMs(60_000);
    assertThat(deleted.getAsBoolean()).isEqualTo(later);
  }

  private static ActorType<?> mayflyThatLives(long termMs) {
    InvocationHandler build =
        (self, method, arguments) ->
            switch (method.getName()) {
              case "expiryMs" -> termMs;
              case "with" -> self;
              default -> method.invoke(MayflyType.INSTANCE, arguments);
            };
    return (ActorType<?>)
        Proxy.newProxyInstance(
            ActorType.class.getClassLoader(), new Class<?>[] {ActorType.class}, build);
  }
}
