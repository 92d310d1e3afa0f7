package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.backlog.MuralRef;
import dev.tern.testkit.backlog.MuralType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A thin link is half through a large state one way, and a backlog the other, when the home goes.
 */
final class BusyLinkTest {
  private static final Request PAINT = MuralRef.Requests.paint("m", new byte[30_000]);
  private static final int BACKLOG = 100;

  private final Drill drill = new Drill(1, "tern", 0, "west", "home", "away");
  private final List<Answer> verdicts = new ArrayList<>();

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"leave", "promotion", "restore"})
  void allCopiesComeToAgreeAndPlayGoesOn(String event) {
    drill.deploy(MuralType.INSTANCE);
    if (event.equals("promotion")) {
      drill.turnStandbysOn();
    }
    for (String each : List.of("home", "away", "west")) {
      confirmed(each, PAINT);
    }
    drill.world.runForMs(5000);
    BackupFolder backup = drill.backUpAtOnce(folder);
    fillTheLink();

    switch (event) {
      case "leave" -> drill.region("home").nodes().getLast().requestLeave("west");
      case "promotion" -> drill.promote("home");
      default -> restore("home", backup);
    }
    drill.world.runForMs(60_000);

    List<String> living = new ArrayList<>(drill.regionNames());
    if (event.equals("leave") || event.equals("restore")) {
      living.remove("home");
    }
    long strokes = confirmed("west", PAINT);
    assertThat(strokes).isEqualTo(BACKLOG + (event.equals("restore") ? 4 : 5));
    assertThat(verdicts).filteredOn(Answer.Confirmed.class::isInstance).hasSize(BACKLOG);
    for (String each : living) {
      assertThat(confirmed(each, PAINT)).isEqualTo(++strokes);
    }
    drill.world.runForMs(3000);
    Request digest = MuralRef.Requests.digest("m").withView(View.CONFIRMED);
    assertThat(living.stream().map(it -> confirmed(it, digest)).distinct()).hasSize(1);
  }

  private void fillTheLink() {
    drill.cluster.links().narrowTo(500);
    drill.call("home", MuralRef.Requests.repaint("m"));
    for (int i = 0; i < BACKLOG; i++) {
      drill.client("away").caller().call(PAINT, verdicts::add);
      drill.world.runForMs(20);
    }
    drill.world.runForMs(1000);
    assertThat(verdicts).hasSize(BACKLOG).allMatch(Answer.Tentative.class::isInstance);
  }

  private void restore(String lost, BackupFolder backup) {
    drill.region(lost).destroy();
    drill.declareLost(lost);
    drill.restore("west", backup);
  }

  private long confirmed(String region, Request request) {
    List<Answer> answers = new ArrayList<>();
    drill.client(region).caller().call(request, answers::add);
    drill.world.runUntil(
        () -> answers.stream().anyMatch(Answer.Confirmed.class::isInstance), 20_000);
    assertThat(answers).as("in %s", region).last().isInstanceOf(Answer.Confirmed.class);
    return MuralType.STROKES.decode(
        requireNonNull(((Answer.Confirmed) answers.getLast()).result()));
  }
}
