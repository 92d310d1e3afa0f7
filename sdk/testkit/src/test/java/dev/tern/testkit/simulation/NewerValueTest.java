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
import dev.tern.api.spi.codec.Codecs;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever carries a value that only the next build can read waits until that build is there. */
final class NewerValueTest {
  private static final String SHARED =
      """
      long potions = 10;
      @Update void open() {}
      @Update void take() { potions--; }
      @Update void give(Goods goods) { potions++; }
      @Query Goods offer() { return goods(); }
      @Query long price(Goods goods) { return 1; }
      @Query long potions() { return potions; }
      @Update void mail(UpdateContext context, String to) {
        take();
        context.send(TraderRef.to(to).give(goods()));
      }
      @Update void putAside(UpdateContext context) {
        take();
        context.remind("back", Duration.ofSeconds(40), TraderRef.self().give(goods()));
      }
      @Task static FUTURE ship(TaskContext context, String to) {
        return TraderRef.of(context, context.key()).take()
            .thenCompose(_ -> TraderRef.of(context, to).give(goods()));
      }
      @Task static FUTURE accept(TaskContext context, Goods goods) {
        return TraderRef.of(context, context.key()).give(goods);
      }
      @Task static FUTURE delegate(TaskContext context, String to) {
        return TraderRef.of(context, context.key()).take()
            .thenCompose(_ -> TraderRef.of(context, to).accept(goods()));
      }
      @Task static FUTURE haggle(TaskContext context, String to) {
        TraderRef other = TraderRef.of(context, to);
        return TraderRef.of(context, context.key()).take()
            .thenCompose(_ -> other.price(goods()))
            .thenCompose(_ -> other.give(goods()));
      }
      @Task static FUTURE order(TaskContext context, String to) {
        TraderRef other = TraderRef.of(context, to);
        return TraderRef.of(context, context.key()).take()
            .thenCompose(_ -> other.offer())
            .thenCompose(other::give);
      }
      """
          .replace("FUTURE", "java.util.concurrent.CompletableFuture<Void>");

  enum Change {
    DOUBLE("record Goods(float it) {}", "0.5f", "record Goods(double it) {}", "0.1"),
    LONG("record Goods(int it) {}", "1", "record Goods(long it) {}", "1L << 40"),
    CONSTANT(
        "enum Coin { GOLD } record Goods(Coin it) {}",
        "Coin.GOLD",
        "enum Coin { GOLD, GEMS } record Goods(Coin it) {}",
        "Coin.GEMS");

    final String older;
    final String newer;

    Change(String olderTypes, String olderValue, String newerTypes, String newerValue) {
      String source = SHARED + "%s static Goods goods() { return new Goods(%s); }";
      older = source.formatted(olderTypes, olderValue);
      newer = source.formatted(newerTypes, newerValue);
    }
  }

  private static final List<String> WAYS = List.of("mail", "ship", "delegate", "haggle");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @CsvSource({
    "DOUBLE, SINGLE",
    "DOUBLE, MULTI",
    "LONG, SINGLE",
    "CONSTANT, SINGLE",
    "CONSTANT, MULTI"
  })
  void nothingIsLostWhileOneRegionIsBehind(Change change, Instances kind) {
    ActorType<?> older = CompiledActors.type("Trader", kind, change.older);
    ActorType<?> newer = CompiledActors.type("Trader", kind, change.newer);
    scenario.deploy(new Catalog(List.of(newer)));
    scenario.settled(scenario.inWest, request(newer, "ana", "open"));
    WAYS.forEach(way -> scenario.settled(scenario.inEast, request(newer, way, "open")));
    scenario.settled(scenario.inEast, request(newer, "saver", "putAside"));
    deploy(scenario.east, older);

    WAYS.forEach(way -> scenario.settled(scenario.inWest, request(newer, "ana", way, way)));
    scenario.settled(scenario.inEast, request(older, "buyer", "order", "ana"));
    scenario.world.runForMs(40_000);
    deploy(scenario.east, newer);
    scenario.world.runForMs(90_000);

    assertThat(WAYS).allSatisfy(way -> assertThat(potions(newer, way)).isEqualTo(11));
    assertThat(potions(newer, "saver")).isEqualTo(10);
    assertThat(potions(newer, "buyer")).isEqualTo(9);
    assertThat(potions(newer, "ana")).isEqualTo(11 - WAYS.size());
  }

  @Test
  void aTaskWaitsForAResultThatLacksAFieldAndNeverReadsZero() {
    String source =
        """
        long potions = 10;
        @Update void open() {}
        @Update void add(long more) { potions += more; }
        @Query long potions() { return potions; }
        @Query Offer offer() { return new Offer(%s); }
        record Offer(%s) { long worth() { return %s; } }
        @Task static java.util.concurrent.CompletableFuture<Void> order(TaskContext context, String to) {
          TraderRef self = TraderRef.of(context, context.key());
          return self.add(-1).thenCompose(_ -> TraderRef.of(context, to).offer())
              .thenApply(Offer::worth).exceptionally(_ -> 0L).thenCompose(self::add);
        }
        """;
    ActorType<?> older =
        CompiledActors.type("Trader", Instances.SINGLE, source.formatted("1", "int id", "0"));
    ActorType<?> newer =
        CompiledActors.type(
            "Trader", Instances.SINGLE, source.formatted("1, 7", "int id, long bonus", "bonus"));
    scenario.deploy(new Catalog(List.of(newer)));
    scenario.settled(scenario.inEast, request(newer, "seller", "open"));
    deploy(scenario.east, older);

    assertThat(scenario.settled(scenario.inWest, request(newer, "ana", "order", "seller")))
        .isInstanceOf(Answer.InDoubt.class);
    scenario.world.runForMs(20_000);
    assertThat(scenario.west.nodes().getFirst().stuckTasks())
        .singleElement()
        .matches(it -> it.reason().contains("Offer.bonus"));
    deploy(scenario.east, newer);
    scenario.world.runForMs(60_000);

    assertThat(potions(newer, "ana")).isEqualTo(16);
  }

  private void deploy(SimRegion region, ActorType<?> type) {
    scenario.cluster.deployUnchecked(new Catalog(List.of(type)));
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);
  }

  private long potions(ActorType<?> type, String key) {
    Answer answer =
        scenario.settled(scenario.inWest, request(type, key, "potions").withView(View.LATEST));
    return new Input(requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }

  private static Request request(ActorType<?> type, String key, String method, String... texts) {
    Output arguments = new Output();
    for (String text : texts) {
      Codecs.STRING.write(text, arguments, 0);
    }
    return CompiledActors.request(type, key, method, arguments);
  }
}
