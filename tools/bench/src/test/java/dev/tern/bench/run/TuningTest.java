package dev.tern.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.bench.Samples;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.WorkloadReader;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TuningTest {
  @Test
  void acrossMachinesTheBeatIsLeftToTheHostsUnlessADeadlineIsTight() {
    String tight = Samples.smallToml().replace("deadline_ms = 20\n", "deadline_ms = 18\n");

    assertThat(Tuning.acrossMachines(Samples.shipped("peak"), Map.of()))
        .doesNotContainKey("host.commit_interval_us");
    assertThat(Tuning.acrossMachines(WorkloadReader.parse(tight), Map.of()))
        .containsEntry("host.commit_interval_us", 2200);
  }

  @Test
  void defaultSettingsAllowANodesSizeAndRefuseTuning() {
    assertThat(Tuning.untuned(Map.of("store.groups", 2, "host.memory_mib", 512)))
        .containsOnlyKeys("store.groups", "host.memory_mib", "sight.log_every_stall");
    assertThatThrownBy(() -> Tuning.untuned(Map.of("host.commit_interval_us", 1000)))
        .isInstanceOf(BadWorkload.class)
        .hasMessageContaining("host.commit_interval_us");
  }
}
