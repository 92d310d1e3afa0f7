package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.port.Loop;
import dev.tern.server.guard.RunningMethod;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StuckRunsTest {
  private static final RunningMethod STUCK = new RunningMethod(ActorId.of(1, "stuck"), 7);
  private static final RunningMethod FREED = new RunningMethod(ActorId.of(1, "freed"), 7);

  private final List<Runnable> timers = new ArrayList<>();
  private final Loop loop =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(),
              new Class<?>[] {Loop.class},
              (_, _, delayAndTask) -> {
                timers.add((Runnable) delayAndTask[1]);
                return null;
              });
  private Path note;
  private StuckRuns runs;
  private int pardons;

  @BeforeEach
  void aNodeExits(@TempDir Path folder) {
    note = folder.resolve("note");
    runs = new StuckRuns(note, 1);
    runs.add(STUCK);
    runs.add(FREED);
    runs.free(FREED, loop, () -> pardons++);
    runs.leaveNote();
  }

  @Test
  void itsNextStartHearsWhatForAndTheOneAfterDoesNot() {
    assertThat(new StuckRuns(note, 1).takeNote()).containsExactly(STUCK);
    assertThat(new StuckRuns(note, 1).takeNote()).isEmpty();
  }

  @Test
  void aPardonIsNotRepeatedOnceTheMethodIsStuckAgain() {
    timers.removeFirst().run();
    timers.removeFirst().run();
    runs.add(FREED);

    timers.forEach(Runnable::run);

    assertThat(pardons).isEqualTo(2);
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
