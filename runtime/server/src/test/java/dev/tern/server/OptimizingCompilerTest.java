package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
final class OptimizingCompilerTest {
  /** Counted from the field after the thread's name. */
  private static final int NICENESS_FIELD = 16;

  @Test
  void onlyTheCompilerLosesPriority() throws IOException {
    int own = niceness("thread-self");

    OptimizingCompiler.yieldToCalls();

    assertThat(niceness("self/task/" + OptimizingCompiler.threads().getFirst()))
        .isGreaterThanOrEqualTo(OptimizingCompiler.NICENESS);
    assertThat(niceness("thread-self")).isEqualTo(own);
  }

  private static int niceness(String thread) throws IOException {
    String stat = Files.readString(Path.of("/proc", thread, "stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICENESS_FIELD]);
  }
}
