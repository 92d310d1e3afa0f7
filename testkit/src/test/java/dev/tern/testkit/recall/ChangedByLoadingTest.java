package dev.tern.testkit.recall;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A confirmed value stays as it is until an update changes it. */
final class ChangedByLoadingTest {
  private final SimulatedTern tern =
      new SimulatedTern(List.of("virginia"), 3, 1, List.of(NoticeboardType.INSTANCE));

  /** The update may be declined, but not confirmed and then altered. */
  @Test
  @ExpectedToFail("D6")
  void aRecordWhoseConstructorChangesItsComponentsComesBackAsItWasConfirmed() {
    NoticeboardRef board = NoticeboardRef.of(tern.in("virginia"), "hall");
    var posted = board.post("salt & pepper");
    tern.advance(Duration.ofSeconds(2));
    for (int i = 0; i < 3; i++) {
      board.visit().join();
    }

    if (!posted.isCompletedExceptionally()) {
      assertThat(board.latest().join()).isEqualTo(posted.join());
    }
  }
}
