package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.server.guard.RunningMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StuckRunsTest {
  private static final RunningMethod STUCK = new RunningMethod(ActorId.of(1, "stuck"), 7);
  private static final RunningMethod FREED = new RunningMethod(ActorId.of(1, "freed"), 7);

  private Path note;

  @BeforeEach
  void aNodeExits(@TempDir Path folder) {
    note = folder.resolve("note");
    StuckRuns runs = new StuckRuns(note, 1);
    runs.add(STUCK);
    runs.add(FREED);
    runs.remove(FREED);
    runs.leaveNote();
  }

  @Test
  void itsNextStartHearsWhatForAndTheOneAfterDoesNot() {
    assertThat(new StuckRuns(note, 1).takeNote()).containsExactly(STUCK);
    assertThat(new StuckRuns(note, 1).takeNote()).isEmpty();
  }

  @Test
  void anotherBuildStartsAfresh() {
    assertThat(new StuckRuns(note, 2).takeNote()).isEmpty();
  }

  @Test
  void aTornNoteStopsNoStart() throws IOException {
    Files.write(note, new byte[3]);

    assertThat(new StuckRuns(note, 1).takeNote()).isEmpty();
  }
}
