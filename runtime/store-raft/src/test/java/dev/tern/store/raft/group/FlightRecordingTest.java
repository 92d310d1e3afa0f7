package dev.tern.store.raft.group;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A process that runs a replica can still be profiled. */
class FlightRecordingTest {
  @TempDir Path root;

  @Test
  void theSignalThatSamplesThreadsStillReachesTheJvm() {
    try (LocalGroup group = new LocalGroup(root, 1);
        RecordingStream recording = new RecordingStream()) {
      group.start();
      AtomicBoolean sampled = new AtomicBoolean();
      recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(20));
      recording.onEvent("jdk.ExecutionSample", _ -> sampled.set(true));
      recording.startAsync();

      group.await(
          () -> {
            // Only a thread that runs Java code is sampled.
            for (int i = 0; i < 10_000_000 && !sampled.get(); i++) {
              Thread.onSpinWait();
            }
            return sampled.get();
          });
    }
  }
}
