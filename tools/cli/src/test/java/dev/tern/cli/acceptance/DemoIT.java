package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.Main;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The demo as a laptop of four cores runs it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DemoIT {
  private static final int NODES_AND_EMULATOR = 6;

  @TempDir Path temp;
  private Process demo;

  @BeforeEach
  void start() throws IOException {
    demo =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:ActiveProcessorCount=4",
                "-Djava.io.tmpdir=" + temp,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "demo")
            .redirectErrorStream(true)
            .start();
  }

  @AfterEach
  void stop() throws InterruptedException {
    demo.destroy();
    demo.waitFor();
  }

  @Test
  void tellsTheWholeStoryAndLeavesNothingBehind() throws InterruptedException {
    List<ProcessHandle> children = awaitChildren();
    String story = demo.inputReader().lines().collect(Collectors.joining("\n"));
    System.out.println(story);
    assertThat(demo.waitFor()).isZero();
    assertThat(story)
        .containsPattern("Eli buys a lantern +confirmed")
        .containsPattern("Eli takes seat 7 +tentative")
        .containsPattern("Ana looks at Eli's gold +refused")
        .containsPattern("Eli says \"anyone there\\?\" +confirmed")
        .containsPattern("Eli takes seat 7 +rejected .* taken by Ana")
        .contains("nothing forked");
    assertNothingLeft(children);
  }

  @Test
  void aSignalStopsEveryNode() throws InterruptedException {
    List<ProcessHandle> children = awaitChildren();
    // SIGTERM takes the same path as Ctrl-C, which a background process would ignore.
    demo.toHandle().destroy();
    assertThat(demo.inputReader().lines())
        .contains("Stopping every node ...")
        .noneMatch(line -> line.contains("Exception"));
    demo.waitFor();
    assertNothingLeft(children);
  }

  private List<ProcessHandle> awaitChildren() {
    return Patience.until(
        "the nodes to start",
        () -> demo.children().toList(),
        children -> children.size() == NODES_AND_EMULATOR);
  }

  private void assertNothingLeft(List<ProcessHandle> children) {
    // A zombie that nobody has reaped yet has no command.
    assertThat(children).noneMatch(child -> child.isAlive() && child.info().command().isPresent());
    assertThat(temp).isEmptyDirectory();
  }
}
