package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.testkit.probe.MultiProbeRef;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A sequencer is backed up while three regions have yet to take all the verdicts that it holds. */
final class OwedVerdictsTest {
  private static final int UPDATES = 2500;

  @Test
  @ExpectedToFail("O4004")
  void itIsRestored(@TempDir Path folder) {
    List<String> others = List.of("east", "north", "south");
    Drill drill = new Drill(1, "tern", 0, "west", "east", "north", "south");
    drill.confirm("west", MultiProbeRef.Requests.append("lobby", 0, 0));
    others.forEach(it -> drill.confirm(it, MultiProbeRef.Requests.append("lobby", 0, 0)));
    var cuts = others.stream().map(it -> drill.silence(it, "west")).toList();
    for (int i = 0; i < UPDATES; i++) {
      for (String region : others) {
        // Each result is the whole log.
        drill
            .client(region)
            .caller()
            .call(MultiProbeRef.Requests.append("lobby", Long.MAX_VALUE - i, 0), _ -> {});
      }
      drill.world.runForMs(1);
    }
    drill.silence("west", "east", "north", "south");
    cuts.forEach(drill.cluster.links()::remove);
    drill.world.runForMs(20_000);
    int ordered =
        drill.confirm("west", MultiProbeRef.Requests.look("lobby").withView(View.LATEST)).size();
    BackupFolder backup = drill.backUp(folder, "west");
    Drill next = new Drill(2, "tern-2", 4, "west");
    next.giveUp("east", "north", "south");

    next.restore("west", backup);

    assertThat(next.confirm("west", MultiProbeRef.Requests.look("lobby"))).hasSize(ordered);
  }
}
