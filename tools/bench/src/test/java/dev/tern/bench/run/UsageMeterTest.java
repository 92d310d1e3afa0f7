package dev.tern.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.report.Usage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UsageMeterTest {
  @Test
  void carriesOnAfterItsMachineWasOff() {
    UsageMeter meter = new UsageMeter(() -> Map.of("node", ProcessHandle.current().pid()));
    meter.resume(new Usage("node", List.of(5000.0, 5001.5), List.of(40.0, 41.0), List.of(7L, 8L)));

    meter.sample(4);

    Usage usage = meter.usages().getFirst();
    assertThat(usage.cpuSeconds()).startsWith(5000.0, 5001.5, 5001.5, 5001.5).hasSize(5);
    assertThat(usage.cores(3)).isPositive();
    assertThat(usage.jitSeconds()).startsWith(40.0, 41.0, 41.0, 41.0).hasSize(5);
    assertThat(usage.jitSeconds().getLast() - 41).isPositive().isLessThan(usage.cores(3));
  }
}
