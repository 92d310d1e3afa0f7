package dev.tern.bench.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.load.RunClock;
import dev.tern.bench.workload.LogNormal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControlTest {
  private static final InetSocketAddress ANY =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void aWriteWaitsForTheSyncOfASecondReplicaAndNotForAThird(@TempDir Path disk) throws Exception {
    try (var quick = new ControlReplica(ANY, disk.resolve("a"), LogNormal.exactly(0));
        var slow = new ControlReplica(ANY, disk.resolve("b"), LogNormal.exactly(50));
        var silent = new ControlPort(ANY);
        var leader =
            new ControlLeader(ANY, List.of(quick.address(), slow.address(), silent.address()))) {
      RunClock clock = RunClock.startingAt(Instant.now().plusSeconds(1));

      List<Integer> micros = ControlWrites.play(0, leader.address(), clock, 2).micros();

      assertThat(micros)
          .hasSize(200)
          .allMatch(it -> it >= 50_000)
          .anyMatch(it -> it < ControlWrites.UNANSWERED);
    }
  }
}
