package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Honest clients that were away get all their verdicts, within the bounds on tracks. */
final class MissedVerdictsTest {
  private static final int CLIENTS = 200;
  private static final int UPDATES_EACH = 1500;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** Each has more runs than one track brings, and together they have more than may wait. */
  @Test
  void thoughTheyAreInShortRunsAndAllAreAskedForAtOnce() {
    List<SimClient> clients =
        IntStream.range(0, CLIENTS)
            .mapToObj(_ -> scenario.east.connect(CallerSettings.defaults()))
            .toList();
    scenario.world.runForMs(1000);
    scenario.partition();
    List<Answer> answers = new ArrayList<>();
    for (int client = 0; client < CLIENTS; client++) {
      for (int i = 0; i < UPDATES_EACH; i++) {
        Request update = MultiProbeRef.Requests.append(scenario.west.mintedKey(client), i, 0);
        clients
            .get(client)
            .caller()
            .call(i % 2 == 0 ? update : update.withIfVersion(0), answers::add);
      }
      scenario.world.runForMs(200);
    }
    scenario.world.runForMs(3000);
    assertThat(answers)
        .hasSize(CLIENTS * UPDATES_EACH)
        .hasOnlyElementsOfType(Answer.Tentative.class);
    answers.clear();

    var away = clients.stream().map(SimClient::process).collect(Collectors.toSet());
    SimLinks.Cut cut = (from, to) -> away.contains(from) || away.contains(to);
    scenario.cluster.links().add(cut);
    scenario.heal();
    scenario.world.runForMs(60_000);
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(5000);
    assertThat(answers).isEmpty();
    scenario.cluster.links().remove(cut);
    scenario.world.runUntil(() -> answers.size() == CLIENTS * UPDATES_EACH, 60_000);

    assertThat(answers.stream().filter(Answer.Confirmed.class::isInstance).count())
        .isEqualTo(CLIENTS * UPDATES_EACH / 2);
    assertThat(answers.stream().filter(Answer.Rejected.class::isInstance).count())
        .isEqualTo(CLIENTS * UPDATES_EACH / 2);
    assertThat(scenario.cluster.count(HostStats.Event.UPDATE_LOST)).isZero();
  }
}
