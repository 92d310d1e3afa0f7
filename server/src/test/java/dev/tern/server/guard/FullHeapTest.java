package dev.tern.server.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.RunStopped;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullHeapTest {
  /** A bare error would be taken for the actor's own bug, which every host would meet alike. */
  @Test
  void anInnocentRunIsStoppedIfTheProcessIsNotTernsToEnd() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process program =
        new ProcessBuilder(
                java, "-Xmx128m", "-XX:+UseG1GC", "-cp", classPath, Embedding.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(program.getInputStream().readAllBytes(), UTF_8))
        .contains("stopped for MEMORY");
  }

  /** A program that fills its own heap, and has not installed {@link OutOfMemoryExit}. */
  static final class Embedding {
    private static final List<byte[]> KEPT = new ArrayList<>();

    static void main() {
      while (HeapRoom.bytes() >= HeapRoom.FULL_BYTES - (2 << 20) || !HeapRoom.isFull()) {
        KEPT.add(new byte[4096]);
      }
      ActorThread thread = ActorThread.enter(new ActorCode("a test", null, 60_000), 0, null);
      thread.ranOut(new OutOfMemoryError("Java heap space"));
      try {
        thread.exit();
        System.out.println("not stopped, with " + KEPT.size() + " arrays kept");
      } catch (RunStopped e) {
        System.out.println("stopped for " + e.kind());
      }
    }
  }
}
