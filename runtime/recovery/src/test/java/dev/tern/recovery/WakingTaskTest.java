package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many tasks of the south, each at another point of falling asleep or waking when it is upset. */
final class WakingTaskTest {
  private static final int TASKS = 40;
  private static final int APART_MS = 50;
  private static final int SLEEP_S = 30;

  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");

  @ParameterizedTest
  @ValueSource(strings = {"deploy", "leave", "move", "promotion"})
  void asTheyWake(String event) {
    begin(event);
    drill.world.runForMs(SLEEP_S * 1000 - TASKS * APART_MS / 2);
    assertEachPaysOnceAfter(event);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deploy", "leave", "move", "promotion"})
  void asTheyFallAsleep(String event) {
    begin(event);
    assertEachPaysOnceAfter(event);
  }

  private void begin(String event) {
    drill.deploy(CoinJarType.INSTANCE);
    if (event.equals("promotion")) {
      drill.turnStandbysOn();
    }
    drill.call("west", CoinJarRef.Requests.note("bo", 0).withMoveHere());
    drill.call("east", CoinJarRef.Requests.note("cy", 0).withMoveHere());
    drill.call("east", CoinJarRef.Requests.note("di", 0).withMoveHere());
    drill.call("south", CoinJarRef.Requests.note("ana", 0).withMoveHere());
    drill.world.runForMs(3000);
    for (int tag = 1; tag <= TASKS; tag++) {
      drill
          .client("south")
          .caller()
          .call(CoinJarRef.Requests.payLater("ana", tag, "bo", "cy", SLEEP_S), _ -> {});
      drill
          .client("east")
          .caller()
          .call(CoinJarRef.Requests.pledge("di", tag, "ana", SLEEP_S), _ -> {});
      drill.world.runForMs(APART_MS);
    }
  }

  private void assertEachPaysOnceAfter(String event) {
    switch (event) {
      case "deploy" -> drill.deploy(CoinJarType.INSTANCE);
      case "leave" -> drill.region("south").nodes().getLast().requestLeave("west");
      case "move" ->
          drill
              .client("east")
              .caller()
              .call(CoinJarRef.Requests.note("ana", 0).withMoveHere(), _ -> {});
      default -> drill.promote("south");
    }
    drill.world.runForMs(2 * SLEEP_S * 1000);
    List<Integer> all = IntStream.rangeClosed(1, TASKS).boxed().toList();
    for (String jar : List.of("bo", "cy", "di", "ana")) {
      assertThat(tags(jar)).as(jar).containsExactlyInAnyOrderElementsOf(all);
    }
  }

  private List<Integer> tags(String jar) {
    var answer = (Answer.Confirmed) drill.call("west", CoinJarRef.Requests.tags(jar)).getFirst();
    List<Integer> tags = CoinJarType.TAGS.decode(requireNonNull(answer.result()));
    return tags.stream().filter(it -> it != 0).map(Math::abs).toList();
  }
}
