package dev.tern.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OsProcessTest {
  private static final Path OWN_GROUP = Path.of("/proc/self/autogroup");

  @Test
  void aDetachedProcessYieldsAndItsStarterDoesNot(@TempDir Path folder) throws IOException {
    assumeTrue(Files.isWritable(OWN_GROUP), "this system does not share the CPU by sessions");
    String before = Files.readString(OWN_GROUP);
    OsProcess process =
        OsProcess.start(List.of("sleep", "60"), Map.of(), folder.resolve("log"), false);
    try {
      process.yieldToTerminal(7);

      assertThat(Path.of("/proc/" + process.pid() + "/autogroup")).content().contains("nice 7");
      assertThat(OWN_GROUP).content().isEqualTo(before);
    } finally {
      OsProcess.kill(List.of(process));
    }
  }
}
