package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Letter;
import dev.tern.api.Services;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A build gives no final answer for lack of code, and does not wait for code that it needs not. */
final class LackingBuildTest {
  private static final int BUYERS = 60;
  private static final String COUNTER =
      "long sum; @Update void open() {} @Update long add() { return ++sum; } @Query long sum() { return sum; }";
  private static final ActorType<?> BUYER = CompiledActors.type("Buyer", Instances.SINGLE, COUNTER);
  private static final ActorType<?> RAID = CompiledActors.type("Raid", Instances.MULTI, COUNTER);
  private static final ActorType<?> STALL =
      CompiledActors.type(
          "Stall",
          Instances.SINGLE,
          COUNTER
              + """
              @Task @SuppressWarnings("unchecked")
              static java.util.concurrent.CompletableFuture<Void> sell(TaskContext context) {
                Object pay = context.service(java.util.function.Function.class).apply(context.key());
                return context.together(StallRef.to(context.key()).add(), (Letter) pay);
              }
              """);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void theRepeatAndTheReceiptOfAConfirmedUpdateAreRefusedWhereItsTypeIsLacking() {
    deploy(BUYER, RAID);
    Request hit = request(RAID, "r", "add").withIdempotencyKey("hit");
    List<Answer> first = scenario.call(scenario.inWest, hit);
    scenario.world.runForMs(2000);

    deploy(BUYER);

    SimClient other = scenario.newClientInWest();
    assertThat(scenario.settled(other, hit)).isInstanceOf(Answer.Refused.class);
    assertThat(scenario.inquire(other, first)).isInstanceOf(Answer.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"@Dropped(\"add()\")", ""})
  void aReceiptOutlivesItsMethod(String mark) {
    deploy(RAID);
    scenario.settled(scenario.inEast, request(RAID, "r", "open"));
    List<Answer> applied =
        scenario.call(scenario.inWest, request(RAID, "r", "add").withIdempotencyKey("a"));
    scenario.world.runForMs(2000);
    scenario.partition();
    List<Answer> open =
        scenario.call(scenario.inWest, request(RAID, "r", "add").withIdempotencyKey("b"));
    scenario.world.runForMs(2000);

    scenario.cluster.nodes().forEach(SimNode::crash);
    scenario.heal();
    deploy(CompiledActors.type(mark, "Raid", Instances.MULTI, "long sum; @Update void open() {}"));

    assertThat(scenario.inquire(scenario.inWest, applied)).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.inquire(scenario.inWest, open))
        .isInstanceOf(mark.isEmpty() ? Answer.Tentative.class : Answer.Rejected.class);
  }

  /** The trades begin 5 ms apart, so that the build changes at each stage of one. */
  @Test
  void aTradeIsSeenThroughWithoutTheTypeOfItsFirstActor() {
    deploy(BUYER, STALL);
    for (int i = 0; i < BUYERS; i++) {
      scenario.call(scenario.inWest, request(STALL, "k" + i, "open"));
      scenario.call(scenario.inEast, request(BUYER, "k" + i, "open"));
    }
    for (int i = 0; i < BUYERS; i++) {
      scenario.inWest.caller().call(request(STALL, "k" + i, "sell"), _ -> {});
      scenario.world.runForMs(5);
    }

    deploy(BUYER);
    scenario.world.runForMs(5000);
    assertThat(sums(BUYER)).contains(0L, 1L);

    deploy(BUYER, STALL);
    scenario.world.runForMs(30_000);
    assertThat(sums(BUYER)).isEqualTo(sums(STALL));
  }

  private List<Long> sums(ActorType<?> type) {
    return IntStream.range(0, BUYERS)
        .mapToObj(i -> (Long) scenario.confirmed(scenario.inEast, request(type, "k" + i, "sum")))
        .toList();
  }

  private void deploy(ActorType<?>... types) {
    Function<String, Letter> pay = LackingBuildTest::payment;
    scenario.deploy(
        new Catalog(List.of(types), List.of(), Services.NONE.with(Function.class, pay)));
  }

  /** The two types are compiled apart, so the stall's code cannot name the buyer's. */
  private static Letter payment(String buyer) {
    return new Letter(request(BUYER, buyer, "add").method(), buyer, new byte[0], null);
  }

  private static Request request(ActorType<?> type, String key, String method) {
    return CompiledActors.request(type, key, method, new Output());
  }
}
