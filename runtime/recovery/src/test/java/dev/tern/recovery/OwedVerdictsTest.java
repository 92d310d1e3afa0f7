package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A sequencer is backed up while three regions have yet to take all the verdicts that it holds. */
final class OwedVerdictsTest {
  private static final int UPDATES = 2500;

  private static final List<String> OTHERS = List.of("east", "north", "south");

  private Drill drill = new Drill(1, "tern", 0, "west", "east", "north", "south");
  private final List<Answer> verdicts = new ArrayList<>();

  @Test
  void itIsRestored(@TempDir Path folder) {
    oweVerdicts();
    int ordered = latest("west").size();
    BackupFolder backup = drill.backUp(folder, "west");
    Drill next = new Drill(2, "tern-2", 4, "west");
    next.giveUp("east", "north", "south");

    next.restore("west", backup);

    assertThat(next.confirm("west", MultiProbeRef.Requests.look("lobby"))).hasSize(ordered);
  }

  @Test
  void andTheSurvivorsHearThatEachUpdateWasConfirmed(@TempDir Path folder) {
    // The operator is beside the first region, which must outlive the west.
    drill = new Drill(1, "tern", 0, "office", "west", "east", "north", "south");
    SimLinks.Cut silence = oweVerdicts();
    BackupFolder backup = drill.backUp(folder, "west");
    drill.region("west").destroy();
    drill.cluster.links().remove(silence);
    drill.declareLost("west");

    drill.restore("east", backup);
    drill.world.runForMs(60_000);

    assertThat(latest("east")).hasSize(4 + 3 * UPDATES);
    assertThat(verdicts).hasSize(3 * UPDATES).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  private SimLinks.Cut oweVerdicts() {
    drill.confirm("west", MultiProbeRef.Requests.append("lobby", 0, 0));
    OTHERS.forEach(it -> drill.confirm(it, MultiProbeRef.Requests.append("lobby", 0, 0)));
    var cuts = OTHERS.stream().map(it -> drill.silence(it, "west")).toList();
    for (int i = 0; i < UPDATES; i++) {
      for (String region : OTHERS) {
        // Each result is the whole log.
        drill
            .client(region)
            .caller()
            .call(MultiProbeRef.Requests.append("lobby", Long.MAX_VALUE - i, 0), this::note);
      }
      drill.world.runForMs(1);
    }
    SimLinks.Cut silence = drill.silence("west", "east", "north", "south");
    cuts.forEach(drill.cluster.links()::remove);
    drill.world.runForMs(20_000);
    return silence;
  }

  private void note(Answer answer) {
    if (!(answer instanceof Answer.Tentative)) {
      verdicts.add(answer);
    }
  }

  private List<Long> latest(String region) {
    return drill.confirm(region, MultiProbeRef.Requests.look("lobby").withView(View.LATEST));
  }
}
