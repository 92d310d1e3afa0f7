package dev.tern.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.bench.workload.BadWorkload;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TuningTest {
  @Test
  void defaultSettingsAllowANodesSizeAndRefuseTuning() {
    assertThat(Tuning.untuned(Map.of("store.groups", 2, "host.memory_mib", 512)))
        .containsOnlyKeys("store.groups", "host.memory_mib", "sight.log_every_stall");
    assertThatThrownBy(() -> Tuning.untuned(Map.of("host.commit_interval_us", 1000)))
        .isInstanceOf(BadWorkload.class)
        .hasMessageContaining("host.commit_interval_us");
  }
}
