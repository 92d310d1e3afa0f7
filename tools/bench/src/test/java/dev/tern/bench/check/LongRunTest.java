package dev.tern.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.actors.Chain;
import dev.tern.bench.check.Findings.Count;
import dev.tern.bench.check.Observation.Place;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LongRunTest {
  private static final int LOBBY = 1;

  /** One region's updates, each confirmed only after so many more have been accepted. */
  static void play(int updates, int backlog, Consumer<Observation> checker) {
    long view = 0;
    long confirmed = 0;
    for (long id = 1; id <= updates + (long) backlog; id++) {
      if (id <= updates) {
        view = Chain.after(view, id);
        checker.accept(new Observation.Accepted(LOBBY));
        checker.accept(
            new Observation.View(
                LOBBY, 0, id, Math.max(0, id - backlog - 1), id, view, new Place(1, id)));
      }
      long due = id - backlog;
      if (due > 0) {
        confirmed = Chain.after(confirmed, due);
        checker.accept(
            new Observation.Confirmed(
                LOBBY,
                new Observation.Write(due, Observation.NO_CLAIM, 0, true),
                due,
                confirmed,
                false,
                Observation.NO_FLOOR,
                new Place(1, due)));
      }
    }
  }

  @Test
  void verifiesEveryViewOfADeepBacklog() {
    try (Checker checker = new Checker(Story.SUBJECTS, 2, 600_000, true)) {
      Checker.Feed feed = checker.feed();
      play(500_000, 200_000, feed::add);
      feed.flush();

      Findings findings = checker.conclude().findings();

      assertThat(findings.examples()).isEmpty();
      assertThat(findings.count(Count.VIEWS_VERIFIED)).isEqualTo(500_000);
    }
  }

  @Test
  void forgetsOldVersionsAndSaysWhenItWouldHaveNeededThem() {
    CheckerWorker examiner = new CheckerWorker(Story.SUBJECTS, 1, 5000, true);
    long[] nowMs = {0};
    play(50_000, 100, it -> examiner.examine(it, nowMs[0]++));

    examiner.examine(new Observation.Read(LOBBY, 10, 0, Observation.NO_FLOOR), nowMs[0]);
    examiner.examine(new Observation.Read(LOBBY, 49_000, 0, Observation.NO_FLOOR), nowMs[0]);
    examiner.close(nowMs[0]);

    assertThat(examiner.findings().count(Count.VIEWS_VERIFIED)).isEqualTo(50_000);
    assertThat(examiner.findings().count(Count.TOO_OLD_TO_VERIFY)).isEqualTo(1);
    assertThat(examiner.findings().examples()).singleElement().asString().contains("version 49000");
    assertThat(examiner.findings().kinds())
        .hasSize(1)
        .containsValue(1L)
        .allSatisfy((kind, _) -> assertThat(kind).contains("version N"));
  }
}
